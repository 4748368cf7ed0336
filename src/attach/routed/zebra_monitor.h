// Finds a stalled zebra, the FRR daemon that passes the kernel's routes to bgpd. bgpd and bfdd keep their
// sessions without it, so only zebra's netlink socket shows the stall: its events stay unread. No I/O and no
// clock.
#pragma once

#include <optional>
#include <string>

#include "port/silence_timer.h"

namespace ftnat::attach {

// The unread bytes of zebra's socket in `table`, the text of /proc/net/netlink. Empty if it has no such
// socket.
std::optional<std::uint64_t> find_zebra_backlog_bytes(const std::string& table);
// The inode of the listening VTY socket of FRR's `daemon` in `table`, the text of /proc/net/unix. It
// identifies that process.
std::optional<std::uint64_t> find_daemon_inode(const std::string& table, const std::string& daemon);

// A bgpd that has outlived its zebra keeps the routes that it had then. It connects to a new zebra up to 10 s
// after that one's start, which cannot report the routes that were removed before it.
class OrphanedBgpdDetector {
 public:
  // Whether record_daemons() reads bgpd_inode.
  [[nodiscard]] bool needs_bgpd_inode(bool has_zebra) const { return !has_zebra || is_orphaned(); }
  void record_daemons(bool has_zebra, std::optional<std::uint64_t> bgpd_inode);
  [[nodiscard]] bool is_orphaned() const { return orphan_inode_.has_value(); }

 private:
  bool had_zebra_ = false;
  std::optional<std::uint64_t> orphan_inode_;
};

// What the group loses without this node's routes.
enum class NodeNeed : std::uint8_t {
  kUseful,       // No peer is known to be better.
  kReplaceable,  // A peer that is not impaired could forward.
  kNeeded,       // No peer could forward, so even stale routes take no traffic from one.
};

class ZebraMonitor {
 public:
  // Call it about every 50 ms.
  void record_backlog(std::uint64_t backlog_bytes, MonotonicNs now_ns);

  // Whether the last backlog was empty, or smaller than the one before it.
  [[nodiscard]] bool has_progress() const { return has_progress_; }
  [[nodiscard]] MonotonicNs get_stall_ns() const { return silence_.get_silence_ns(); }
  [[nodiscard]] bool is_stalled() const { return get_stall_ns() >= 500 * kMillisecondNs; }
  // A node with a stalled zebra cannot take its routes back, not even by ending. So it keeps its sessions
  // only while it forwards, and no peer could do so instead.
  [[nodiscard]] bool should_block_bgp(bool is_blocked, bool is_withdrawn, NodeNeed need) const {
    if (has_progress_ || need == NodeNeed::kNeeded) return false;
    return is_blocked || (is_stalled() && (is_withdrawn || need == NodeNeed::kReplaceable));
  }

 private:
  std::uint64_t backlog_bytes_ = 0;
  bool has_progress_ = false;
  port::SilenceTimer silence_;
};

}  // namespace ftnat::attach
