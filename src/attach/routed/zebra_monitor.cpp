#include "attach/routed/zebra_monitor.h"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>

#include <sstream>
#include <utility>

namespace ftnat::attach {
namespace {

// The table names no process. Other routing daemons and network managers do not subscribe to multicast
// routes and rules together, and `ip monitor` subscribes to every group.
bool is_zebra_subscription(std::uint32_t group_mask) {
  constexpr std::uint32_t kRequiredMask = RTMGRP_IPV4_ROUTE | RTMGRP_IPV4_MROUTE | RTMGRP_IPV4_RULE;
  constexpr std::uint32_t kExcludedMask = 1U << (RTNLGRP_IPV4_NETCONF - 1);
  return (group_mask & (kRequiredMask | kExcludedMask)) == kRequiredMask;
}

}  // namespace

std::optional<std::uint64_t> find_zebra_backlog_bytes(const std::string& table) {
  std::optional<std::uint64_t> backlog_bytes;
  std::istringstream lines(table);
  for (std::string line; std::getline(lines, line);) {
    std::string address;
    int protocol = 0;
    std::string port_id;
    std::uint32_t group_mask = 0;
    std::uint64_t unread_bytes = 0;
    std::istringstream fields(line);
    fields >> address >> protocol >> port_id >> std::hex >> group_mask >> std::dec >> unread_bytes;
    if (fields && protocol == NETLINK_ROUTE && is_zebra_subscription(group_mask))
      backlog_bytes = backlog_bytes.value_or(0) + unread_bytes;
  }
  return backlog_bytes;
}

std::optional<std::uint64_t> find_daemon_inode(const std::string& table, const std::string& daemon) {
  const std::string suffix = "/" + daemon + ".vty";
  constexpr std::uint32_t kListeningFlag = 0x10000;  // An accepted connection has the same path.
  std::istringstream lines(table);
  for (std::string line; std::getline(lines, line);) {
    if (!line.ends_with(suffix)) continue;
    std::string ignored;
    std::uint32_t flags = 0;
    std::uint64_t inode = 0;
    std::istringstream fields(line);
    fields >> ignored >> ignored >> ignored >> std::hex >> flags >> ignored >> ignored >> std::dec >> inode;
    if (fields && (flags & kListeningFlag) != 0) return inode;
  }
  return std::nullopt;
}

void OrphanedBgpdDetector::record_daemons(bool has_zebra, std::optional<std::uint64_t> bgpd_inode) {
  if (std::exchange(had_zebra_, has_zebra) && !has_zebra) orphan_inode_ = bgpd_inode;
  if (bgpd_inode != orphan_inode_) orphan_inode_.reset();
}

void ZebraMonitor::record_backlog(std::uint64_t backlog_bytes, MonotonicNs now_ns) {
  constexpr MonotonicNs kMaxStepNs = 100 * kMillisecondNs;
  const std::uint64_t previous_bytes = std::exchange(backlog_bytes_, backlog_bytes);
  has_progress_ = backlog_bytes == 0 || backlog_bytes < previous_bytes;
  if (has_progress_ || previous_bytes == 0) silence_.restart(now_ns);
  silence_.advance_to(now_ns, kMaxStepNs);
}

}  // namespace ftnat::attach
