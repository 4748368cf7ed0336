#include "tests/simulation/observed_host.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {
namespace {

// The entries of a traffic record, without the hits of firewall rules.
std::uint64_t count_packets(Bytes record) {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < load_unaligned<nat::TrafficHeader>(record.data()).entry_count;
       ++index) {
    const auto counter =
        load_unaligned<std::uint32_t>(&record[sizeof(nat::TrafficHeader) + index * nat::kTrafficEntryBytes]);
    count += counter >= nat::get_traffic_counter(0, Side::kInside) ? 1 : 0;
  }
  return count;
}

}  // namespace

void ObservedHost::report_stored() {
  if (get_state_status() == group::StateStatus::kReady)
    world_.log_checker.record_stored(process_.get_node(), process_.get_components().log.get_position());
}

void ObservedHost::check_replayed_state() {
  replica::ReplicaState& state = process_.get_components().follower.state;
  const std::unique_lock lock(state.get_step_mutex(), std::try_to_lock);
  if (!lock || get_state_status() == group::StateStatus::kMissing || !state.has_valid_rows() ||
      state.is_writing() || state.has_lost_tail() || state.get_position().position.batch == 0)
    return;
  has_unchecked_undo_ = false;
  world_.log_checker.check_digest(process_.get_node(), state.get_position().position,
                                  process_.compute_digest());
}

void ObservedHost::report_installed_policy() {
  const node::NodeComponents& components = process_.get_components();
  if (uninstalled_positions_.empty() || components.writer.has_appended_policy()) return;
  const std::vector<LogPosition> positions = std::exchange(uninstalled_positions_, {});
  if (components.sequencer.has_records() || components.log.get_position() != positions.back()) return;
  const std::uint64_t digest = process_.compute_digest();
  for (const LogPosition position : positions) world_.log_checker.record_digest(position, digest);
}

void ObservedHost::observe_state() {
  const node::NodeComponents& observed = process_.get_components();
  if (const BatchIndex batch =
          observed.disk_store.get_synced_batch(observed.follower.state.get_identity().log_id);
      batch != 0)
    last_synced_batch_ = batch;
  report_installed_policy();
  report_changed_connections();
  if (has_lease()) check_lease(world_.scheduler.get_time_ns());
  has_unchecked_undo_ |= process_.get_components().follower.state.has_lost_tail();
  if (has_unchecked_undo_) check_replayed_state();

  const log::BatchLog& log = process_.get_components().log;
  const replica::ReplicaState& state = process_.get_components().follower.state;
  const NodeIndex node = process_.get_node();
  if (state.get_divergence_count() > 0 && node != world_.corrupted_node)
    throw Violation(fmt::format("P2: replay diverges on node {}", node));
  if (process_.get_components().row_checker.get_differing_row_count() > 0 && !world_.corrupted_node)
    throw Violation(fmt::format("P2: node {} finds a row that differs from a peer's", node));
  const BatchIndex batch = state.get_applied_batch();
  if (state.has_valid_rows() && (batch + 1 < log.get_first_batch() || batch > log.get_last_batch()))
    throw Violation(
        fmt::format("P2: the log of node {} does not continue its state at batch {}", node, batch));
}

void ObservedHost::prepare_for_record() {
  report_changed_connections();
  appended_bytes_ = 0;  // The record may be in its stream already.
}

void ObservedHost::report_changed_connections() {
  node::NodeComponents& components = process_.get_components();
  if (!components.follower.state.is_writing() || reported_epoch_ != epoch_) return;
  std::uint64_t appended_bytes = 0;
  for (std::size_t writer = 0; writer <= kWorkerCount; ++writer)
    appended_bytes += components.sequencer.get_stream(writer).get_appended_bytes();
  if (std::exchange(appended_bytes_, appended_bytes) == appended_bytes) return;
  connections_.resize(std::max<std::size_t>(connections_.size(), components.state.get_connection_end_slot()));
  std::vector<ConnectionChange> changes;
  for (std::uint32_t slot = 1; slot < connections_.size(); ++slot) {
    if (components.state.connections.get_batch(slot) <= committed_batch_) continue;
    const auto [stored_row, batch] = components.state.connections.load(slot);
    const nat::Connection row = replace_host_id(components.state, stored_row);
    if (row != connections_[slot])
      changes.push_back({{epoch_, batch}, std::exchange(connections_[slot], row), row});
  }
  world_.connection_checker.record_changes(changes);
}

MonotonicNs ObservedHost::find_staleness_start_ns() const {
  const LogChecker& checker = world_.log_checker;
  const node::NodeComponents& components = process_.get_components();
  if (!components.follower.state.has_valid_rows()) return 0;
  return checker.find_staleness_start_ns(
      checker.find_position(components.log.get_position(), get_applied_batch()));
}

void ObservedHost::check_lease(MonotonicNs time_ns) {
  if (!world_.settings.is_replicated) return;
  const MonotonicNs start_ns = time_ns - world_.settings.limits.read_lease_ns;
  if (caught_up_ns_ < start_ns)
    throw Violation(fmt::format("P6: node {} may emit without a batch that was committed a read lease ago",
                                process_.get_node()));
  if (process_.get_network().get_last_contact_ns() < start_ns)
    throw Violation(fmt::format("P6: node {} may emit after a read lease of silence", process_.get_node()));
}

void ObservedHost::set_read_barrier(std::optional<group::ReadBarrier> barrier) {
  if (barrier && !process_.has_exited()) {
    caught_up_ns_ = std::max(caught_up_ns_, find_staleness_start_ns());
    if (caught_up_ns_ < process_.get_clock().convert_to_world_time(barrier->start_ns)) {
      const LogPosition committed = world_.log_checker.get_committed_position();
      if (epoch_ > committed.epoch &&
          !world_.log_checker.is_prefix(committed, process_.get_components().log.get_position()))
        throw Violation(fmt::format("P2: node {} is elected without a committed batch", process_.get_node()));
      throw Violation(
          fmt::format("P6: node {} renews its lease without having caught up", process_.get_node()));
    }
  }
  host_.set_read_barrier(barrier);
}

bool ObservedHost::has_lease() const {
  return process_.get_components().emit_controller.get_permission().has_lease(process_.get_clock().peek_ns());
}

GroupTimeMs ObservedHost::get_primary_time_ms() const {
  const node::NodeComponents& components = process_.get_components();
  return components.log.get_position().epoch == reported_epoch_
             ? components.group_clock.get_time(process_.get_clock().peek_ns())
             : 0;
}

Epoch ObservedHost::get_writable_epoch() const {
  return process_.get_components().emit_controller.get_permission().get_writable_epoch();
}

bool ObservedHost::truncate_log(BatchIndex last_batch) {
  if (!host_.truncate_log(last_batch)) return false;
  world_.trace("node {} truncates its log after batch {}", process_.get_node(), last_batch);
  ++world_.truncation_count;
  return true;
}

void ObservedHost::lose_state() {
  if (epoch_ == 0 && get_state_status() == group::StateStatus::kReady)
    process_.get_components().follower.state.mark_missing();
}

group::HostBacklog ObservedHost::get_backlog() const {
  group::HostBacklog backlog = host_.get_backlog();
  backlog.has_replay_lag |= has_replay_lag_;
  return backlog;
}

bool ObservedHost::fetch_state(NodeIndex primary, LogPosition position) {
  if (epoch_ != 0) throw Violation("fetch_state() was called on a primary");
  if (!host_.fetch_state(primary, position)) return false;
  committed_batch_ = durable_batch_ = 0;
  if (process_.has_exited()) return true;
  ++world_.fetch_counts[process_.get_node()];
  process_.allow_count_loss(kNeverNs);
  world_.trace("node {} fetches ({}, {}) from node {}", process_.get_node(), position.epoch, position.batch,
               primary);
  world_.handle_transition(process_.get_node());
  return true;
}

group::TailStatus ObservedHost::fetch_log_tail(NodeIndex primary, const log::RecoveryRecord& recovery) {
  if (epoch_ != 0) throw Violation("fetch_log_tail() was called on a primary");
  const LogPosition end = process_.get_components().log.get_position();
  const group::TailStatus status = host_.fetch_log_tail(primary, recovery);
  if (status != group::TailStatus::kStarted || process_.has_exited()) return status;
  world_.trace("node {} takes the batches from {} to {} from node {}", process_.get_node(), end.batch + 1,
               recovery.origin.batch, primary);
  if (!world_.log_checker.is_prefix(end, recovery.origin))
    throw Violation(fmt::format("P5: node {} continues a log that is no prefix of the recovered one",
                                process_.get_node()));
  ++world_.tail_fetch_counts[process_.get_node()];
  world_.handle_transition(process_.get_node());
  return status;
}

void ObservedHost::set_committed_batch(BatchIndex batch) {
  committed_batch_ = batch;
  if (!process_.has_exited()) {
    report_stored();
    world_.log_checker.record_commit(process_.get_components().log.get_position(), batch);
    world_.count_checker.record_commit(world_.log_checker.get_committed_batch().packet_count);
    world_.connection_checker.check_removals();
    if (get_synced_batch() != 0) world_.recovery_checker.record_synced_disk(process_.get_node());
  }
  host_.set_committed_batch(batch);
}

void ObservedHost::set_durable_batch(BatchIndex batch) {
  if (batch > committed_batch_ || batch < durable_batch_)
    throw Violation(fmt::format("the durable batch goes from {} to {}", durable_batch_, batch));
  durable_batch_ = batch;
  host_.set_durable_batch(batch);
}

void ObservedHost::delay_cold_replay() {
  const node::NodeComponents& components = process_.get_components();
  if (components.follower.replay.is_hot(process_.get_clock().peek_ns()) ||
      get_applied_batch() == components.log.get_last_batch())
    return;
  const MonotonicNs replay_ns =
      world_.scheduler.draw_between(world_.settings.min_replay_ns, world_.settings.max_replay_ns);
  cold_replay_end_ns_ = std::max(cold_replay_end_ns_, world_.scheduler.get_time_ns() + replay_ns);
  process_.get_runner().stall_threads("replay", replay_ns);
}

void ObservedHost::prepare_takeover() {
  if (ignores_switchovers_) return;
  delay_cold_replay();
  host_.prepare_takeover();
}

void ObservedHost::start_primary(Epoch epoch, bool is_recovery, const log::History& history) {
  if (epoch_ != 0 || get_state_status() != group::StateStatus::kReady)
    throw Violation("P5: start_primary() without a ready state");
  epoch_ = epoch;
  if (is_recovery && history.automatic_count != 0 && !process_.has_exited())
    world_.recovery_checker.check_recovery(process_.get_node(), epoch, history.recoveries[0].origin);
  delay_cold_replay();
  if (!process_.has_exited()) world_.handle_transition(process_.get_node());
  host_.start_primary(epoch, is_recovery, history);
}

bool ObservedHost::observe_appends(const std::function<bool()>& call) {
  const node::NodeComponents& components = process_.get_components();
  const LogPosition start = components.log.get_position();
  if (start.epoch != epoch_ && components.follower.state.is_writing() && start.batch != 0)
    world_.log_checker.check_digest(process_.get_node(), start, process_.compute_digest());
  const bool result = call();
  const LogPosition end = components.log.get_position();
  if (end == start || process_.has_exited()) return result;
  if (end.epoch != start.epoch) {
    if (!components.follower.state.is_writing())
      throw Violation("P5: an epoch starts before its replay ends");
    world_.log_checker.record_epoch(end.epoch, start);
    world_.connection_checker.forget_epoch(end.epoch);
    connections_.assign(components.state.get_connection_end_slot(), {});
    for (std::uint32_t slot = 1; slot < connections_.size(); ++slot)
      connections_[slot] = components.state.connections.load(slot).row;
    reported_epoch_ = end.epoch;
  }
  report_batch(start, end);
  return result;
}

void ObservedHost::report_batch(LogPosition parent, LogPosition position) {
  const node::NodeComponents& components = process_.get_components();
  const log::BatchView batch = components.log.get_batch(position.batch);
  BatchRecord record = world_.log_checker.get_batch(parent);
  record.time = {
      batch.get_header().group_time_ms,
      std::max(record.time.latest_ms, components.group_clock.get_time(process_.get_clock().peek_ns()))};
  if (batch.get_header().kind == log::BatchKind::kPolicy) record.digest.reset();
  batch.visit_segments([&](Bytes segment) {
    log::visit_records(segment, [&](std::uint8_t type, Bytes bytes) {
      if (type == static_cast<std::uint8_t>(nat::RecordType::kTraffic)) {
        record.packet_count += count_packets(bytes);
      } else if (type != static_cast<std::uint8_t>(nat::RecordType::kAnswers)) {
        record.digest.reset();
      }
    });
  });
  if (components.writer.has_appended_policy()) {
    uninstalled_positions_.push_back(position);
  } else if (!record.digest && components.follower.state.is_writing() &&
             !components.sequencer.has_records()) {
    record.digest = process_.compute_digest();
  }
  world_.log_checker.record_batch(position, record);
}

bool ObservedHost::seal_batch(bool is_probing) {
  if (epoch_ == 0) throw Violation("seal_batch() was called on a replica");
  world_.max_log_blocked_ns =
      std::max(world_.max_log_blocked_ns, process_.get_components().writer.get_blocked_ns());
  return observe_appends([&] { return host_.seal_batch(is_probing); });
}

bool ObservedHost::stop_primary() {
  if (!observe_appends([this] { return host_.stop_primary(); })) return false;
  epoch_ = 0;
  return true;
}

}  // namespace ftnat::simulation
