// Copies the connection records that a node lacks from its peers, once after each start and after each
// replacement of a fleet's member, so that the records outlast the replacement of every machine.
//
// Each channel carries one request and one reply, so the requester uses its disk only between channels. It
// lists a peer's batches, asks for the *segment* that has the newest one that it lacks, reads that in chunks,
// and stores it as a file. A segment is the consecutive blocks of one file.
#pragma once

#include <array>

#include "audit/connection_store.h"
#include "peer/blocking_channel.h"

namespace ftnat::audit {

// The first byte of a bulk channel's first message. Release 0.5.0 closes such a channel.
constexpr std::uint8_t kConnectionChannelTag = 16;

// Throws std::runtime_error if the channel fails, or `request` is invalid.
void serve_connection_records(peer::BlockingChannel& channel, ConnectionStore& store, Bytes request);

class ConnectionBackfill {
 public:
  // The function and its result throw std::runtime_error if the peer is unreachable, or after a stop request.
  using ChannelFactory =
      std::function<std::unique_ptr<peer::BlockingChannel>(NodeIndex, const std::stop_token&)>;

  // `store` outlives it.
  ConnectionBackfill(ConnectionStore& store, const std::vector<NodeIndex>& peers,
                     ChannelFactory open_channel);
  ~ConnectionBackfill();

  // Call it once the node follows the log, so that it records every later batch itself. It may be repeated.
  void start_thread();
  // The thread's step. It returns early if the peer has yet to write a batch. Throws std::runtime_error if
  // the peer or the disk fails; the next call continues.
  void copy_from_peer(NodeIndex peer);
  // Whether that peer may have records that this node lacks and has room for. Any thread may call it.
  [[nodiscard]] bool is_peer_pending(NodeIndex peer) const {
    return peers_[peer].finished_copy_count != peers_[peer].requested_copy_count;
  }
  // For a peer that has been replaced, and may have brought records along. Any thread may call it.
  void request_copy(NodeIndex peer) { ++peers_[peer].requested_copy_count; }

  struct Request;
  struct Segment;

 private:
  struct PeerProgress {
    std::atomic<std::uint64_t> requested_copy_count{0};
    std::atomic<std::uint64_t> finished_copy_count{0};
    std::uint64_t started_copy_count = 0;
    std::optional<BatchSet> remaining_batches;  // Of its first list.
    RetriedStep step{"copy of connection records"};
  };

  std::vector<std::uint8_t> send_request(NodeIndex peer, const Request& request);
  // Omits its damaged blocks, and stores nothing if the peer cannot read it.
  void copy_segment(NodeIndex peer, const Segment& segment);
  // Each run of consecutive intact blocks with some of missing_batches becomes a file.
  void store_intact_blocks(const ConnectionFileReader& reader, WallTimeMs start_ms,
                           const BatchSet& missing_batches);
  // Renames the synced file at `path` to `name`.
  void publish_file(const std::filesystem::path& path, const ConnectionFileName& name);

  ConnectionStore& store_;
  const ChannelFactory open_channel_;
  std::array<PeerProgress, kGroupSize> peers_;
  BatchSet copied_batches_;  // The store lists them later, and may remove them.
  std::stop_source stop_source_;
  std::jthread thread_;
};

}  // namespace ftnat::audit
