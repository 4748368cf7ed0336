// The packet path for one burst.
//
// A packet needs three cache lines that each depend on the one before: its header, its index bucket and its
// connection. The whole burst passes through one stage after another, with the prefetches for a stage in a
// tight loop before it (base/prefetch_list.h). A packet that only reads its connection is rewritten at the
// last stage, with no lock and no shared write. Any other is deferred to the Translator at the end of the
// burst.
#pragma once

#include <bitset>

#include "datapath/output_queue.h"
#include "nat/translate/executor.h"
#include "nat/translate/prefetch.h"

namespace ftnat::datapath {

constexpr std::size_t kMaxBurstSize = 256;

class BurstProcessor {
 public:
  // `seed` is that of the Translator.
  BurstProcessor(nat::Executor& executor, nat::FragmentCache& fragments, OutputQueue& output,
                 std::uint64_t seed);

  // Passes each of at most kMaxBurstSize frames to the output queue.
  void process_burst(std::span<const Frame> frames, GroupTimeMs now, bool may_create);

 private:
  struct Item {
    packet::Packet packet;
    std::uint64_t hash;
    const void* bucket;
    std::uint32_t slot;
    packet::DropReason parse_error;
  };

  // Returns false if the packet needs the Translator.
  bool forward_item(Frame frame, const Item& item, GroupTimeMs now);
  void defer_item(std::uint32_t index, Frame frame);
  void translate_deferred_items(std::span<const Frame> frames, GroupTimeMs now, bool may_create);

  nat::Executor& executor_;
  nat::NatState& state_;
  OutputQueue& output_;
  nat::Translator translator_;
  // From the policy, for the current burst.
  nat::TimeoutTable timeouts_{};
  std::array<std::uint16_t, 2> egress_mtus_{};  // By the side that a packet arrived on.
  BatchIndex policy_batch_ = 0;

  // The hashes of the deferred packets, so that later packets of their flows are deferred too and stay in
  // order.
  std::bitset<2048> deferred_flows_;
  std::vector<std::uint32_t> deferred_indexes_;
  nat::TransactionPrefetcher prefetcher_{state_, executor_.get_writer()};
  std::array<Item, kMaxBurstSize> items_{};
};

}  // namespace ftnat::datapath
