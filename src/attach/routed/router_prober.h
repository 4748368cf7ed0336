// Runs a PathMonitor toward each router of one side, with ICMP echo requests (RFC 792). BFD sends only small
// packets, and detects only silence. A router that answers no request is not judged.
//
// A router may limit the rate of its echo replies. So the loss of small requests counts only if ARP probes
// are lost too, or a loss test fails. Otherwise the requests slow down until the router answers all of them.
// They also do if it keeps losing a part of the full-size ones alone. An EchoLossCheck finds a router that
// drops them at random.
#pragma once

#include "attach/routed/echo_loss_check.h"
#include "attach/routed/echo_monitor.h"
#include "attach/routed/kernel_routes.h"
#include "attach/segment/arp_path_prober.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

// As a task it sends the requests and reads the replies. Any thread may call the other methods.
class RouterProber final : public Task {
 public:
  // `routes` outlives the prober.
  RouterProber(const port::Interface& interface, KernelRoutes& routes);

  MonotonicNs step(MonotonicNs now_ns) override;

  void set_mtu(std::uint16_t mtu) { mtu_.set(mtu); }
  // Of the worst path.
  [[nodiscard]] port::Impairment get_impairment() const { return impairment_.get(); }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_.get(); }

 private:
  struct RouterPath {
    EchoMonitor echoes;
    EchoLossCheck loss_check;
    MonotonicNs expiry_ns = 0;
    ArpPathProber arp_prober;
    std::uint64_t arp_reply_count = 0;
  };

  void receive_replies();
  void receive_arp_replies();
  void receive_reflected_probes();
  port::Impairment probe_path(Ipv4Address router, RouterPath& path, std::size_t router_count,
                              MonotonicNs now_ns);
  // Sends ARP probes while requests fail, or have recently been interrupted. Returns whether they pass.
  bool test_for_rate_limit(Ipv4Address router, RouterPath& path, MonotonicNs now_ns);
  void send_request(Ipv4Address router, std::uint64_t sequence);
  void send_reflected_probe(Ipv4Address router, std::uint64_t sequence);

  KernelRoutes& routes_;
  const std::uint32_t nonce_ = generate_random_word();
  const FileDescriptor socket_;
  ControlSocket arp_socket_;
  ControlSocket probe_socket_;
  PaddedFrameSender frame_sender_;
  const std::vector<Ipv4Address> own_addresses_;
  std::map<Ipv4Address, RouterPath> paths_;
  Relaxed<std::uint16_t> mtu_;
  Counter progress_count_;
  Relaxed<port::Impairment> impairment_;
};

}  // namespace ftnat::attach
