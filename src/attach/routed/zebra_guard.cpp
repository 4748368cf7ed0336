#include "attach/routed/zebra_guard.h"

#include <netlink/route/route.h>
#include <netlink/route/rule.h>

#include "attach/routed/bgp_connections.h"
#include "base/files.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kZebraExitTimeoutNs = 100 * kMillisecondNs;
constexpr MonotonicNs kZebraProbeIntervalNs = 250 * kMillisecondNs;
constexpr MonotonicNs kZebraSearchIntervalNs = kSecondNs;
constexpr std::uint32_t kBlockingRulePriority = 1;  // Before the rule of the VRFs.

bool has_blocking_rule(nl_sock* socket) {
  nl_cache* cache = nullptr;
  // A kernel without policy routing has no rules.
  if (rtnl_rule_alloc_cache(socket, AF_INET, &cache) < 0) return false;
  bool has_rule = false;
  port::consume_cache<rtnl_rule>(cache, [&](rtnl_rule* rule) {
    std::uint16_t first_port = 0;
    std::uint16_t last_port = 0;
    has_rule |= rtnl_rule_get_prio(rule) == kBlockingRulePriority &&
                rtnl_rule_get_action(rule) == FR_ACT_UNREACHABLE &&
                rtnl_rule_get_dport(rule, &first_port, &last_port) == 0 && first_port == kBgpPort;
  });
  return has_rule;
}

}  // namespace

ZebraGuard::ZebraGuard(const std::array<port::Interface, 2>& interfaces)
    : has_seen_zebra_(has_blocking_rule(socket_.get())) {
  is_blocking_bgp_.set(has_seen_zebra_);
  for (const port::Interface& interface : interfaces)
    addresses_.insert(addresses_.end(), interface.addresses.begin(), interface.addresses.end());
}

ZebraGuard::~ZebraGuard() {
  if (monitor_.get_stall_ns() >= kZebraExitTimeoutNs || (has_seen_zebra_ && has_unsent_drain_.get()))
    check_step_.run([this] { set_bgp_blocked(true); });
}

void ZebraGuard::check_zebra(bool is_withdrawn, MonotonicNs now_ns) {
  if (!is_withdrawn) has_unsent_drain_.set(false);
  if (now_ns < next_check_ns_) return;
  check_step_.run([&] {
    constexpr std::size_t kMaxTableBytes = 16 << 20;
    next_check_ns_ = now_ns + kZebraSearchIntervalNs;
    std::optional<std::uint64_t> backlog_bytes =
        find_zebra_backlog_bytes(read_input_file("/proc/thread-self/net/netlink", kMaxTableBytes));
    const bool has_zebra = backlog_bytes.has_value();
    std::optional<std::uint64_t> bgpd_inode;
    if (orphan_detector_.needs_bgpd_inode(has_zebra)) {
      const std::string table = read_input_file("/proc/thread-self/net/unix", kMaxTableBytes);
      // A zebra whose netlink socket was never recognized has not ended while its VTY socket listens.
      if (has_seen_zebra_ || !find_daemon_inode(table, "zebra"))
        bgpd_inode = find_daemon_inode(table, "bgpd");
    }
    orphan_detector_.record_daemons(has_zebra, bgpd_inode);
    // A bgpd that has outlived its zebra gets no events either.
    if (orphan_detector_.is_orphaned() || (!has_zebra && bgpd_inode)) backlog_bytes = UINT64_MAX;
    if (backlog_bytes) next_check_ns_ = now_ns;
    has_seen_zebra_ |= has_zebra;
    monitor_.record_backlog(backlog_bytes.value_or(0), now_ns);
    is_stalled_.set(monitor_.is_stalled());
    set_bgp_blocked(monitor_.should_block_bgp(is_blocking_bgp(), is_withdrawn, node_need_.get()));
    if (backlog_bytes != 0U || now_ns < next_probe_ns_) return;
    next_probe_ns_ = now_ns + kZebraProbeIntervalNs;
    send_probe();
  });
}

// A throw route in the last table changes no lookup, and zebra ignores its type.
void ZebraGuard::send_probe() {
  const port::NetlinkPointer<rtnl_route> route(rtnl_route_alloc());
  rtnl_route_set_table(route.get(), RT_TABLE_DEFAULT);
  rtnl_route_set_type(route.get(), RTN_THROW);
  rtnl_route_set_scope(route.get(), RT_SCOPE_UNIVERSE);
  rtnl_route_set_dst(route.get(), port::build_netlink_address(Ipv4Prefix{{}, 32}).get());
  if (const int result = rtnl_route_add(socket_.get(), route.get(), 0); result != -NLE_EXIST)
    port::check_netlink_call(result, "adding a throw route");
  if (const int result = rtnl_route_delete(socket_.get(), route.get(), 0); result != -NLE_OBJ_NOTFOUND)
    port::check_netlink_call(result, "removing a throw route");
}

void ZebraGuard::set_bgp_blocked(bool is_blocked) {
  if (has_rules_ == is_blocked) return;
  has_rules_.reset();  // If a change fails, only some exist.
  is_blocking_bgp_.set(is_blocked);
  // The rules also stop bgpd's NOTIFICATION, and bfdd keeps sending. A router that misses the BFD session's
  // brief Down state would keep the routes until BGP's hold time.
  if (is_blocked) reset_bgp_connections(addresses_);
  for (const Ipv4Address address : addresses_) {
    for (const bool is_source_port : {false, true}) change_rule(address, is_source_port, is_blocked);
  }
  has_rules_ = is_blocked;
  if (is_blocked) {
    log_warning(
        "FRR does not withdraw this node's routes, so BGP is blocked until ftnat removes the rules of `ip "
        "rule show priority {}`",
        kBlockingRulePriority);
  }
}

void ZebraGuard::change_rule(Ipv4Address source, bool is_source_port, bool is_added) {
  const port::NetlinkPointer<rtnl_rule> rule(rtnl_rule_alloc());
  rtnl_rule_set_family(rule.get(), AF_INET);
  rtnl_rule_set_prio(rule.get(), kBlockingRulePriority);
  rtnl_rule_set_action(rule.get(), FR_ACT_UNREACHABLE);
  rtnl_rule_set_src(rule.get(), port::build_netlink_address({source, 32}).get());
  rtnl_rule_set_ipproto(rule.get(), IPPROTO_TCP);
  (is_source_port ? rtnl_rule_set_sport : rtnl_rule_set_dport)(rule.get(), kBgpPort);
  const int result = is_added ? rtnl_rule_add(socket_.get(), rule.get(), NLM_F_EXCL)
                              : rtnl_rule_delete(socket_.get(), rule.get(), 0);
  if (result != (is_added ? -NLE_EXIST : -NLE_OBJ_NOTFOUND))
    port::check_netlink_call(result, "changing a policy rule for BGP from " + to_string(source));
}

}  // namespace ftnat::attach
