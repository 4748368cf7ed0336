// Measures the path to one router, on a segment or a routed link. No clock, and no socket of its own.
//
// A router may filter or limit any kind of probe. So each kind runs only while those before it do not pass
// at their full rate:
//
//   Kind        Goes to                                                      Covers
//   Forwarded   The sender's own address, as with BFD's echo (RFC 5881)      Both directions
//   Echoed      The router's address, as an ICMP echo request                Both directions
//   ARP         The router's address. Only on a routed link                  No large frame toward the node
//
// Of the first two, the one with less loss counts. ARP adds the losses that their rate is too low to find,
// and replaces them if the router answers neither.
#pragma once

#include "attach/segment/ip_probe.h"
#include "base/hash.h"
#include "port/path_judge.h"
#include "port/path_meter.h"

namespace ftnat::attach {

struct RouterAddresses {
  Ipv4Address address;
  port::MacAddress mac{};
};

// Lets packaging/routed/fence.nft move a node's traffic at once, while the router rewrites a large pool's
// routes.
struct alignas(8) ProbeTag {
  std::uint32_t member_id = 0;  // Names the group and the node, in that file's format. 0: none.
  bool attracts_traffic = false;
};

class RouterPath {
 public:
  // is_routed: BFD shows that the link passes IPv4, and no claim needs the router's limit on ARP.
  RouterPath(RandomSource random, bool is_routed);

  // See ProbePacer.
  void set_stream_count(std::size_t stream_count) { stream_count_ = stream_count; }
  void set_tag(const ProbeTag& tag) { tag_ = tag; }
  void request_test();
  [[nodiscard]] bool has_undecided_loss() const;

  void send_due_probes(PaddedFrameSender& sender, const RouterAddresses& router, Ipv4Address own_address,
                       std::uint16_t mtu, MonotonicNs now_ns);
  // Ignores the probes of other paths: each meter has its own random range of sequence numbers.
  void handle_answer(const PathProbe& probe, std::uint32_t socket_drop_count, MonotonicNs now_ns);
  void handle_arp_reply(std::uint32_t socket_drop_count, MonotonicNs now_ns);

  [[nodiscard]] PathMeasurement measure_path() const;
  // Whether the kind of IPv4 probe that counts has lost the tails of its trains, and then whole rounds.
  [[nodiscard]] bool is_rate_limited() const {
    const port::PathMeter& meter = select_ip_meter();
    return meter.get_pacer().is_backing_off() && meter.may_be_rate_limited();
  }
  [[nodiscard]] bool passes_forwarded_probes() const {
    return port::find_impairment(forwarded_.measure_path()) == port::Impairment::kNone;
  }
  // Whether the router is known to answer IPv4 probes, so that their silence is a fault of the path.
  [[nodiscard]] bool has_ip_answer() const { return has_ip_answer_; }

 private:
  // A meter that runs while it is needed, and for some seconds more.
  struct Fallback {
    std::optional<port::PathMeter> meter;
    MonotonicNs end_ns = 0;
  };

  void update_fallbacks(MonotonicNs now_ns);
  void update_tag_suspension();
  [[nodiscard]] const port::PathMeter& select_ip_meter() const;

  RandomSource random_;
  bool is_routed_;
  std::size_t stream_count_ = 1;
  ProbeTag tag_;
  MonotonicNs next_tag_ns_ = 0;
  bool are_tags_suspended_ = false;
  port::PathMeter forwarded_;
  Fallback echoed_;
  Fallback arp_;
  MonotonicNs next_update_ns_ = 0;
  MonotonicNs intact_ip_ns_ = 0;  // When the IPv4 probes last had no fault.
  bool is_loss_unconfirmed_ = false;
  bool has_ip_answer_ = false;
  MonotonicNs ip_silence_end_ns_ = 0;  // On a routed link, a longer silence is the router's new filter.
};

}  // namespace ftnat::attach
