#include "audit/event_exporter.h"

#include <fcntl.h>

#include "audit/ipfix_encoder.h"
#include "audit/syslog_encoder.h"
#include "audit/trail_export.h"
#include "base/background_loop.h"
#include "base/files.h"

namespace ftnat::audit {
namespace {

constexpr std::size_t kExportMessageBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxReplyEventCount = std::size_t{1} << 18;  // For each collector.
constexpr std::size_t kMaxExportStateBytes = std::size_t{1} << 31;
constexpr WallTimeMs kMigrationRepetitionMs = 3'600'000;
// With a trail, an old file costs only duplicates.
constexpr int kSaveIntervalCountWithTrail = 10;
// Each so many bytes of the file delay the next save by one interval.
constexpr std::size_t kSavedBytesPerInterval = std::size_t{1} << 20;

std::filesystem::path get_migration_path(const ExportOptions& options) {
  return options.state_path.string() + ".migrated";
}

std::filesystem::path get_unsaved_counts_path(const ExportOptions& options) {
  return options.state_path.string() + ".unsaved";
}

// In parts, since the dispatcher waits for the queue meanwhile.
ExportBatches copy_all_batches(const ExportQueue& queue, BatchSet excluded = {}) {
  ExportBatches result;
  for (std::size_t count = kMaxReplyEventCount; count >= kMaxReplyEventCount;) {
    const ExportBatches part = queue.copy_batches(excluded, kMaxReplyEventCount);
    excluded |= part.batches;
    result.batches |= part.batches;
    const auto middle = result.events.insert(result.events.end(), part.events.begin(), part.events.end());
    count = part.events.size();
    if (count != 0 && middle != result.events.begin() && middle->position < middle[-1].position)
      std::ranges::inplace_merge(result.events, middle, {}, &QueuedEvent::position);
  }
  return result;
}

}  // namespace

EventExporter::EventExporter(const config::TelemetryConfig& config, ExportOptions options)
    : options_(std::move(options)) {
  const auto create_ipfix_encoder = [config] {
    return std::make_unique<IpfixEncoder>(config.ipfix_transport, config.ipfix_observation_domain);
  };
  const auto create_syslog_encoder = [config] {
    return std::make_unique<SyslogEncoder>(config.syslog_transport);
  };
  ipfix_statistics_ =
      add_senders(config.ipfix_collectors, {"IPFIX", config.ipfix_transport, create_ipfix_encoder});
  syslog_statistics_ =
      add_senders(config.syslog_collectors, {"syslog", config.syslog_transport, create_syslog_encoder});
  if (!options_.state_path.empty()) {
    load_state();
    load_reserve();
    if (!options_.has_trail) load_unsaved_counts();
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_state_writer(stop_token); });
  }
  for (const NodeIndex peer : options_.peers) {
    threads_.push_back(start_background_loop(options_.interval_ms, [this, peer] {
      configure_thread("export-peer", {});
      fetch_from_peer(peer);
    }));
  }
}

// The senders' timeouts at a stop run concurrently.
EventExporter::~EventExporter() {
  stop_source_.request_stop();
  for (CollectorSender& sender : senders_) sender.request_stop();
  threads_.clear();
  for (CollectorSender& sender : senders_) sender.wait_until_stopped();
  if (options_.state_path.empty()) return;
  try {
    save_state(/*is_final=*/true);
    save_unsaved_counts(/*is_state_current=*/true);
  } catch (const std::runtime_error& error) {
    save_unsaved_counts(/*is_state_current=*/false);
    log_error("the unexported events are lost unless a peer or the audit trail has them: {}", error.what());
  }
}

std::unique_ptr<ExportStatistics> EventExporter::add_senders(const std::vector<std::string>& collectors,
                                                             const ExportFormat& format) {
  if (collectors.empty()) return nullptr;
  auto statistics = std::make_unique<ExportStatistics>();
  for (const std::string& collector : collectors) {
    const auto [entry, is_new] = queues_.try_emplace(format.name + " " + collector, *statistics,
                                                     options_.has_trail, options_.queue_capacity);
    if (is_new) senders_.emplace_back(collector, format, entry->second, *statistics).start_thread();
  }
  return statistics;
}

void EventExporter::set_primary(bool is_primary) {
  for (CollectorSender& sender : senders_) sender.set_primary(is_primary);
}

void EventExporter::append(LogPosition position, std::span<const nat::NatEvent> events,
                           const QuotaLimits& limits) {
  for (auto& [name, queue] : queues_) queue.append_batch(position, events, limits);
}

void EventExporter::append_recovered_allocations(Epoch branch_id, std::span<const nat::NatEvent> events) {
  BatchSet batches;
  batches.add_range({branch_id, 0, 0});
  for (auto& [name, queue] : queues_) queue.mark_expired(batches);  // The trail does not have them.
  append({branch_id, 0}, events);
}

bool EventExporter::lacks_recovered_allocations(Epoch branch_id) const {
  return std::ranges::any_of(queues_, [position = LogPosition{branch_id, 0}](const auto& entry) {
    return entry.second.get_progress().first < position &&
           !entry.second.get_known_batches().contains(position);
  });
}

bool EventExporter::has_unsettled_events() const {
  return std::ranges::any_of(
      queues_, [](const auto& entry) { return !entry.second.copy_batches({}, 1).events.empty(); });
}

void EventExporter::repeat_migrated_events(WallTimeMs now_ms, bool is_disk_writable) try {
  migrated_time_ms_.set(now_ms);
  if (is_disk_writable && !options_.state_path.empty())
    replace_file(get_migration_path(options_), std::to_string(now_ms.get_value()));
} catch (const std::system_error& error) {
  // A read-only disk must not prevent the start.
  log_warning("only this process repeats the events from before the migration: {}", error.what());
}

void EventExporter::load_from_trail(const std::vector<GroupFiles>& groups) {
  ExportProgress progress;
  if (const WallTimeMs time_ms = migrated_time_ms_.get(); time_ms != 0)
    progress.first = find_recent_position(groups.front(), time_ms, kMigrationRepetitionMs);
  for (auto& [name, queue] : queues_) {
    queue.merge_progress(progress);
    fill_queue_from_trail(queue, groups);
  }
  if (progress.first != ExportProgress::kNoPosition) has_found_migrated_events_ = true;
}

void EventExporter::load_expiring_file(const AuditFile& file) {
  for (auto& [name, queue] : queues_) fill_queue_from_expiring_file(queue, file);
}

void EventExporter::merge_state(const ExportState& state) {
  for (const auto& [name, collector] : state) {
    const auto queue = queues_.find(name);
    if (queue == queues_.end()) continue;
    queue->second.merge_progress(collector.progress);
    queue->second.merge_batches(collector.queued);
  }
}

void EventExporter::fetch_from_peer(NodeIndex peer) try {
  const std::unique_ptr<peer::BlockingChannel> channel =
      options_.open_channel(peer, stop_source_.get_token());
  ExportState request;
  for (const auto& [name, queue] : queues_) {
    request[name] = {.progress = queue.get_progress(),
                     .known_batches = queue.get_known_batches(),
                     .free_event_count = queue.get_free_event_count()};
  }
  std::vector<std::uint8_t> bytes = encode_export_state(request);
  bytes.insert(bytes.begin(), kExportChannelTag);
  channel->send(bytes);
  bytes.clear();
  for (Bytes message; !(message = channel->receive()).empty();) {
    bytes.insert(bytes.end(), message.begin(), message.end());
    if (bytes.size() > kMaxExportStateBytes) throw std::runtime_error("the reply is too long");
  }
  merge_state(decode_export_state(bytes));
} catch (const std::runtime_error& error) {
  log_debug("cannot fetch the export state from node[{}]: {}", peer, error.what());
}

void EventExporter::serve_peer(peer::BlockingChannel& channel, Bytes request) {
  const ExportState peer_state = decode_export_state(request.subspan(1));
  merge_state(peer_state);
  ExportState reply;
  for (const auto& [name, collector] : peer_state) {
    const auto queue = queues_.find(name);
    if (queue == queues_.end()) continue;
    reply[name] = {.progress = queue->second.get_progress(),
                   .queued = queue->second.copy_batches(
                       collector.known_batches, std::min(collector.free_event_count, kMaxReplyEventCount))};
  }
  const std::vector<std::uint8_t> bytes = encode_export_state(reply);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kExportMessageBytes)
    channel.send(Bytes(bytes).subspan(offset, std::min(kExportMessageBytes, bytes.size() - offset)));
  channel.send({});
}

void EventExporter::load_state() try {
  if (const std::filesystem::path path = get_migration_path(options_); std::filesystem::exists(path))
    migrated_time_ms_.set(
        WallTimeMs{std::strtoll(read_input_file(path, kMaxExportStateBytes).c_str(), nullptr, 10)});
  if (!std::filesystem::exists(options_.state_path)) return;
  const std::string contents = read_input_file(options_.state_path, kMaxExportStateBytes);
  const ExportState state =
      decode_export_state({reinterpret_cast<const std::uint8_t*>(contents.data()), contents.size()});
  merge_state(state);
  for (const auto& [name, collector] : state) {
    saved_batches_[name] = file_batches_[name] = collector.queued.batches;
    if (!queues_.contains(name)) log_info("discarding the queue of {}, which is no longer configured", name);
  }
} catch (const std::runtime_error& error) {
  log_warning("ignoring {}: {}", options_.state_path.string(), error.what());
}

void EventExporter::load_reserve() try {
  const std::vector<ExportState> records = reserve_.load_records();
  if (records.empty()) return;
  // First, so that the batches that were settled later displace none that are due.
  for (const auto& [name, collector] : records.back())
    merge_state({{name, {.progress = collector.progress}}});
  for (const ExportState& state : records) {
    merge_state(state);
    for (const auto& [name, collector] : state) saved_batches_[name] |= collector.queued.batches;
  }
} catch (const std::runtime_error& error) {
  log_warning("ignoring the reserve of {}: {}", options_.state_path.string(), error.what());
}

void EventExporter::load_unsaved_counts() try {
  const std::string contents = read_input_file(get_unsaved_counts_path(options_), kMaxExportStateBytes);
  if (contents.size() != sizeof(*unsaved_counts_)) return;
  const auto counts =
      load_unaligned<std::array<std::uint64_t, 2>>(reinterpret_cast<const std::uint8_t*>(contents.data()));
  if (ipfix_statistics_) ipfix_statistics_->dropped_event_count += counts[0];
  if (syslog_statistics_) syslog_statistics_->dropped_event_count += counts[1];
  if (counts[0] + counts[1] != 0)
    log_error("the last process could not save {} due events; they are lost unless a peer has them",
              counts[0] + counts[1]);
} catch (const std::runtime_error& error) {
  log_debug("no count of unsaved events: {}", error.what());
}

void EventExporter::save_unsaved_counts(bool is_state_current) try {
  std::array<std::uint64_t, 2> counts{};
  for (const auto& [name, queue] : queues_) {
    if (!is_state_current)
      counts[name.starts_with("IPFIX") ? 0 : 1] += queue.count_unacknowledged_events(saved_batches_[name]);
  }
  if (options_.has_trail || counts == unsaved_counts_) return;
  const std::filesystem::path path = get_unsaved_counts_path(options_);
  write_all(open_file(path, O_WRONLY | O_CREAT | O_DSYNC, 0640), get_object_bytes(counts), path);
  unsaved_counts_ = counts;
} catch (const std::system_error& error) {
  log_debug("cannot save the count of unsaved events: {}", error.what());
}

std::uint64_t EventExporter::request_flush() {
  const std::uint64_t ticket = ++requested_flush_count_;
  flush_request_.signal();
  return ticket;
}

void EventExporter::run_state_writer(const std::stop_token& stop_token) {
  configure_thread("export-disk", {});
  const std::stop_callback on_stop(stop_token, [this] { flush_request_.signal(); });
  RetriedStep step("saving the export state");
  for (std::uint64_t ticket = 0; !stop_token.stop_requested();
       flush_request_.wait_for(std::chrono::milliseconds(options_.interval_ms))) {
    const std::uint64_t previous_ticket = std::exchange(ticket, requested_flush_count_.load());
    const bool is_flushing = ticket != previous_ticket;
    // A full disk takes frequent snapshots, and each must not wait for another attempt.
    if (!has_save_error_ || get_monotonic_ns() >= next_save_ns_)
      has_save_error_ = !step.run([&] { save_state_if_due(is_flushing); });
    if (!has_save_error_ || is_flushing) save_unsaved_counts(/*is_state_current=*/!has_save_error_);
    if (!has_save_error_) completed_flush_count_ = ticket;
    // The error would end the wait of a newer request too.
    if (has_save_error_ && is_flushing && ticket == requested_flush_count_) ++failed_flush_count_;
  }
}

void EventExporter::save_state_if_due(bool is_flushing) {
  std::vector<LogPosition> first_positions;
  first_positions.reserve(queues_.size());
  for (const auto& [name, queue] : queues_) first_positions.push_back(queue.get_progress().first);
  if (!is_flushing && first_positions == saved_first_positions_ && get_monotonic_ns() < next_save_ns_) return;
  save_state(/*is_final=*/false);
  saved_first_positions_ = std::move(first_positions);
}

void EventExporter::save_state(bool is_final) {
  // A full disk takes frequent snapshots, and each must not wait for a copy of all events.
  if (is_disk_full_ && !is_final && get_monotonic_ns() < next_save_ns_) return save_into_reserve();
  try {
    save_state_file(is_final);
  } catch (const std::system_error& error) {
    if (options_.has_trail || (error.code().value() != ENOSPC && error.code().value() != EDQUOT)) throw;
    if (!std::exchange(is_disk_full_, true))
      log_warning("the export state uses its reserve: {}", error.what());
    return save_into_reserve();
  }
  is_disk_full_ = false;
  maintain_reserve();
}

void EventExporter::save_into_reserve() {
  for (const bool is_appending : {true, false}) {
    std::map<std::string, BatchSet> batches = is_appending ? saved_batches_ : file_batches_;
    ExportState state;
    for (const auto& [name, queue] : queues_) {
      state[name] = {.progress = queue.get_progress(), .queued = copy_all_batches(queue, batches[name])};
      batches[name] |= state[name].queued.batches;
    }
    if (!(is_appending ? reserve_.append_record(state) : reserve_.replace_records(state))) continue;
    saved_batches_ = std::move(batches);
    return;
  }
  throw std::runtime_error("the disk is full, and the due events exceed the reserve of " +
                           options_.state_path.string());
}

void EventExporter::maintain_reserve() try {
  if (options_.has_trail) return reserve_.remove_files();
  reserve_.clear_records();
  // A quarter more than the full queues, or each save of those would have to replace all records.
  reserve_.allocate_files(queues_.size() * options_.queue_capacity * sizeof(QueuedEvent) / 4 * 5);
} catch (const std::runtime_error& error) {
  log_debug("cannot maintain the reserve of the export state: {}", error.what());
}

void EventExporter::save_state_file(bool is_final) {
  // A stop saves every event, since the trail has neither the refusals nor the allocations of a recovery.
  const bool saves_events = !options_.has_trail || is_final;
  const bool has_migrated_events = has_found_migrated_events_;
  ExportState state;
  for (const auto& [name, queue] : queues_) {
    CollectorState& collector = state[name];
    collector.progress = queue.get_progress();
    if (saves_events) collector.queued = copy_all_batches(queue);
  }
  const std::vector<std::uint8_t> bytes = encode_export_state(state);
  const std::size_t interval_count =
      bytes.size() / kSavedBytesPerInterval + (options_.has_trail ? kSaveIntervalCountWithTrail : 0);
  next_save_ns_ =
      get_monotonic_ns() + convert_ms_to_ns(static_cast<std::int64_t>(interval_count * options_.interval_ms));
  try {
    replace_file(options_.state_path, {reinterpret_cast<const char*>(bytes.data()), bytes.size()}, 0640);
  } catch (const std::system_error&) {
    std::error_code error;
    std::filesystem::remove(options_.state_path.string() + ".tmp", error);  // A full disk needs its space.
    throw;
  }
  for (const auto& [name, collector] : state)
    saved_batches_[name] = file_batches_[name] = collector.queued.batches;
  if (has_migrated_events) std::filesystem::remove(get_migration_path(options_));
}

std::unique_ptr<EventExporter> create_event_exporter(const config::TelemetryConfig& config,
                                                     ExportOptions options) {
  if (!config.ipfix_collectors.empty() || !config.syslog_collectors.empty())
    return std::make_unique<EventExporter>(config, std::move(options));
  if (options.is_disk_hanging) return nullptr;
  std::error_code error;  // A read-only disk must not prevent the start.
  std::filesystem::remove(options.state_path, error);
  ExportReserve(options.state_path).remove_files();
  return nullptr;
}

}  // namespace ftnat::audit
