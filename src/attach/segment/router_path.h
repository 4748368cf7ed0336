// Measures the path to one router, on a segment or a routed link. No clock, and no socket of its own.
//
// The probes go to the sender's own address, so that the router forwards them like traffic, as with BFD's
// echo function (RFC 5881). Since a router may filter those, 100 more a second go to its own address, which
// it may limit instead. The measurement with less loss counts.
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

class RouterPath {
 public:
  explicit RouterPath(const RandomSource& random)
      : forwarded_(random(), port::PathMeter::kMinIntervalNs),
        echoed_(random(), port::PathMeter::kMaxIntervalNs) {}

  // Of the probes to the sender's own address, for a link whose paths share its probes.
  void set_interval(MonotonicNs interval_ns) { forwarded_.set_interval(interval_ns); }
  // Returns the time of the next probe.
  MonotonicNs send_due_probes(PaddedFrameSender& sender, const RouterAddresses& router,
                              Ipv4Address own_address, std::uint16_t mtu, MonotonicNs now_ns) {
    const auto send_probes = [&](port::PathMeter& meter, Ipv4Address destination) {
      while (const std::optional<std::uint64_t> sequence = meter.take_due_probe(now_ns)) {
        send_ip_probe(sender, router.mac, own_address, destination,
                      {.header = {kProbeVersion, kRouterProbe}, .sequence = *sequence},
                      port::PathMeter::is_full_size(*sequence) ? mtu : 0);
      }
      return meter.get_next_probe_ns();
    };
    const MonotonicNs forwarded_ns = send_probes(forwarded_, own_address);
    return std::min(forwarded_ns, send_probes(echoed_, router.address));
  }
  // Ignores the probes of other paths: each meter has its own random range of sequence numbers.
  void handle_answer(const PathProbe& probe, std::uint32_t socket_drop_count, MonotonicNs now_ns) {
    forwarded_.handle_answer(probe.sequence, socket_drop_count, now_ns);
    echoed_.handle_answer(probe.sequence, socket_drop_count, now_ns);
  }
  [[nodiscard]] PathMeasurement measure_path() const {
    return port::select_less_lossy_path(forwarded_.measure_path(), echoed_.measure_path());
  }

 private:
  port::PathMeter forwarded_;
  port::PathMeter echoed_;
};

}  // namespace ftnat::attach
