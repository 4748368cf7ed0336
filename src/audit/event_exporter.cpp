#include "audit/event_exporter.h"

#include "audit/unrelated_groups.h"
#include "base/files.h"
#include "log/batch.h"

namespace ftnat::audit {
namespace {

constexpr std::size_t kExportMessageBytes = std::size_t{1} << 20;
// Of each buffer, in one reply or while the dispatcher waits for the source.
constexpr std::size_t kMaxCopiedEventCount = std::size_t{1} << 18;
constexpr std::size_t kMaxExportStateBytes = std::size_t{1} << 32;
constexpr WallTimeMs kMigrationRepetitionMs = 3'600'000;
// Of the records that every collector has. A quarter of it is the time between two baselines.
constexpr WallTimeMs kSpoolRetentionMs = 600'000;
// In the primary's reply, this entry among the cursors has its list_expected_batches().
constexpr const char* kPrimaryBatchesName = "connection records of the primary";
constexpr const char* kMigrationSuffix = ".migrated";
constexpr std::uint32_t kDiskPollIntervalMs = 100;
constexpr std::uint32_t kDiskRetryIntervalMs = 1000;
// An old file costs only duplicates.
constexpr MonotonicNs kMinSaveIntervalNs = 10 * kSecondNs;
constexpr std::size_t kSavedBytesPerSecond = std::size_t{1} << 20;

// It precedes the recovery's branch, and is the same for every later primary.
LogPosition get_recovery_position(WallTimeMs recovery_time_ms) {
  return {Epoch{log::kMinBranchId + static_cast<std::uint64_t>(recovery_time_ms.get_value())}, 0};
}

std::vector<AuditFile> list_files(const std::vector<GroupFiles>& groups) {
  std::vector<AuditFile> files;
  for (const GroupFiles& group : groups) files.insert(files.end(), group.files.begin(), group.files.end());
  return files;
}

// Where the first span begins that ends at or after time_ms, or ExportProgress::kNoPosition.
LogPosition find_first_position(const GroupFiles& group, WallTimeMs time_ms) {
  LogPosition first = ExportProgress::kNoPosition;
  for (const AuditSpan& span : collect_spans(group.files)) {
    if (!span.has_flag(AuditSpan::kBaseline) && span.last_time.wall_ms >= time_ms)
      first = std::min(first, span.get_first());
  }
  return first;
}

// Where the last duration_ms begin of the spans that start until end_ms, or ExportProgress::kNoPosition.
LogPosition find_recent_position(const GroupFiles& group, WallTimeMs end_ms, WallTimeMs duration_ms) {
  WallTimeMs time_ms = 0;
  for (const AuditSpan& span : collect_spans(group.files)) {
    if (span.first_time.wall_ms <= end_ms)
      time_ms = std::max(time_ms, std::min(span.last_time.wall_ms, end_ms) - duration_ms);
  }
  return find_first_position(group, time_ms);
}

// 0 for a baseline, which has no event to export, and for a file that is gone.
std::uintmax_t get_spooled_bytes(const AuditFile& file) {
  std::error_code error;
  const std::uintmax_t size_bytes = std::filesystem::file_size(file.path, error);
  return error || list_file_batches(file).is_empty() ? 0 : size_bytes;
}

// Calls `step` until the thread is asked to stop, and less often while it fails.
std::jthread start_disk_loop(const char* thread_name, const char* description, std::function<void()> step) {
  return start_background_loop(
      [thread_name, step = std::move(step), retried = std::make_shared<RetriedStep>(description)] {
        configure_thread(thread_name, {});
        return retried->run(step) ? kDiskPollIntervalMs : kDiskRetryIntervalMs;
      });
}

}  // namespace

EventExporter::EventExporter(const config::TelemetryConfig& config, ExportOptions options)
    : options_(std::move(options)), has_spool_(!config.is_audit_enabled) {
  for (const Collector& collector : list_collectors(config))
    destinations_.try_emplace(collector.get_name(), collector, source_, statistics_[collector.format_name]);
  if (!options_.data_directory.empty() && !options_.is_disk_hanging) load_state();
  for (auto& [name, destination] : destinations_) {
    if (options_.connection_store != nullptr) {
      destination.sender.set_connection_feed(destination.connection_feed.emplace(
          *options_.connection_store, primary_batches_, destination.cursor,
          destination.statistics.dropped_event_count));
    }
    destination.sender.start_thread();
  }
  threads_.push_back(
      start_disk_loop("export-disk", "saving the export state", [this] { save_state_if_due(); }));
  threads_.push_back(start_disk_loop("export-trail", "deriving releases from the trail",
                                     [this] { add_implied_releases(); }));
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
  source_.stop_waiting_for_writes();
  for (auto& [name, destination] : destinations_) destination.sender.request_stop();
  threads_.clear();
  for (auto& [name, destination] : destinations_) destination.sender.wait_until_stopped();
  try {
    if (is_state_loaded_) save_state();
  } catch (const std::runtime_error& error) {
    log_error("the unexported refusals are lost unless a peer has them: {}", error.what());
  }
}

void EventExporter::set_primary(bool is_primary) {
  if (is_primary_.exchange(is_primary) && !is_primary) primary_batches_.set({});
  for (auto& [name, destination] : destinations_) destination.sender.set_primary(is_primary);
}

void EventExporter::append(LogPosition position, std::span<const nat::NatEvent> events,
                           const QuotaLimits& limits, ClockError clock_error) {
  for (auto& [name, destination] : destinations_) destination.cursor.merge_progress({.first = position});
  last_position_.set(position);
  count_dropped_events(source_.append_batch(position, events, limits, clock_error));
}

void EventExporter::append_recovered_allocations(WallTimeMs recovery_time_ms,
                                                 std::span<const nat::NatEvent> events,
                                                 ClockError clock_error) {
  const LogPosition position = get_recovery_position(recovery_time_ms);
  for (auto& [name, destination] : destinations_) destination.cursor.merge_progress({.first = position});
  source_.add_unrecorded_batch(position, events, clock_error);
}

// Version 1 of the state has them as batch 0 of the recovery's branch, which began a little later.
bool EventExporter::lacks_recovered_allocations(WallTimeMs recovery_time_ms) const {
  if (recovery_time_ms == 0) return false;
  const LogPosition position = get_recovery_position(recovery_time_ms);
  const BatchSet known_batches = source_.list_known_batches().unrecorded;
  return std::ranges::any_of(destinations_, [&](const auto& entry) {
    const ExportProgress progress = entry.second.cursor.get_progress();
    const BatchSet later_batches = (progress.settled | known_batches).select_from(position);
    return progress.first < position &&
           std::ranges::count(later_batches.list_ranges(), BatchIndex{0}, &BatchRange::first) == 0;
  });
}

void EventExporter::repeat_migrated_events(WallTimeMs now_ms, bool is_disk_writable) try {
  migrated_time_ms_.set(now_ms);
  if (is_disk_writable && !options_.data_directory.empty())
    replace_file(get_state_path().string() + kMigrationSuffix, std::to_string(now_ms.get_value()));
} catch (const std::system_error& error) {
  // A read-only disk must not prevent the start.
  log_warning("only this process repeats the events from before the migration: {}", error.what());
}

const ExportStatistics* EventExporter::find_statistics(const std::string& format_name) const {
  const auto entry = statistics_.find(format_name);
  return entry == statistics_.end() ? nullptr : &entry->second;
}

BatchSet EventExporter::select_unsettled(const BatchSet& batches) const {
  BatchSet unsettled;
  for (const auto& [name, destination] : destinations_)
    unsettled |= destination.cursor.select_unsettled(batches);
  return unsettled;
}

void EventExporter::count_dropped_events(const ExportBatches& dropped) {
  if (dropped.events.empty()) return;
  for (auto& [name, destination] : destinations_) {
    const BatchSet due = destination.cursor.select_due(dropped.batches);
    destination.statistics.dropped_event_count += std::ranges::count_if(
        dropped.events, [&](const PositionedEvent& entry) { return due.contains(entry.position); });
  }
}

void EventExporter::attach_trail(AuditOptions& options) {
  options.on_write = std::bind_front(&ExportSource::report_write, &source_);
  options.on_files_listed = std::bind_front(&EventExporter::report_files, this);
  options.retention_hooks.before_removal = std::bind_front(&EventExporter::report_expiring_file, this);
  options.retention_hooks.join_former_trail = std::bind_front(&EventExporter::join_former_trail, this);
  if (!has_spool_) return;
  options.retention_hooks.is_file_needed = std::bind_front(&EventExporter::is_file_needed, this);
  options.retention_ms = kSpoolRetentionMs;
  options.channel_tag = kSpoolChannelTag;
}

void EventExporter::report_files(const std::vector<GroupFiles>& groups, bool is_backfilled) {
  spool_bytes_ = 0;
  for (const AuditFile& file : list_files(groups)) spool_bytes_ += has_spool_ ? get_spooled_bytes(file) : 0;
  if (const WallTimeMs time_ms = migrated_time_ms_.get(); time_ms != 0) {
    const LogPosition first = find_recent_position(groups.front(), time_ms, kMigrationRepetitionMs);
    for (auto& [name, destination] : destinations_) destination.cursor.merge_progress({.first = first});
    if (first != ExportProgress::kNoPosition) has_found_migrated_events_ = true;
  }
  restore_first_positions(groups.front());
  std::vector<GroupFiles> all_groups = join_former_trail(groups);
  unrelated_batches_ = list_unrelated_batches(all_groups);
  source_.set_ignored_batches(unrelated_batches_);
  source_.set_trail_files(list_files(all_groups));
  has_unexported_histories_ = !list_unexported_histories(all_groups).empty();
  backfilled_listing_.set(is_backfilled && has_unexported_histories_
                              ? std::make_shared<const std::vector<GroupFiles>>(std::move(all_groups))
                              : nullptr);
  remove_former_spool_if_unneeded(groups.front());
}

void EventExporter::restore_first_positions(const GroupFiles& current) {
  const std::map<std::string, WallTimeMs> configured_ms = earlier_configured_ms_.get();
  for (const auto& [name, time_ms] : configured_ms)
    destinations_.at(name).cursor.merge_progress({.first = find_first_position(current, time_ms)});
  if (!configured_ms.empty()) earlier_configured_ms_.set({});
}

std::vector<GroupFiles> EventExporter::join_former_trail(const std::vector<GroupFiles>& groups) {
  if (options_.data_directory.empty()) return groups;
  if (!former_trail_) former_trail_.emplace(options_.data_directory / get_trail_directory_name(has_spool_));
  return former_trail_->join_groups(groups);
}

// A peer's cursor may yet move a first position back, but only to batches that this peer has itself.
void EventExporter::remove_former_spool_if_unneeded(const GroupFiles& current) {
  if (has_spool_ || !former_trail_ || has_unexported_histories_) return;
  const auto is_settled = [this](const AuditFile& file) {
    return file.defect == FileDefect::kNone && select_unsettled(list_file_batches(file)).is_empty();
  };
  if (former_trail_->is_superseded_by(current) &&
      std::ranges::all_of(list_files(former_trail_->get_groups()), is_settled))
    former_trail_->remove_directory();
}

bool EventExporter::is_file_needed(const AuditFile& file) const {
  return spool_bytes_ <= options_.capacity * kAuditRecordBytes &&
         (has_unexported_histories_ ||
          !select_unsettled(list_file_batches(file) - unrelated_batches_).is_empty());
}

void EventExporter::report_expiring_file(const AuditFile& file) {
  spool_bytes_ -= std::min(spool_bytes_, get_spooled_bytes(file));
  const BatchSet batches = select_unsettled(list_file_batches(file)) - source_.list_recent_batches() -
                           expired_batches_ - unrelated_batches_;
  if (batches.is_empty()) return;
  count_dropped_events(collect_file_events(read_audit_file(file.path, kAllAddresses), batches));
  expired_batches_ |= batches;
}

std::vector<EndedHistory> EventExporter::list_unexported_histories(
    const std::vector<GroupFiles>& groups) const {
  const BatchSet known_batches = source_.list_known_batches().unrecorded;
  std::vector<EndedHistory> histories = list_ended_histories(groups);
  BatchSet exported_batches = known_batches;
  for (const auto& [name, progress] : copy_cursors().cursors) exported_batches |= progress.settled;
  std::erase_if(histories, [&](const EndedHistory& ended) {
    return known_batches.contains(ended.position) || select_unsettled(BatchSet(ended.position)).is_empty() ||
           has_later_end(ended, exported_batches);
  });
  return histories;
}

// Only the primary reads the files. Its peers copy the result.
void EventExporter::add_implied_releases() {
  const TrailListing groups = backfilled_listing_.get();
  if (!groups || !is_primary_ || groups == derived_listing_.lock()) return;
  // After an error, the next listing has the files of the backfill.
  derived_listing_ = groups;
  for (const EndedHistory& ended : list_unexported_histories(*groups)) {
    const std::vector<nat::NatEvent> releases =
        derive_implied_releases(*groups, ended, stop_source_.get_token());
    source_.add_unrecorded_batch(ended.position, releases, ended.clock_error);
    if (releases.empty()) continue;
    log_info("exporting the releases of {} holdings that {} has ended", releases.size(),
             ended.successor ? "a recovery" : "a new group");
  }
}

bool EventExporter::has_unsettled_events() {
  if (has_unexported_histories_) return true;
  return std::ranges::any_of(destinations_, [this](const auto& entry) {
    ExportCursor cursor;
    cursor.merge_progress(entry.second.cursor.get_progress());
    EventBuffer backlog;
    ExportBatches round = source_.read_due_batches(cursor, backlog, 1);
    if (std::atomic<std::uint64_t> dropped_count{0}; options_.connection_store != nullptr)
      ConnectionFeed(*options_.connection_store, primary_batches_, cursor, dropped_count)
          .add_due_batches(/*is_primary=*/true, 1, round);
    return !round.events.empty() || !round.connections.empty();
  });
}

ExportState EventExporter::copy_cursors() const {
  ExportState state;
  for (const auto& [name, destination] : destinations_)
    state.cursors[name] = destination.cursor.get_progress();
  return state;
}

BatchSet EventExporter::list_expected_batches() const {
  if (options_.connection_store->is_stalled()) return options_.connection_store->list_written_batches();
  const LogPosition last = last_position_.get();  // First, since the store gets a batch before this class.
  return options_.connection_store->list_accepted_batches() |
         BatchSet(BatchRange{last.epoch, last.batch + 1, kMaxBatchIndex});
}

void EventExporter::merge_state(const ExportState& state) {
  for (auto& [name, destination] : destinations_) {
    if (const auto cursor = state.cursors.find(name); cursor != state.cursors.end())
      destination.cursor.merge_progress(cursor->second);
  }
  source_.merge_buffers(state.buffers);
}

void EventExporter::fetch_from_peer(NodeIndex peer) try {
  const std::unique_ptr<peer::BlockingChannel> channel =
      options_.open_channel(peer, stop_source_.get_token());
  ExportState request = copy_cursors();
  const auto [known_refusals, known_unrecorded] = source_.list_known_batches();
  request.buffers = {{known_refusals}, {known_unrecorded}};
  std::vector<std::uint8_t> bytes = encode_export_state(request);
  bytes.insert(bytes.begin(), kExportChannelTag);
  channel->send(bytes);
  bytes.clear();
  for (Bytes message; !(message = channel->receive()).empty();) {
    bytes.insert(bytes.end(), message.begin(), message.end());
    if (bytes.size() > kMaxExportStateBytes) throw std::runtime_error("the reply is too long");
  }
  const ExportState reply = decode_export_state(bytes);
  merge_state(reply);
  if (const auto entry = reply.cursors.find(kPrimaryBatchesName); entry != reply.cursors.end())
    primary_batches_.set(entry->second.settled);
} catch (const std::runtime_error& error) {
  log_debug("cannot fetch the export state from node[{}]: {}", peer, error.what());
}

void EventExporter::serve_peer(peer::BlockingChannel& channel, Bytes request) {
  const ExportState peer_state = decode_export_state(request.subspan(1));
  // Before the cursors, which have every batch that has since left a buffer.
  auto buffers = source_.copy_buffers(
      {peer_state.buffers.refusals.batches, peer_state.buffers.unrecorded.batches}, kMaxCopiedEventCount);
  ExportState reply{copy_cursors().cursors, std::move(buffers)};
  if (is_primary_ && options_.connection_store != nullptr && last_position_.get().epoch != 0)
    reply.cursors[kPrimaryBatchesName].settled = list_expected_batches();
  const std::vector<std::uint8_t> bytes = encode_export_state(reply);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kExportMessageBytes)
    channel.send(Bytes(bytes).subspan(offset, std::min(kExportMessageBytes, bytes.size() - offset)));
  channel.send({});
}

void EventExporter::load_state() {
  const std::filesystem::path path = get_state_path();
  // Each file that is intact counts.
  const auto try_loading = [&](const std::function<void()>& load) {
    try {
      load();
    } catch (const std::runtime_error& error) {
      log_warning("ignoring a part of the export state in {}: {}", options_.data_directory.string(),
                  error.what());
    }
  };
  try_loading([&] {
    if (const std::string marker = path.string() + kMigrationSuffix; std::filesystem::exists(marker))
      migrated_time_ms_.set(WallTimeMs{std::strtoll(read_input_file(marker, 64).c_str(), nullptr, 10)});
  });
  try_loading([&] {
    std::map<std::string, WallTimeMs> configured_ms;
    if (!std::filesystem::exists(path)) {
      // A spool has only records from while a collector was configured.
      for (const auto& [name, destination] : destinations_) configured_ms[name] = 0;
      if (has_spool_) earlier_configured_ms_.set(configured_ms);
      return;
    }
    const std::string contents = read_input_file(path, kMaxExportStateBytes);
    const ExportState state =
        decode_export_state({reinterpret_cast<const std::uint8_t*>(contents.data()), contents.size()});
    merge_state(state);
    for (const auto& [name, progress] : state.cursors) {
      if (!destinations_.contains(name)) {
        log_info("discarding the cursor of {}, which is no longer configured", name);
      } else if (state.configured_ms.contains(name)) {
        configured_ms[name] = state.configured_ms.at(name);
      }
    }
    earlier_configured_ms_.set(configured_ms);
  });
  try_loading([&] {
    const auto [state, unsaved_counts] = load_version1_files(path);
    merge_state(state);
    for (auto& [format_name, statistics] : statistics_)
      statistics.dropped_event_count += unsaved_counts[format_name == "IPFIX" ? 0 : 1];
  });
  is_state_loaded_ = true;
}

// A first position that is lost would omit events, so its change is saved at once.
void EventExporter::save_state_if_due() {
  if (!options_.data_directory.empty() && !is_state_loaded_) load_state();
  source_.trim_buffers(std::bind_front(&EventExporter::select_unsettled, this));
  std::vector<LogPosition> first_positions;
  for (const auto& [name, progress] : copy_cursors().cursors) first_positions.push_back(progress.first);
  if (!is_state_loaded_ || (first_positions == saved_first_positions_ && get_monotonic_ns() < next_save_ns_))
    return;
  save_state();
  saved_first_positions_ = std::move(first_positions);
}

void EventExporter::save_state() {
  const bool has_migrated_events = has_found_migrated_events_;
  ExportSource::SharedBuffers<ExportBatches> buffers;
  for (bool is_complete = false; !is_complete;) {
    const auto [refusals, unrecorded] =
        source_.copy_buffers({buffers.refusals.batches, buffers.unrecorded.batches}, kMaxCopiedEventCount);
    buffers.refusals.add_batches(refusals);
    buffers.unrecorded.add_batches(unrecorded);
    is_complete = std::max(refusals.events.size(), unrecorded.events.size()) < kMaxCopiedEventCount;
  }
  // Before the cursors, which have the first position of every collector that has since left this map.
  ExportState state{.buffers = std::move(buffers), .configured_ms = earlier_configured_ms_.get()};
  state.cursors = copy_cursors().cursors;
  for (const auto& [name, progress] : state.cursors) {
    if (progress.first == ExportProgress::kNoPosition) state.configured_ms.try_emplace(name, start_ms_);
  }
  const std::vector<std::uint8_t> bytes = encode_export_state(state);
  next_save_ns_ = get_monotonic_ns() + kMinSaveIntervalNs +
                  static_cast<std::int64_t>(bytes.size() / kSavedBytesPerSecond) * kSecondNs;
  const std::filesystem::path path = get_state_path();
  try {
    replace_file(path, {reinterpret_cast<const char*>(bytes.data()), bytes.size()}, 0640);
  } catch (const std::system_error&) {
    std::error_code error;
    std::filesystem::remove(path.string() + ".tmp", error);  // A full disk needs its space.
    throw;
  }
  remove_version1_files(path);
  if (has_migrated_events) std::filesystem::remove(path.string() + kMigrationSuffix);
}

std::unique_ptr<EventExporter> create_event_exporter(const config::TelemetryConfig& config,
                                                     ExportOptions options) {
  if (!list_collectors(config).empty()) return std::make_unique<EventExporter>(config, std::move(options));
  if (!options.is_disk_hanging) remove_export_files(options.data_directory);
  return nullptr;
}

void remove_export_files(const std::filesystem::path& data_directory) {
  std::error_code error;
  std::filesystem::remove(data_directory / kExportStateName, error);
  std::filesystem::remove_all(data_directory / kSpoolDirectoryName, error);
  remove_version1_files(data_directory / kExportStateName);
}

}  // namespace ftnat::audit
