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
// Whether `table`, the text of /proc/net/unix, has the VTY socket of FRR's bgpd.
bool has_bgpd_socket(const std::string& table);

class ZebraMonitor {
 public:
  // Call it about every 50 ms.
  void record_backlog(std::uint64_t backlog_bytes, MonotonicNs now_ns);

  // Whether the last backlog was empty, or smaller than the one before it.
  [[nodiscard]] bool has_progress() const { return has_progress_; }
  [[nodiscard]] MonotonicNs get_stall_ns() const { return silence_.get_silence_ns(); }

 private:
  std::uint64_t backlog_bytes_ = 0;
  bool has_progress_ = false;
  port::SilenceTimer silence_;
};

}  // namespace ftnat::attach
