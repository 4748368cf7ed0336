#include "replica/event_recorder.h"

namespace ftnat::replica {

EventRecorder::EventRecorder(const nat::NatState& rows, audit::AuditSink* audit_sink,
                             audit::EventExporter* event_exporter, WallTimeMs last_wall_time_ms,
                             audit::ConnectionStore* connection_store)
    : rows_(rows),
      audit_sink_(audit_sink),
      event_exporter_(event_exporter),
      connection_store_(connection_store) {
  last_wall_time_ms_.set(last_wall_time_ms);
}

void EventRecorder::record_batch(log::BatchView batch, const nat::RecordIndex& index) {
  const log::BatchHeader header = batch.get_header();
  if (header.kind == log::BatchKind::kPolicy) last_policy_batch_ = header.position.batch;
  record_connections(batch, index, /*is_committed=*/true);  // Before the exporter learns of the batch.
  record_held_batches(header);
  if (audit_sink_ != nullptr || event_exporter_ != nullptr) {
    if (header.position.epoch == recovery_epoch_.get()) report_recovered_allocations(header);
    events_.clear();
    nat::extract_events(batch, index, events_);
    report_events(header, events_);
  }
  last_reported_batch_.store(header.position.batch, std::memory_order_release);  // Release: see the getter.
}

// The rows' policy may be older or newer than the batch, so the settings follow the log's policy batches.
void EventRecorder::record_connections(log::BatchView batch, const nat::RecordIndex& index,
                                       bool is_committed) {
  if (connection_store_ == nullptr) return;
  const log::BatchHeader header = batch.get_header();
  last_connection_batch_ = header.position.batch;
  if (header.kind == log::BatchKind::kPolicy) {
    if (const auto policy = rows_.share_policy();
        has_logging_settings_ && policy && policy->get_batch() == header.position.batch) {
      set_logging_settings(policy->get_settings());
    } else if (const auto data = nat::decode_policy_without_rules(batch.get_body())) {
      set_logging_settings(data->settings);
    } else {
      forget_logging_settings();
    }
  }
  connection_events_.clear();
  nat::extract_connection_events(batch, index, connection_events_);
  has_logged_class_ |= !connection_events_.empty();
  if (has_logged_class_) {
    connection_store_->add_batch(header, connection_events_, is_committed);
  } else if (has_logging_settings_) {
    connection_store_->skip_batch(header);
  }
}

void EventRecorder::set_logging_settings(const nat::NatSettings& settings) {
  has_logging_settings_ = true;
  has_logged_class_ = nat::has_logged_class(settings);
  connection_store_->set_unlogged_ranges(has_logged_class_ ? audit::list_unlogged_ranges(settings)
                                                           : audit::UnloggedRanges(1));
}

// The records are still stored, but prove nothing about the subscribers that have none.
void EventRecorder::forget_logging_settings() {
  has_logging_settings_ = has_logged_class_ = false;
  connection_store_->set_unlogged_ranges(audit::UnloggedRanges(1));
}

void EventRecorder::record_held_batches(const log::BatchHeader& header) {
  last_wall_time_ms_.set(header.wall_time_ms);
  if (const auto branch_id = cursor_.infer_predecessor_branch(header); branch_id && audit_sink_ != nullptr)
    audit_sink_->set_predecessor_branch(*branch_id);
  for (const audit::BatchEvents& held : cursor_.advance_to(header)) report_events(held.header, held.events);
}

void EventRecorder::report_events(const log::BatchHeader& header, std::span<const nat::NatEvent> events) {
  // The exporter comes first, or it could read the batch from the trail, which omits the refusals.
  if (event_exporter_ != nullptr)
    event_exporter_->append(audit::get_trail_position(header.position, header.get_branch_id()), events,
                            events.empty() ? audit::QuotaLimits() : get_quota_limits(), header.clock_error);
  if (audit_sink_ != nullptr) audit_sink_->append(header, events);
}

audit::QuotaLimits EventRecorder::get_quota_limits() const {
  const auto policy = rows_.share_policy();
  if (!policy) return {};
  const auto find_quota = [policy](const nat::NatEvent& event) -> std::optional<nat::Quota> {
    const auto subscriber = policy->get_numbering().find_index(event.inside_address);
    if (!subscriber && event.prefix_length == 0) return std::nullopt;
    const nat::ClassPolicy& subscriber_class =
        subscriber ? policy->find_class(*subscriber)
                   : policy->get_class_map().find_ipv6_class({event.prefix_bits, 0});
    return event.protocol == packet::Protocol::kNone ? subscriber_class.quota
                                                     : subscriber_class.get_quota(event.protocol);
  };
  return {policy->get_max_connections(), policy->get_settings().max_ports_per_subscriber,
          policy->get_settings().max_connections_per_subscriber, find_quota};
}

void EventRecorder::hold_batch(log::BatchView batch, bool was_committed) {
  record_connections(batch, {}, was_committed);
  audit::BatchEvents held{batch.get_header()};
  nat::extract_events(batch, held.events);
  if (!was_committed) held.connections = connection_events_;
  cursor_.hold_batch(std::move(held));
}

void EventRecorder::skip_to(LogPosition position, bool is_from_disk) {
  last_policy_batch_ = 0;
  last_reported_batch_ = 0;
  last_connection_batch_ = position.batch;
  if (connection_store_ != nullptr) forget_logging_settings();
  const LogPosition trail_position = cursor_.skip_to(position, is_from_disk);
  if (audit_sink_ != nullptr) audit_sink_->skip_to(trail_position);
}

void EventRecorder::resume_after(const log::BatchHeader& header) {
  last_wall_time_ms_.set(header.wall_time_ms);
  cursor_.advance_to(header);
  skip_to(header.position, /*is_from_disk=*/true);
}

void EventRecorder::adopt_held_batches(Bytes encoded_cursor) {
  const auto store_connections = [this](const audit::BatchEvents& batch) {
    if (connection_store_ != nullptr)
      connection_store_->add_batch(batch.header, batch.connections, /*is_committed=*/false);
  };
  const std::optional<LogPosition> trail_position =
      cursor_.adopt_held_batches(encoded_cursor, store_connections);
  if (trail_position && audit_sink_ != nullptr) audit_sink_->skip_to(*trail_position);
}

void EventRecorder::identify_group(const nat::NatState& rows, bool is_from_disk) {
  if (connection_store_ != nullptr && !has_logging_settings_) {
    if (const auto policy = rows.share_policy(); policy && policy->get_batch() <= last_connection_batch_)
      set_logging_settings(policy->get_settings());
  }
  if (audit_sink_ == nullptr || audit_sink_->has_group()) return;
  if (const auto policy = rows.share_policy()) {
    audit_sink_->set_group(
        audit::describe_audit_group(policy->get_data().hash_key, policy->get_static_mappings()),
        is_from_disk);
  }
}

void EventRecorder::prepare_epoch(Epoch epoch, bool is_recovery, const log::History& history) {
  const auto policy = rows_.share_policy();
  if (event_exporter_ == nullptr || !policy) return;
  if (!is_recovery && !event_exporter_->lacks_recovered_allocations(history.recovery_time_ms)) return;
  std::vector<nat::NatEvent> events;
  for (const nat::StaticMapping& mapping : policy->get_static_mappings())
    events.push_back(nat::make_mapping_event(mapping, nat::NatEventKind::kPortsAllocated, 0));
  for (const nat::Assignment& assignment : policy->get_data().assignments)
    nat::AssignmentFormula(assignment).append_events(nat::NatEventKind::kPortsAllocated, 0, events);
  const nat::PortPool& pool = rows_.pool;
  for (std::uint32_t block = 0; block < pool.get_block_count(); ++block) {
    if (!pool.is_allocated(block) || policy->is_assigned_block(block)) continue;
    const std::uint16_t first_port = pool.get_first_port(block);
    events.push_back(
        {0, {}, policy->get_address(pool.get_address_index(block)), first_port, pool.get_last_port(block)});
    events.back().set_subscriber(rows_.get_subscriber_name(*policy, pool.get_owner(block)));
  }
  for (std::uint32_t slot = 1, end_slot = rows_.get_connection_end_slot(); slot < end_slot; ++slot) {
    const nat::Connection row = rows_.connections.load(slot).row;
    if (row.kind != nat::ConnectionKind::kSharedPortless) continue;
    events.push_back({.inside_address = row.get_local_endpoint(Side::kInside).address,
                      .external_address = row.get_local_endpoint(Side::kOutside).address,
                      .protocol = row.protocol,
                      .remote_address = row.remote_address});
  }
  const std::scoped_lock lock(recovery_mutex_);
  recovery_epoch_.set(epoch);
  recovery_time_ms_ = history.recovery_time_ms;
  recovered_allocations_ = std::move(events);
}

void EventRecorder::report_recovered_allocations(const log::BatchHeader& header) {
  const std::scoped_lock lock(recovery_mutex_);
  if (header.position.epoch != recovery_epoch_.get()) return;
  recovery_epoch_.set(0);
  for (nat::NatEvent& event : recovered_allocations_) event.wall_time_ms = header.wall_time_ms;
  event_exporter_->append_recovered_allocations(recovery_time_ms_, std::exchange(recovered_allocations_, {}),
                                                header.clock_error);
}

void EventRecorder::set_primary(bool is_primary) {
  if (event_exporter_ != nullptr) event_exporter_->set_primary(is_primary);
}

}  // namespace ftnat::replica
