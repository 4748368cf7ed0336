// Drops one worker's frames that would leave from one of the nat::ForeignAddresses.
#pragma once

#include "datapath/output_queue.h"
#include "packet/wire.h"

namespace ftnat::datapath {

class SourceFilter {
 public:
  // Ends each burst, in which `policy` was in force.
  void filter_frames(const nat::SharedForeignAddresses& shared, const nat::Policy& policy,
                     OutputQueue& output) {
    const std::uint64_t change_count = shared.get_change_count();
    if (change_count == 0) return;
    if (std::exchange(change_count_, change_count) != change_count) {
      foreign_ = shared.get_addresses();
      policy_key_ = {};
    }
    const PolicyKey key{&policy, policy.get_batch(), policy.get_data().version};
    if (std::exchange(policy_key_, key) != key) conflicts_ = foreign_->find_conflicts(policy);
    if (conflicts_.is_empty()) return;
    const auto has_foreign_source = [this](Frame frame, MonotonicNs /*arrival_ns*/) {
      const Ipv4Address source{
          packet::load_be32(frame.data + packet::kEthernetHeaderBytes + packet::kIpSourceOffset)};
      return frame.side == Side::kOutside && conflicts_.overlaps(AddressSet({{source, 32}}));
    };
    output.expire_frames_if(has_foreign_source, packet::DropReason::kAddressDraining);
  }

 private:
  // A new policy may have the memory address of an earlier one.
  using PolicyKey = std::tuple<const nat::Policy*, BatchIndex, nat::SettingsVersion>;

  std::uint64_t change_count_ = 0;
  std::shared_ptr<const nat::ForeignAddresses> foreign_;
  PolicyKey policy_key_;
  AddressSet conflicts_;  // Of foreign_ with the policy of policy_key_.
};

}  // namespace ftnat::datapath
