#include "audit/connection_backfill.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/errors.h"
#include "base/files.h"

namespace ftnat::audit {

struct ConnectionBackfill::Segment {
  [[nodiscard]] ConnectionFileName get_file_name() const { return {start_ms, file_batches, is_open != 0}; }

  // The name of the peer's file. Its branch ID is 0 if no file has the batch.
  WallTimeMs start_ms = 0;
  BatchRange file_batches;
  std::uint64_t is_open = 0;

  BatchRange batches;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;  // 0 if the peer cannot read `batches`.
  std::uint64_t record_count = 0;
};

struct ConnectionBackfill::Request {
  enum class Kind : std::uint64_t {
    kListBatches,  // The reply is the BatchRanges.
    kFindSegment,  // The Segment that ends with the block of segment.batches.last.
    kReadChunk,    // The first bytes of `segment`, or none if they are unreadable.
  };

  Kind kind = Kind::kListBatches;
  Segment segment;
};

namespace {

using RecordRequest = ConnectionBackfill::Request;
using RecordSegment = ConnectionBackfill::Segment;

// Each is synced, since a sync of the log waits for the device's queue.
constexpr std::uint64_t kRecordChunkBytes = std::uint64_t{2} << 20;
constexpr MonotonicNs kMaxChunkPauseNs = 200 * kMillisecondNs;
constexpr std::uint32_t kRecordCopyIntervalMs = 50;
constexpr std::uint32_t kRecordCopyRetryIntervalMs = 1000;
constexpr std::string_view kPartialCopyName = "copy.tmp";

RecordSegment find_record_segment(const ConnectionStore& store, const BatchRange& missing) {
  const std::optional<ConnectionFileName> name = store.find_file(missing.get_last());
  if (!name) return {};
  RecordSegment segment{name->start_ms, name->batches, name->is_open ? 1U : 0U, name->batches};
  try {
    for (const auto& [offset, header] : ConnectionFileReader(store.get_directory(), *name).list_blocks()) {
      if (header.batches.first > missing.last) break;
      // A file cannot begin with a block that depends on an earlier one's list.
      const BlockContext context = header.get_context();
      if (offset == 0 || (header.batches.first <= missing.first &&
                          (!context.has_unlogged_subscribers || context.lists_unlogged_ranges))) {
        segment.batches.first = header.batches.first;
        segment.offset = offset;
        segment.size_bytes = segment.record_count = 0;
      }
      segment.batches.last = header.batches.last;
      segment.size_bytes += header.get_block_bytes();
      segment.record_count += header.record_count;
    }
  } catch (const std::system_error& error) {
    log_error("cannot send connection records to a peer: {}", error.what());
  }
  if (segment.batches.last < missing.last) {  // The rest of the file is damaged.
    segment.batches = {missing.branch_id, segment.batches.last + 1, missing.last};
    segment.size_bytes = 0;
  }
  return segment;
}

std::vector<std::uint8_t> read_record_chunk(const ConnectionStore& store, const RecordSegment& segment) try {
  std::vector<std::uint8_t> chunk(std::min(segment.size_bytes, kRecordChunkBytes));
  const ConnectionFileReader reader(store.get_directory(), segment.get_file_name());
  if (!reader.read_bytes(segment.offset, chunk.data(), chunk.size())) chunk.clear();
  return chunk;
} catch (const std::system_error& error) {
  log_error("cannot send connection records to a peer: {}", error.what());
  return {};
}

// Whether the file has intact blocks up to last_batch.
bool is_record_file_intact(const ConnectionFileReader& reader, BatchIndex last_batch) {
  const auto blocks = reader.list_blocks();
  ConnectionBlock block;
  return !blocks.empty() && blocks.back().second.batches.last == last_batch &&
         std::ranges::all_of(
             blocks, [&](const auto& entry) { return reader.read_block(entry.first, entry.second, block); });
}

// Ends the chunk that began at start_ns. The log keeps at least half of the disk's and the network's time.
void finish_record_chunk(const FileDescriptor& file, MonotonicNs start_ns) {
  check_system_call(fdatasync(file.get()), "fdatasync");
  const MonotonicNs pause_ns = std::min(get_monotonic_ns() - start_ns, kMaxChunkPauseNs);
  std::this_thread::sleep_for(std::chrono::nanoseconds(pause_ns.get_value()));
}

BatchSet parse_batch_ranges(Bytes reply) {
  BatchSet batches;
  for (std::size_t offset = 0; offset + sizeof(BatchRange) <= reply.size(); offset += sizeof(BatchRange))
    batches.add_range(load_unaligned<BatchRange>(&reply[offset]));
  return batches;
}

}  // namespace

void serve_connection_records(peer::BlockingChannel& channel, ConnectionStore& store, Bytes request) {
  if (request.size() < 1 + sizeof(RecordRequest))
    throw std::runtime_error("a request for connection records is too short");
  if (!store.has_listed_files()) throw std::runtime_error("the connection records have not been listed yet");
  const auto [kind, segment] = load_unaligned<RecordRequest>(&request[1]);
  if (kind == RecordRequest::Kind::kListBatches) {
    const std::vector<BatchRange> ranges = store.list_accepted_batches().list_ranges();
    store.request_sync();  // An idle store would keep its last block in memory.
    channel.send({reinterpret_cast<const std::uint8_t*>(ranges.data()), std::span(ranges).size_bytes()});
  } else if (kind == RecordRequest::Kind::kFindSegment) {
    const RecordSegment found = find_record_segment(store, segment.batches);
    channel.send(get_object_bytes(found));
  } else if (kind == RecordRequest::Kind::kReadChunk) {
    channel.send(read_record_chunk(store, segment));
  }
}

ConnectionBackfill::ConnectionBackfill(ConnectionStore& store, const std::vector<NodeIndex>& peers,
                                       ChannelFactory open_channel)
    : store_(store), open_channel_(std::move(open_channel)) {
  for (const NodeIndex peer : peers) request_copy(peer);
}

ConnectionBackfill::~ConnectionBackfill() { stop_source_.request_stop(); }

void ConnectionBackfill::start_thread() {
  if (thread_.joinable()) return;
  thread_ = start_background_loop([this] {
    configure_thread("conn-backfill", {});
    std::uint32_t interval_ms = kRecordCopyRetryIntervalMs;
    for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
      if (is_peer_pending(peer) && peers_[peer].step.run([&] { copy_from_peer(peer); }))
        interval_ms = kRecordCopyIntervalMs;
    }
    return interval_ms;
  });
}

std::vector<std::uint8_t> ConnectionBackfill::send_request(NodeIndex peer, const Request& request) {
  if (stop_source_.stop_requested()) throw std::runtime_error("the node is stopping");
  std::vector<std::uint8_t> message(1 + sizeof request, kConnectionChannelTag);
  std::ranges::copy(get_object_bytes(request), message.begin() + 1);
  const std::unique_ptr<peer::BlockingChannel> channel = open_channel_(peer, stop_source_.get_token());
  channel->send(message);
  const Bytes reply = channel->receive();
  return {reply.begin(), reply.end()};
}

void ConnectionBackfill::copy_from_peer(NodeIndex peer) {
  PeerProgress& progress = peers_[peer];
  std::optional<BatchSet>& remaining = progress.remaining_batches;
  while (store_.has_listed_files() && is_peer_pending(peer)) {
    const std::uint64_t copy_count = progress.requested_copy_count;
    if (std::exchange(progress.started_copy_count, copy_count) != copy_count) remaining.reset();
    const BatchSet listed = parse_batch_ranges(send_request(peer, {}));
    remaining = (remaining.value_or(listed) & listed) - store_.list_accepted_batches() - copied_batches_;
    if (remaining->is_empty()) {
      progress.finished_copy_count = copy_count;
      return;
    }
    // The newest come first, in case the space ends. Unconfirmed batches have the highest branch IDs.
    const BatchRange missing = remaining->list_ranges().back();
    const std::vector<std::uint8_t> reply =
        send_request(peer, {Request::Kind::kFindSegment, {.batches = missing}});
    if (reply.size() < sizeof(Segment)) throw std::runtime_error("the peer's reply is too short");
    const auto segment = load_unaligned<Segment>(reply.data());
    if (!BatchSet(segment.batches).contains(missing.get_last())) return;
    if (!store_.has_space_for(segment.size_bytes, segment.start_ms)) {
      // The peer stays pending, so that no drain retires the last copy.
      if (store_.has_space_for(segment.size_bytes, segment.start_ms, /*ignores_retired_records=*/true))
        throw std::runtime_error("the retired*/connections directories of this machine take the space");
      log_warning("there is no space for the peers' older connection records");
      store_.report_omitted_records(segment.record_count);
      progress.finished_copy_count = copy_count;
      return;
    }
    if (segment.size_bytes != 0) copy_segment(peer, segment);
    remaining->remove_range(segment.batches);
  }
}

void ConnectionBackfill::copy_segment(NodeIndex peer, const Segment& segment) {
  const std::filesystem::path& directory = store_.get_directory();
  std::filesystem::create_directories(directory);
  const std::filesystem::path path = directory / kPartialCopyName;
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0640);
  for (Request request{Request::Kind::kReadChunk, segment}; request.segment.size_bytes != 0;) {
    const MonotonicNs start_ns = get_monotonic_ns();
    const std::vector<std::uint8_t> chunk = send_request(peer, request);
    if (chunk.size() != std::min(request.segment.size_bytes, kRecordChunkBytes)) {
      std::filesystem::remove(path);
      return;
    }
    write_all(file, chunk, path);
    finish_record_chunk(file, start_ns);
    request.segment.offset += chunk.size();
    request.segment.size_bytes -= chunk.size();
  }
  const ConnectionFileReader reader(path);
  const BatchSet& missing_batches = *peers_[peer].remaining_batches;
  if (!is_record_file_intact(reader, segment.batches.last)) {
    log_error("a peer's connection records of batches {} to {} are partly damaged", segment.batches.first,
              segment.batches.last);
  } else if (!(missing_batches & BatchSet(reader.read_header(0).value().batches)).is_empty()) {
    return publish_file(path, {segment.start_ms, segment.batches});
  }
  // The segment may begin with blocks that this node has, for their list of unlogged ranges. The export of
  // release 0.5.0 takes two files with the same first batch for one.
  std::filesystem::remove(path);  // The reader keeps the file open.
  store_intact_blocks(reader, segment.start_ms, missing_batches);
}

void ConnectionBackfill::store_intact_blocks(const ConnectionFileReader& reader, WallTimeMs start_ms,
                                             const BatchSet& missing_batches) {
  const std::filesystem::path path = store_.get_directory() / kPartialCopyName;
  FileDescriptor file;
  BatchRange batches;
  std::uint64_t chunk_bytes = 0;
  const auto finish_file = [&] {
    if (!file.is_open()) return;
    check_system_call(fdatasync(std::exchange(file, {}).get()), "fdatasync");
    publish_file(path, {start_ms, batches});
  };
  // Null if the last list is damaged. A lookup then takes every subscriber for unlogged.
  std::shared_ptr<const UnloggedRanges> unlogged_ranges;
  for (const auto& [offset, header] : reader.list_blocks()) {
    ConnectionBlock block{.context = header.get_context()};
    std::vector<std::uint8_t> bytes(header.get_block_bytes());
    const bool is_intact =
        reader.read_block(offset, header, block) && reader.read_bytes(offset, bytes.data(), bytes.size());
    if (block.context.lists_unlogged_ranges)
      unlogged_ranges =
          is_intact ? std::make_shared<const UnloggedRanges>(block.extract_unlogged_ranges()) : nullptr;
    if (!is_intact || (missing_batches & BatchSet(header.batches)).is_empty()) {
      finish_file();
      continue;
    }
    if (!file.is_open()) {
      file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0640);
      batches = header.batches;
      // A file cannot begin with a block that depends on an earlier one's list.
      if (unlogged_ranges && block.context.has_unlogged_subscribers && !block.context.lists_unlogged_ranges) {
        block.unlogged_ranges = unlogged_ranges;
        block.append_unlogged_ranges();
        bytes.clear();
        block.encode(bytes);
      }
    }
    write_all(file, bytes, path);
    batches.last = header.batches.last;
    chunk_bytes += bytes.size();
    if (chunk_bytes < kRecordChunkBytes) continue;
    if (stop_source_.stop_requested()) throw std::runtime_error("the node is stopping");
    finish_record_chunk(file, get_monotonic_ns());
    chunk_bytes = 0;
  }
  finish_file();
}

void ConnectionBackfill::publish_file(const std::filesystem::path& path, const ConnectionFileName& name) {
  const std::filesystem::path& directory = store_.get_directory();
  const std::uint64_t size_bytes = std::filesystem::file_size(path);
  std::filesystem::rename(path, directory / name.format());
  check_system_call(fsync(open_file(directory, O_RDONLY | O_DIRECTORY).get()), "fsync");
  store_.report_added_file(size_bytes);
  copied_batches_.add_range(name.batches);
}

}  // namespace ftnat::audit
