// A small seeded history, for tests of what reads snapshots and logs.
#pragma once

#include "nat/translate/standalone.h"
#include "tests/recovery/concurrent_nat.h"

namespace ftnat {

class SampleHistory {
 public:
  static nat::NatLayout get_layout() { return {.max_connections = 200}; }

  // Runs some packets and expiries, and returns their batch.
  log::BatchView run_batch() {
    for (int step = 0; step < 20; ++step) {
      nat.advance_time(now_ += 20);
      const packet::FlowKey key{{0x64400000 + random_() % 16U},
                                {0xC6130000 + random_() % 4U},
                                static_cast<std::uint16_t>(random_() % 4),
                                80,
                                packet::Protocol::kUdp};
      const nat::Decision decision = nat.get_executor().process({key}, now_, true);
      nat.get_executor().count_traffic(decision.subscriber, Side::kInside, 100);
    }
    nat.seal_batch();
    return nat.get_log().get_batch(nat.get_log().get_last_batch());
  }

  std::vector<std::uint8_t> take_snapshot(BatchIndex base) {
    recovery::SnapshotScanner scanner(nat.get_state(), 0,
                                      {.position = nat.get_log().get_position(), .base_batch = base});
    return scan_snapshot(scanner);
  }

  nat::StandaloneNat nat{get_layout(),
                         {.inside_prefixes = {{Ipv4Address{0x64400000}, 28}},
                          .external_prefixes = {{Ipv4Address{0xC6120000}, 31}},
                          .port_block_size = 4032,
                          .filtering = nat::Filtering::kAddressDependent,
                          .timeouts = {.udp_ms = 500, .port_block_quarantine_ms = 100}},
                         1};

 private:
  std::linear_congruential_engine<std::uint32_t, 48271, 0, 2147483647> random_;
  GroupTimeMs now_ = 0;
};

}  // namespace ftnat
