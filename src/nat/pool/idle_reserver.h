// Gives reserved ports to the subscribers that send nothing, so that their next connection does not wait for
// a disk, and returns the spare blocks that a reload has made unusable, or that a recovery quarantine kept
// from giving way. Like the Sweeper it only creates inputs.
#pragma once

#include "nat/translate/executor.h"

namespace ftnat::nat {

// Each of share_count reservers passes over its share of the addresses and of the subscribers, in turns. A
// pass starts with each new policy, at the end of each phase of a recovery quarantine, and again every
// minute, since the pool may have room again. It starts where an unfinished one is, so that frequent policies
// delay no visit. It is 16 times as fast where it finds no work, or only renews ports after a recovery.
class IdleReserver {
 public:
  IdleReserver(Executor& executor, std::size_t share_index, std::size_t share_count);

  [[nodiscard]] bool is_due(GroupTimeMs now) const { return now != paced_time_ms_ || credit_ >= 1; }
  // Does some microseconds of work.
  void run_step(GroupTimeMs now);

 private:
  // Visits each index from `first` to before `end` once, cyclically.
  struct Pass {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    std::uint32_t next = 0;
    std::uint32_t remaining_count = 0;

    void advance_index() {
      --remaining_count;
      next = next + 1 == end ? first : next + 1;
    }
  };

  // `count` is that of all shares.
  void start_pass(Pass& pass, std::uint32_t count) const;
  // These two return whether the visit takes a whole credit.
  bool visit_address(GroupTimeMs now);
  bool visit_subscriber(GroupTimeMs now);
  void prefetch_reserved_block(std::uint32_t subscriber) const;
  // Returns whether it ran a transaction.
  bool maintain_reservations(std::uint32_t subscriber, GroupTimeMs now);
  [[nodiscard]] bool may_gain_ports(std::uint32_t subscriber, GroupTimeMs now) const;
  void release_reported_spare_blocks(std::uint32_t subscriber, GroupTimeMs now);
  void release_unusable_spare_blocks(std::uint32_t subscriber, GroupTimeMs now);
  // Returns false at the end of the pass.
  bool visit_next(GroupTimeMs now);

  Executor& executor_;
  NatState& state_;
  std::size_t share_index_;
  std::size_t share_count_;
  GroupTimeMs paced_time_ms_ = 0;
  double credit_ = 0;
  BatchIndex policy_batch_ = 0;
  std::pair<QuarantineScope, bool> quarantine_{};  // Its scope, and whether it pins blocks.
  GroupTimeMs next_pass_ms_ = 0;
  Pass addresses_;
  Pass subscribers_;
  bool has_visited_address_ = false;           // In the last visit.
  double visit_weight_ = 1;                    // The credit that the last visit took.
  std::uint32_t generation_ = 0;               // Of the last recovery that it has seen.
  std::uint32_t remaining_renewal_count_ = 0;  // The subscribers that it has not visited since then.
};

// Returns the spare blocks that would keep the static mappings that `policy` adds from their external ports,
// or pair their subscribers with another address. Returns false, and must be repeated, if the stream is full.
// Throws InputError if a recovery has quarantined one of those ports.
bool release_conflicting_spare_blocks(Executor& executor, const Policy& policy, GroupTimeMs now);

}  // namespace ftnat::nat
