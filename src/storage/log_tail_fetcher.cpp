#include "storage/log_tail_fetcher.h"

#include "base/logging.h"
#include "transfer/snapshot_request.h"

namespace ftnat::storage {
namespace {

// For a download that the group protocol no longer asks for.
constexpr MonotonicNs kCleanupIntervalNs = kSecondNs;
// If the primary fails before it has sent its first batch, the next recovery waits for this long.
constexpr MonotonicNs kLogTimeoutNs = 3 * kSecondNs;
constexpr std::size_t kRecordedBatchesPerLock = 16;

// Returns false if `bytes` end within the number.
bool consume_leb128(Bytes& bytes, std::uint64_t& value) {
  value = 0;
  for (std::size_t index = 0; index < bytes.size() && 7 * index < 64; ++index) {
    value |= std::uint64_t{bytes[index] & 0x7fU} << (7 * index);
    if (bytes[index] >= 0x80) continue;
    bytes = bytes.subspan(index + 1);
    return true;
  }
  return false;
}

}  // namespace

LogTailFetcher::LogTailFetcher(nat::NatState& rows, const log::BatchLog& log, transfer::LogFollower& follower,
                               DiskLogWriter& disk_log, group::PeerNetwork& network, Options options)
    : rows_(rows),
      log_(log),
      follower_(follower),
      disk_log_(disk_log),
      network_(network),
      options_(std::move(options)),
      loaded_identity_(follower.state.get_identity()) {}

bool LogTailFetcher::has_loaded_state() const {
  const replica::ReplicaState& state = follower_.state;
  return options_.loaded && state.get_identity() == loaded_identity_ && state.is_following() &&
         state.get_status() == group::StateStatus::kReady && state.get_lost_tail_count() == 0 &&
         log_.get_last_batch() == options_.loaded->last_header.position.batch;
}

group::TailStatus LogTailFetcher::fetch_tail(NodeIndex primary, const log::RecoveryRecord& recovery) {
  if (!options_.loaded || !has_loaded_state()) return group::TailStatus::kUnavailable;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return group::TailStatus::kPending;
  if (download_.recovery != recovery) {
    download_ = {.primary = primary, .recovery = recovery, .last_header = options_.loaded->last_header};
    phase_ = Phase::kDownloading;
    wake();
  }
  if (phase_ == Phase::kFailed) return group::TailStatus::kUnavailable;
  if (phase_ != Phase::kDownloaded || !follower_.installer.try_begin_extension(recovery.origin))
    return group::TailStatus::kPending;
  phase_ = Phase::kApplying;
  wake();
  return group::TailStatus::kStarted;
}

// Replay would otherwise fault these pages in one by one, each twice, while the first connections wait for
// it.
void LogTailFetcher::prefault_quarantine() const {
  const auto policy = rows_.share_policy();
  if (!policy) return;
  const auto recovery_policy = policy->copy_with(
      rows_.layout, [](nat::PolicyData& data) { data.recovery.end_tick = nat::kNoTick + 1; });
  options_.threads.call_at_priority([&] { rows_.pool.prefault(*recovery_policy); });
}

MonotonicNs LogTailFetcher::step(MonotonicNs now_ns) {
  if (std::exchange(needs_prefault_, false)) prefault_quarantine();
  const std::lock_guard guard(mutex_);
  if ((phase_ == Phase::kDownloading || phase_ == Phase::kDownloaded) && !has_loaded_state())
    end_download(Phase::kFailed);
  switch (phase_) {
    case Phase::kDownloading:
      try {
        return receive_message(now_ns) ? now_ns : now_ns + transfer::kTransferPollIntervalNs;
      } catch (const std::runtime_error& error) {
        log_info("cannot continue the loaded state, so the node will fetch a snapshot: {}", error.what());
        end_download(Phase::kFailed);
      }
      break;
    case Phase::kDownloaded:
      return now_ns + kCleanupIntervalNs;
    case Phase::kApplying:
      end_download(apply_tail() ? Phase::kAwaitingLog : Phase::kFinished);
      return now_ns;
    case Phase::kAwaitingLog:
      if (!try_adopt_rows()) {
        if (!download_.log_deadline_ns) download_.log_deadline_ns = now_ns + kLogTimeoutNs;
        if (now_ns < *download_.log_deadline_ns) return now_ns + transfer::kTransferPollIntervalNs;
        log_warning("the recovery's first batch has not arrived within {} s", kLogTimeoutNs / kSecondNs);
        follower_.installer.report_failed_fetch(loaded_identity_.log_id);
      }
      phase_ = Phase::kFinished;
      break;
    default:
      break;
  }
  return MonotonicNs{INT64_MAX};
}

void LogTailFetcher::end_download(Phase phase) {
  download_ = {.recovery = download_.recovery, .last_header = download_.last_header};
  phase_ = phase;
}

bool LogTailFetcher::receive_message(MonotonicNs now_ns) {
  if (!download_.channel) download_.channel = network_.open_bulk_channel(download_.primary);
  group::BulkChannel& channel = *download_.channel;
  const LogTailRequest request{
      .sender = options_.self, .recovery_id = download_.recovery.id, .loaded = options_.loaded.value()};
  if (!download_.is_requested) download_.is_requested = channel.try_send(get_object_bytes(request));
  const std::optional<Bytes> message = download_.is_requested ? channel.try_receive() : std::nullopt;
  if (!message) {
    channel.try_flush();
    download_.timeout.check_progress(channel, now_ns);
    return false;
  }
  if (message->size() < sizeof(LogTailMessageKind)) throw std::runtime_error("a message is too short");
  const Bytes body = message->subspan(sizeof(LogTailMessageKind));
  switch (load_unaligned<LogTailMessageKind>(message->data())) {
    case LogTailMessageKind::kProgress:
      return true;
    case LogTailMessageKind::kRefusal:
      throw std::runtime_error(std::string(body.begin(), body.end()));
    case LogTailMessageKind::kBatches:
      add_batches(body);
      return true;
    case LogTailMessageKind::kCounters:
      download_.encoded_counters.insert(download_.encoded_counters.end(), body.begin(), body.end());
      return true;
    case LogTailMessageKind::kEnd:
      if (download_.last_header.position != download_.recovery.origin)
        throw std::runtime_error("the tail does not end where the recovery resumed");
      download_.channel.reset();
      phase_ = Phase::kDownloaded;
      return true;
  }
  throw std::runtime_error("a message has an unknown kind");
}

void LogTailFetcher::add_batches(Bytes bytes) {
  if (bytes.empty()) return;
  StoredBatches::Part& part = download_.tail.parts.emplace_back();
  part.bytes.assign(bytes.begin(), bytes.end());
  for (Bytes rest = part.bytes; !rest.empty();) {
    const std::optional<log::BatchView> batch = log::BatchView::parse(rest);
    if (!batch) throw std::runtime_error("a batch of the tail is corrupt");
    const log::BatchHeader header = batch->get_header();
    const LogPosition previous = std::exchange(download_.last_header, header).position;
    if (header.position.batch != previous.batch + 1 || header.position.epoch < previous.epoch ||
        header.kind != log::BatchKind::kRecords)
      throw std::runtime_error("a batch does not continue the tail");
    download_.batches.push_back(*batch);
    part.last_batch = header.position.batch;
    rest = rest.subspan(header.size_bytes);
  }
}

bool LogTailFetcher::apply_tail() {
  const std::uint64_t log_id = loaded_identity_.log_id;
  bool is_consistent = false;
  const auto apply_batches = [&] {
    is_consistent = options_.threads.call_at_priority([&] {
      return recovery::LogApplier(rows_).apply_batches(download_.batches, options_.threads) &&
             restore_counters();
    });
  };
  if (!follower_.state.write_rows(log_id, apply_batches)) return false;
  if (!is_consistent) {
    log_error("the primary's tail does not fit the loaded state");
    follower_.installer.report_failed_fetch(log_id);
    return false;
  }
  // The dispatcher counts as stalled while it waits for its mutex.
  for (std::span<const log::BatchView> batches = download_.batches; !batches.empty();) {
    const std::size_t batch_count = std::min(batches.size(), kRecordedBatchesPerLock);
    if (!follower_.dispatcher.record_stored_batches(batches.first(batch_count))) return false;
    batches = batches.subspan(batch_count);
  }
  log_info("kept the loaded state, and took {} batches and the counters from the primary",
           download_.batches.size());
  download_.tail.log_id = log_id;
  disk_log_.queue_stored_batches(std::move(download_.tail));
  follower_.dispatcher.resume_delivery();
  return true;
}

bool LogTailFetcher::restore_counters() {
  Bytes bytes = download_.encoded_counters;
  const std::size_t counter_count = rows_.counters.get_slot_count();
  for (std::uint32_t index = 0; index < counter_count || !bytes.empty(); ++index) {
    nat::CounterRow row{};
    if (!bytes.empty() && !(consume_leb128(bytes, row.packet_count) && consume_leb128(bytes, row.byte_count)))
      return false;
    if (index < counter_count) {
      rows_.counters.restore(index, row);
    } else if (row.packet_count != 0 || row.byte_count != 0) {
      return false;
    }
  }
  return true;
}

bool LogTailFetcher::try_adopt_rows() {
  return follower_.installer.try_finish_extension(
      loaded_identity_.log_id, {download_.last_header.position, download_.last_header.group_time_ms});
}

}  // namespace ftnat::storage
