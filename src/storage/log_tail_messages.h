// How a replica reaches the state that a recovery resumed from, the *origin*, without a snapshot.
//
// After a power loss each node has loaded its own disk, and the disks end at different batches of one log.
// The *tail* is what a replica's log lacks up to the origin. The winner of the recovery reads it from its log
// files. It adds its traffic counters, since each disk leaves out other counts.
//
// On a bulk channel, a LogTailRequest is answered with messages that each start with a LogTailMessageKind.
#pragma once

#include <array>
#include <vector>

#include "log/batch.h"

namespace ftnat::storage {

// The first byte of a LogTailRequest. Release 0.5.0 closes such a channel.
constexpr std::uint8_t kLogTailChannelTag = 9;

// What a node has loaded from its disk.
struct LoadedLog {
  std::uint64_t lineage_id = 0;  // See log::History.
  std::uint64_t slot_numbering_id = 0;
  log::BatchHeader last_header;
};

struct LogTailRequest {
  std::uint8_t tag = kLogTailChannelTag;
  std::array<std::uint8_t, 3> reserved{};
  NodeIndex sender = 0;
  std::uint64_t recovery_id = 0;
  LoadedLog loaded;
};
static_assert(sizeof(LogTailRequest) == 88);

enum class LogTailMessageKind : std::uint64_t {
  kProgress = 1,  // The server is still reading its files.
  kRefusal = 2,   // The reason follows. It is the last message.
  kBatches = 3,   // The next batches of the tail follow, as a disk stores them.
  kCounters = 4,  // The next counters follow, each as a packet count and a byte count in LEB128.
  kEnd = 5,
};

using LogTailMessage = std::vector<std::uint8_t>;

// Two disks store other records of one batch, so its size and its checksum differ. A position alone does not
// identify a batch, since a group that starts from rolled-back disks repeats its epochs. The branch ID and
// the two times do not repeat with it.
inline bool is_same_batch(const log::BatchHeader& first, const log::BatchHeader& second) {
  return first.position == second.position && first.flags == second.flags && first.kind == second.kind &&
         first.group_time_ms == second.group_time_ms && first.wall_time_ms == second.wall_time_ms;
}

}  // namespace ftnat::storage
