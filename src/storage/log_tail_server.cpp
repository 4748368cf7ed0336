#include "storage/log_tail_server.h"

#include "base/logging.h"
#include "recovery/log_file.h"
#include "transfer/snapshot_request.h"

namespace ftnat::storage {
namespace {

// The replicas of a recovery ask at once. For a later one, the log in memory may no longer reach the origin.
constexpr MonotonicNs kOfferDurationNs = 30 * kSecondNs;
constexpr std::size_t kMessageBytes = std::size_t{1} << 20;
constexpr std::uint32_t kMessageCounterCount = 1 << 16;
constexpr std::size_t kMaxLeb128Bytes = 10;

std::shared_ptr<LogTailMessage> create_message(LogTailMessageKind kind, Bytes body = {}) {
  auto message = std::make_shared<LogTailMessage>(sizeof kind + body.size());
  std::ranges::copy(body, std::ranges::copy(get_object_bytes(kind), message->begin()).out);
  return message;
}

std::uint8_t* write_leb128(std::uint64_t value, std::uint8_t* output) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<std::uint8_t>(value | 0x80);
  *output++ = static_cast<std::uint8_t>(value);
  return output;
}

// A packed unit has the header of its last batch, so the earlier units of a log file need no unpacking.
Bytes skip_units_before(Bytes bytes, BatchIndex batch) {
  while (bytes.size() >= sizeof(log::BatchHeader)) {
    const auto header = load_unaligned<log::BatchHeader>(bytes.data());
    if (header.position.batch >= batch || header.size_bytes < sizeof header ||
        header.size_bytes > bytes.size())
      break;
    bytes = bytes.subspan(header.size_bytes);
  }
  return bytes;
}

}  // namespace

LogTailServer::LogTailServer(const nat::CounterTable& counters, const transfer::LogFollower& follower,
                             recovery::FileSystem& files, Options options)
    : counters_(counters),
      follower_(follower),
      files_(files),
      options_(std::move(options)),
      loaded_identity_(follower.state.get_identity()) {}

void LogTailServer::offer_tail(const log::RecoveryRecord& recovery) {
  if (!options_.loaded || recovery.origin != options_.loaded->last_header.position) return;
  offered_recovery_id_ = recovery.id;
  wake();
}

void LogTailServer::queue_channel(std::unique_ptr<group::BulkChannel> channel, Bytes request) {
  if (request.size() < sizeof(LogTailRequest)) throw std::runtime_error("invalid request for a log's tail");
  const auto parsed = load_unaligned<LogTailRequest>(request.data());
  if (parsed.sender >= kGroupSize) throw std::runtime_error("invalid request for a log's tail");
  {
    const std::lock_guard guard(mutex_);
    new_sessions_[parsed.sender] = {std::move(channel), parsed};
  }
  wake();
}

MonotonicNs LogTailServer::step(MonotonicNs now_ns) {
  {
    const std::lock_guard guard(mutex_);
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (new_sessions_[node].channel) sessions_[node] = std::exchange(new_sessions_[node], {});
    }
  }
  update_offer(now_ns);  // Second: a request follows the offer that it is for.
  MonotonicNs next_step_ns = counter_messages_.empty() ? MonotonicNs{INT64_MAX} : offer_end_ns_;
  for (Session& session : sessions_) {
    if (!session.channel) continue;
    try {
      const bool has_progressed = advance_session(session, now_ns);
      next_step_ns =
          std::min(next_step_ns, now_ns + (has_progressed ? 0 : transfer::kTransferPollIntervalNs));
    } catch (const std::runtime_error& error) {
      log_warning("sending the log's tail to a peer failed: {}", error.what());
      session = {};
    }
  }
  return next_step_ns;
}

void LogTailServer::prepare_offer(MonotonicNs now_ns) {
  offer_end_ns_ = now_ns + kOfferDurationNs;
  encode_counters();
  try {
    // The load may have bypassed the page cache.
    if (!options_.log_names.empty() && !files_.is_file_replaced(options_.log_names.back()))
      files_.read_file(options_.log_names.back(), [](Bytes /*bytes*/) {});
  } catch (const std::system_error& error) {
    log_debug("cannot read the last log file: {}", error.what());
  }
}

void LogTailServer::update_offer(MonotonicNs now_ns) {
  if (std::exchange(needs_preparation_, false)) prepare_offer(now_ns);
  if (const std::uint64_t id = offered_recovery_id_; std::exchange(recovery_id_, id) != id) {
    offer_end_ns_ = now_ns + kOfferDurationNs;
    if (counter_messages_.empty()) encode_counters();
  }
  if (now_ns >= offer_end_ns_) counter_messages_.clear();
}

// No packet is counted before the first commit after a start, so until then the counters are the loaded ones.
void LogTailServer::encode_counters() {
  counter_messages_.clear();
  std::vector<std::uint8_t> buffer(2 * kMaxLeb128Bytes *
                                   std::min<std::size_t>(kMessageCounterCount, counters_.get_slot_count()));
  const std::size_t counter_count = counters_.get_slot_count();
  const bool has_rows = follower_.state.read_rows(loaded_identity_, [&] {
    for (std::uint32_t index = 0; index < counter_count;) {
      std::uint8_t* end = buffer.data();
      for (const std::size_t end_index = std::min<std::size_t>(index + kMessageCounterCount, counter_count);
           index < end_index; ++index) {
        const nat::CounterRow row = counters_.load(index);
        end = write_leb128(row.byte_count, write_leb128(row.packet_count, end));
      }
      counter_messages_.push_back(create_message(LogTailMessageKind::kCounters, {buffer.data(), end}));
    }
  });
  counter_messages_.push_back(create_message(LogTailMessageKind::kEnd));
  // The identity is read last, since a reset of the log also resets the commit index.
  if (!has_rows || follower_.dispatcher.get_committed_batch() != 0 ||
      follower_.state.get_identity() != loaded_identity_)
    counter_messages_.clear();
}

bool LogTailServer::advance_session(Session& session, MonotonicNs now_ns) {
  if (session.is_reading) {
    try {
      if (!std::exchange(session.is_checked, true)) check_request(session);
      if (session.is_reading) read_previous_file(session);
    } catch (const std::runtime_error& error) {
      const std::string_view reason = error.what();
      session.is_reading = false;
      session.messages = {
          create_message(LogTailMessageKind::kRefusal,
                         {reinterpret_cast<const std::uint8_t*>(reason.data()), reason.size()})};
    }
    if (session.is_reading) session.channel->try_send(*create_message(LogTailMessageKind::kProgress));
    return true;
  }
  if (session.messages.empty() && session.channel->try_flush()) {
    session = {};
    return true;
  }
  if (!session.messages.empty() && session.channel->try_send(*session.messages.front())) {
    session.messages.pop_front();
    return true;
  }
  session.timeout.check_progress(*session.channel, now_ns);
  return false;
}

void LogTailServer::check_request(Session& session) const {
  if (!options_.loaded || counter_messages_.empty() || session.request.recovery_id != recovery_id_)
    throw std::runtime_error("the primary does not have the state that the recovery resumed from");
  const LoadedLog& own = *options_.loaded;
  const LoadedLog& other = session.request.loaded;
  if (other.lineage_id != own.lineage_id || other.slot_numbering_id != own.slot_numbering_id)
    throw std::runtime_error("the primary's state has another history or other slots");
  session.is_reading = !is_same_batch(other.last_header, own.last_header);
  if (session.is_reading && other.last_header.position.batch >= own.last_header.position.batch)
    throw std::runtime_error("the primary's log lacks this node's last batch");
  session.unread_file_count = options_.log_names.size();
  session.next_batch = own.last_header.position.batch;
  session.messages.assign(counter_messages_.begin(), counter_messages_.end());
}

void LogTailServer::read_previous_file(Session& session) {
  if (session.unread_file_count == 0)
    throw std::runtime_error("the primary's log files start after this node's last batch");
  const std::string& name = options_.log_names[--session.unread_file_count];
  if (files_.is_file_replaced(name)) throw std::runtime_error("the primary's log file has been replaced");
  const log::BatchHeader& replica_header = session.request.loaded.last_header;
  const log::BatchHeader& origin_header = options_.loaded.value().last_header;
  files_.read_file(name, [&](Bytes bytes) {
    const recovery::ParsedLog parsed(skip_units_before(bytes, replica_header.position.batch));
    const std::span<const log::BatchView> batches = parsed.get_batches();
    std::size_t first_index = batches.size();
    for (; first_index > 0; --first_index, session.next_batch = session.next_batch - 1) {
      const log::BatchHeader header = batches[first_index - 1].get_header();
      if (header.position.batch != session.next_batch ||
          (session.next_batch == origin_header.position.batch && !is_same_batch(header, origin_header)))
        throw std::runtime_error("the primary's log files have a gap");
      if (session.next_batch == replica_header.position.batch) {
        if (!is_same_batch(header, replica_header))
          throw std::runtime_error("the primary's log lacks this node's last batch");
        session.is_reading = false;
        break;
      }
      // It may need a capacity or a format level that only a start or a fetch checks.
      if (header.kind != log::BatchKind::kRecords) throw std::runtime_error("the tail has a policy");
      session.tail_bytes += header.size_bytes;
      if (session.tail_bytes > options_.max_tail_bytes)
        throw std::runtime_error(fmt::format("the tail has over {} bytes", options_.max_tail_bytes));
    }
    prepend_batches(session, batches.subspan(first_index));
  });
}

void LogTailServer::prepend_batches(Session& session, std::span<const log::BatchView> batches) const {
  while (!batches.empty()) {
    std::size_t batch_count = 0;
    std::size_t size_bytes = 0;
    for (; batch_count < batches.size() && size_bytes < kMessageBytes; ++batch_count)
      size_bytes += batches[batches.size() - 1 - batch_count].get_bytes().size();
    const auto message = create_message(LogTailMessageKind::kBatches);
    message->reserve(message->size() + size_bytes);
    for (const log::BatchView batch : batches.last(batch_count))
      message->insert(message->end(), batch.get_bytes().begin(), batch.get_bytes().end());
    session.messages.push_front(message);
    batches = batches.first(batches.size() - batch_count);
  }
}

}  // namespace ftnat::storage
