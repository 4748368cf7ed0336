// A node's connection to the network that it translates for: queues that carry the frames, and heartbeats
// that attract them.
//
// The "far end" is what steers and fences: the ring's network end, the tunnel's gateway, or an Ethernet
// segment. It knows only what a router could: which heartbeats arrive, and what they say.
#pragma once

#include <functional>
#include <memory>

#include "base/address_set.h"
#include "base/forwarding.h"
#include "base/ipv6_address.h"
#include "port/port_queue.h"

namespace ftnat::port {

// Only the link thread calls it, and no call blocks. A port does slow work on threads of its own.
class Steering {
 public:
  virtual ~Steering() = default;

  // Called every 0.5 to 5 ms in every role, and at once when a node's state in `heartbeat` changes.
  virtual void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) = 0;
  // Why the latest probes show that frames do not pass between this node and the far end, such as "the
  // gateway does not answer". Empty if they do. The text is a constant.
  [[nodiscard]] virtual std::string_view get_path_fault(MonotonicNs now_ns) = 0;
  [[nodiscard]] virtual PathQuality get_path_quality() { return {}; }
  // The highest primary_epoch that the far end is known to have received from any node, or 0.
  [[nodiscard]] virtual Epoch get_fence_epoch() = 0;
  // The same for durable_epoch. A power loss can erase a later epoch from every disk, but not this one. A far
  // end that does not record it gives the upper bound.
  [[nodiscard]] virtual Epoch get_durable_fence_epoch() { return get_fence_epoch(); }
};

// nat.inside_mtu and nat.outside_mtu, indexed by Side.
using SideMtus = std::array<std::uint16_t, 2>;
constexpr SideMtus kUnlimitedMtus = {UINT16_MAX, UINT16_MAX};

// The pointers are shared because one object may implement both parts. A decorator replaces one part.
struct TrafficPort {
  std::shared_ptr<QueueSet> queues;
  std::shared_ptr<Steering> steering;
  // The owner calls it about every 100 ms, on one thread that may block. Throws std::runtime_error if the
  // process must restart, because an interface has changed.
  std::function<void()> refresh_port = [] {};
  // Any thread calls these three. The MTUs of the port's interfaces, or the least of its gateways'.
  // Zeroes until each gateway has answered once.
  std::function<SideMtus()> get_max_mtus = [] { return kUnlimitedMtus; };
  // Whether fewer than two gateways could forward although there are several, or the only one cannot.
  std::function<bool()> lacks_gateway = [] { return false; };
  std::function<bool()> is_network_unreachable = [] { return false; };  // See PathQuality.
  // The pool thread (pool_thread.h) calls it in each iteration. Empty if the port needs no such thread.
  std::function<void()> poll_pool;
  // That thread calls it with the external addresses that are in use.
  std::function<void(const AddressSet& pool)> set_pool = [](const AddressSet&) {};
  // Likewise, with the subscribers.
  std::function<void(const AddressSet& addresses)> set_inside_addresses = [](const AddressSet&) {};
  // Likewise, with the keys of [nat64]. inside_prefixes is empty while NAT64 is off.
  std::function<void(const Ipv6Prefix& prefix, const std::vector<Ipv6Prefix>& inside_prefixes)> set_nat64 =
      [](const Ipv6Prefix&, const std::vector<Ipv6Prefix>&) {};
  // The same thread, or a gateway's first, calls it with the policy's MTUs: the size of the largest probes.
  std::function<void(SideMtus mtus)> set_mtus = [](SideMtus) {};
  // The pool thread calls it for each new policy. A routed node announces nothing before the first call.
  std::function<void(const std::vector<Ipv4Prefix>& prefixes)> set_announced_prefixes =
      [](const std::vector<Ipv4Prefix>&) {};
  // Any thread calls it with the prefixes of a reload that is about to be applied. Empty unless it is routed.
  std::function<void(const std::vector<Ipv4Prefix>& prefixes)> set_early_prefixes;
  // Any thread. For how many announced prefixes the present routers close their fence in time, if limited.
  std::function<std::optional<std::size_t>()> get_max_prefix_count = [] { return std::nullopt; };
};

}  // namespace ftnat::port
