// The faults of tests/real_clients/link_faults.py, for a simulated link.
#pragma once

#include <ostream>

#include "tests/paths/simulated_switch.h"

namespace ftnat::attach {

struct LinkFault {
  std::string name;
  std::string reason;  // A part of the faulty member's status.
  std::function<void(SimulatedSwitch& ethernet, SwitchPort& port)> impair_link;

  // The link then passes the probes while it has no traffic.
  [[nodiscard]] bool is_throttle() const { return name.find("throttled") != std::string::npos; }

  friend std::ostream& operator<<(std::ostream& stream, const LinkFault& fault) {
    return stream << fault.name;
  }
};

inline void repair_link(SwitchPort& port) { port.rx = port.tx = {}; }

inline std::vector<LinkFault> list_link_faults() {
  std::vector<LinkFault> faults = {{"mtu", "MTU", [](SimulatedSwitch&, SwitchPort& port) {
                                      port.rx.filters = port.tx.filters = {is_large_frame};
                                    }}};
  for (const auto& [suffix, direction] :
       {std::pair("_rx", &SwitchPort::rx), std::pair("_tx", &SwitchPort::tx)}) {
    const auto add_fault = [&, suffix = suffix, direction = direction](
                               const std::string& name, const char* reason, auto impair_direction) {
      faults.push_back({name + suffix, reason, [=](SimulatedSwitch& ethernet, SwitchPort& port) {
                          impair_direction(ethernet, port.*direction);
                        }});
    };
    const auto add_loss = [&](const char* name, const char* reason, double loss_ratio,
                              const FrameFilter& matches) {
      add_fault(name, reason, [=](SimulatedSwitch& ethernet, LinkDirection& link) {
        link.filters = {ethernet.create_random_loss(loss_ratio, matches)};
      });
    };
    add_loss("lossy", "loses packets", 0.2, is_any_frame);
    add_loss("slightly_lossy", "loses packets", 0.05, is_any_frame);
    add_loss("bit_errors", "loses packets", 0.05, is_large_frame);
    add_loss("no_ip", "loses packets", 1, is_ip_frame);
    add_loss("no_large_frame", "MTU", 1, is_large_frame);
    add_fault("throttled", "delays packets",
              [](SimulatedSwitch&, LinkDirection& link) { link.bits_per_second = 3'500'000; });
    add_fault("ip_throttled", "delays packets", [](SimulatedSwitch&, LinkDirection& link) {
      link = {.bits_per_second = 2'000'000, .max_queue_ns = 6 * kSecondNs, .is_throttled = is_ip_frame};
    });
  }
  return faults;
}

}  // namespace ftnat::attach
