// Keeps bgpd from announcing routes that this node cannot withdraw, while FRR's zebra is stalled. One
// that has ended counts as stalled while bgpd runs, and so does its successor until that bgpd has ended.
//
// bgpd would announce them again in each new session, also after this process has ended. So policy rules of
// the kernel, which outlive the process, block BGP on the traffic interfaces. This process or the next one
// removes them once zebra reads its events.
#pragma once

#include "attach/routed/zebra_monitor.h"
#include "base/background_loop.h"
#include "base/threads.h"
#include "port/xdp/interface.h"
#include "port/xdp/netlink.h"

namespace ftnat::attach {

class ZebraGuard {
 public:
  explicit ZebraGuard(const std::array<port::Interface, 2>& interfaces);
  // The routes end with the process, so a shorter stall suffices for the rules. So does an unsent drain.
  ~ZebraGuard();

  // One thread calls it about every 50 ms. It can block.
  void check_zebra(bool is_withdrawn, MonotonicNs now_ns);

  // Any thread may call these four.
  void set_node_need(NodeNeed need) { node_need_.set(need); }
  void record_unsent_drain() { has_unsent_drain_.set(true); }
  [[nodiscard]] bool is_stalled() const { return is_stalled_.get(); }
  [[nodiscard]] bool is_blocking_bgp() const { return is_blocking_bgp_.get(); }

 private:
  // Causes two route events, so that an idle zebra has something to read.
  void send_probe();
  void set_bgp_blocked(bool is_blocked);
  void change_rule(Ipv4Address source, bool is_source_port, bool is_added);

  std::vector<Ipv4Address> addresses_;
  const port::NetlinkPointer<nl_sock> socket_ = port::open_netlink_socket();
  ZebraMonitor monitor_;
  OrphanedBgpdDetector orphan_detector_;
  RetriedStep check_step_{"checking FRR's zebra"};
  std::optional<bool> has_rules_;  // Empty at first, since an earlier process may have left them.
  MonotonicNs next_check_ns_ = 0;
  MonotonicNs next_probe_ns_ = 0;
  bool has_seen_zebra_;  // Or the rules of an earlier process, which had seen one.
  Relaxed<bool> has_unsent_drain_;
  Relaxed<NodeNeed> node_need_;
  Relaxed<bool> is_stalled_;
  Relaxed<bool> is_blocking_bgp_;
};

}  // namespace ftnat::attach
