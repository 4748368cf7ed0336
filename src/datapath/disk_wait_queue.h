// One worker's packets whose connection waits for the disks (nat/pool/port_reservations.h). They are copied,
// untranslated, so that a slow disk ties up no buffer of the port, and are judged again afterwards.
#pragma once

#include <map>
#include <vector>

#include "base/hash.h"
#include "nat/translate/translator.h"

namespace ftnat::datapath {

class DiskWaitQueue {
 public:
  static constexpr std::size_t kCapacityBytes = std::size_t{8} << 20;
  // Above the time after which the group stops waiting for a failed disk, at any disk_sync_interval_ms.
  static constexpr GroupTimeMs kTimeoutMs = 2000;

  // `sink` provides the buffers and counts the drops.
  DiskWaitQueue(nat::FrameSink& sink, const RandomSource& random) : sink_(sink), hash_(random) {}

  // Consumes `frame`. Once half of the queue is in use, the local addresses that fill it are dropped.
  void push(Frame frame, Ipv4Address local_address, BatchIndex batch, GroupTimeMs now);
  // While this is true, no new frame may be judged, or it could overtake one of its flow.
  [[nodiscard]] bool has_synced_frames(BatchIndex durable_batch) const {
    return !entries_.empty() && entries_.begin()->first <= durable_batch;
  }
  // Moves frames that waited for durable_batch or less to the front of `frames`. Returns their count.
  std::size_t pop_synced(BatchIndex durable_batch, std::span<Frame> frames);
  void drop_expired(GroupTimeMs now);
  void drop_all(packet::DropReason reason);
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  static constexpr std::size_t kBucketCount = 256;
  static constexpr std::size_t kEntryOverheadBytes = 128;

  struct Entry {
    std::vector<std::uint8_t> bytes;
    GroupTimeMs time_ms;
    std::size_t bucket;
    Side side;
  };

  void pop_front();

  nat::FrameSink& sink_;
  // By the batch that they wait for, and then by arrival.
  std::multimap<BatchIndex, Entry> entries_;
  TableHash hash_;
  std::size_t size_bytes_ = 0;
  std::array<std::size_t, kBucketCount> bucket_bytes_{};  // By the hash of the local address.
};

}  // namespace ftnat::datapath
