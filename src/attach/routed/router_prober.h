// Measures one side's link by a RouterPath to each router that may carry its traffic. BFD sends only small
// packets, and detects only silence.
#pragma once

#include <map>

#include "attach/routed/nat64_prober.h"
#include "attach/segment/control_socket.h"
#include "attach/segment/router_path.h"
#include "base/task.h"
#include "base/threads.h"

namespace ftnat::attach {

// As a task it sends the probes and reads the answers. Any thread may call the other methods.
class RouterProber final : public Task {
 public:
  // The routers that have a route to or from this node, and whose MAC addresses are known.
  using RouterLister = std::function<std::vector<RouterAddresses>()>;

  RouterProber(const port::Interface& interface, RouterLister list_routers,
               const ControlLinkOpener& open_link = open_control_socket,
               RandomSource random = generate_random_word);

  MonotonicNs step(MonotonicNs now_ns) override;

  void set_mtu(std::uint16_t mtu) { mtu_.set(mtu); }
  void set_tag(const ProbeTag& tag) { tag_.set(tag); }
  // Before the first step. get_paths() is empty while the node announces no NAT64 prefix.
  void enable_nat64_probes(std::function<Nat64Paths()> get_paths) { get_nat64_paths_ = std::move(get_paths); }
  // See Nat64Prober::is_fenced.
  [[nodiscard]] bool is_nat64_fenced() const { return is_nat64_fenced_.get(); }
  // The traffic uses every router, so this is the worst of their paths and of the sum.
  [[nodiscard]] PathMeasurement get_measurement() const { return measurement_.get(); }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_.get(); }

 private:
  struct Router {
    RouterPath path;
    RouterAddresses addresses;
    MonotonicNs route_ns = 0;        // When it last had a route.
    MonotonicNs silence_end_ns = 0;  // Until then, its silence is left to BFD.
  };

  void receive_answers(MonotonicNs now_ns);
  void update_routers(MonotonicNs now_ns);
  PathMeasurement measure_link(MonotonicNs now_ns);
  void probe_nat64_paths(MonotonicNs now_ns);

  const RouterLister list_routers_;
  const RandomSource random_;
  const std::vector<Ipv4Address> own_addresses_;
  const std::unique_ptr<ControlLink> link_;
  const std::unique_ptr<ControlLink> arp_link_;  // Only receives, also the NAT64 probes.
  PaddedFrameSender sender_;
  std::map<Ipv4Address, Router> routers_;
  std::function<Nat64Paths()> get_nat64_paths_;
  Nat64Prober nat64_prober_{random_};
  Relaxed<bool> is_nat64_fenced_;
  MonotonicNs next_update_ns_ = 0;
  Relaxed<std::uint16_t> mtu_;
  Relaxed<ProbeTag> tag_;
  Relaxed<PathMeasurement> measurement_;
  Counter progress_count_;
};

}  // namespace ftnat::attach
