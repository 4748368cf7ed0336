// A PathMonitor toward one router, with unicast ARP probes (RFC 5227). It runs only while other probes fail,
// to show whether the path to that router is the cause.
//
// A reply is small and has no sequence number. So it shows neither a constant delay nor an MTU limit toward
// this node.
#pragma once

#include "attach/segment/padded_frame_sender.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class ArpPathProber {
 public:
  struct Router {
    Ipv4Address address;
    port::MacAddress mac;
    std::uint64_t reply_count;  // Of its ARP replies to this node.
  };

  void send_due_probe(PaddedFrameSender& sender, const Router& router, std::uint16_t mtu,
                      MonotonicNs now_ns) {
    const std::optional<std::uint64_t> sequence = monitor_.start_probe(now_ns);
    if (!sequence) return;
    // The new replies answer the latest probes.
    for (std::uint64_t age =
             std::min(router.reply_count - std::exchange(reply_count_, router.reply_count), *sequence - 1);
         age != 0; --age)
      monitor_.handle_answer(*sequence - age, 0);
    const port::EthernetHeader header = sender.create_header(router.mac);
    sender.send_frame(build_arp_frame(header, {true, header.source, {}, {}, router.address}),
                      port::PathMonitor::is_full_size(*sequence) ? mtu : 0);
  }
  void reset_monitor() { monitor_ = port::PathMonitor(); }
  [[nodiscard]] const port::PathMonitor& get_monitor() const { return monitor_; }

 private:
  port::PathMonitor monitor_;
  std::uint64_t reply_count_ = 0;
};

}  // namespace ftnat::attach
