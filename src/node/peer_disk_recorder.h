// The task that keeps state/peer-disks.json: for each peer's name, a batch that its disk has had. A machine
// that was replaced while it was off has an original directory, and after a reboot nothing else shows that
// its successor went further.
//
// The file needs only a batch after the end of each earlier machine's disk. So it is written when a peer's
// incarnation first reports a synced batch, and then ever more rarely. The RunRecord gets every position at
// once, so a node whose disk fails forgets them only at a reboot.
#pragma once

#include <mutex>

#include "base/task.h"
#include "config/config.h"
#include "group/run_record.h"
#include "recovery/file_system.h"

namespace ftnat::node {

constexpr const char* kPeerDisksName = "peer-disks.json";

class PeerDiskRecorder final : public Task {
 public:
  using Positions = std::array<group::SyncedPosition, kGroupSize>;

  // The arguments outlive it. run_record may be null.
  PeerDiskRecorder(recovery::FileSystem& files, const config::Config& config, group::RunRecord* run_record)
      : files_(files), config_(config), run_record_(run_record) {}

  // Before the first step. A missing or corrupt file, and a name that it lacks, give no evidence.
  Positions load_positions();
  // For one other thread, which it never blocks. The caller repeats it with each heartbeat.
  void record_position(NodeIndex peer, std::uint64_t nonce, const group::SyncedPosition& position);

  MonotonicNs step(MonotonicNs now_ns) override;

 private:
  struct Report {
    std::uint64_t nonce = 0;
    group::SyncedPosition position;
  };
  using Reports = std::array<Report, kGroupSize>;

  Positions read_saved_positions();
  void save_reports(const Reports& reports);

  recovery::FileSystem& files_;
  const config::Config& config_;
  group::RunRecord* const run_record_;
  std::mutex mutex_;
  Reports reports_{};  // Under mutex_.
  Reports saved_reports_{};
  MonotonicNs save_interval_ns_ = 0;
  std::optional<MonotonicNs> next_save_ns_;
};

}  // namespace ftnat::node
