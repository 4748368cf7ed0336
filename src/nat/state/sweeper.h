// Turns passed deadlines into logged inputs: connection expiries and port block releases. A verdict never
// waits for it, since packets compare the deadline themselves; it reclaims slots and ports.
#pragma once

#include "nat/translate/host_binder.h"
#include "nat/translate/record_group.h"

namespace ftnat::nat {

// Each of share_count sweepers owns the schedule pages p with p % share_count == share_index.
class Sweeper {
 public:
  // A connection is removed, and its port freed, no sooner than grace_ms after its deadline. With
  // renews_reservations, a subscriber whose reserved ports leave with a block gets new ones.
  Sweeper(Executor& executor, std::size_t share_index, std::size_t share_count, GroupTimeMs grace_ms,
          bool renews_reservations = false);

  // A connection whose last change is in a later batch stays, since another node may still pass its packets.
  void set_reclaimable_batch(BatchIndex batch) { reclaimable_batch_ = batch; }
  // Does some microseconds of work, paced to visit each page once a second. It takes longer if that would
  // exceed the rate of new connections by more than a replica's one replay thread absorbs.
  // A new primary must read every row once. Without has_spare_time it reads only 2M a second, and so leaves
  // pages of a larger table for a later cycle.
  void sweep_step(GroupTimeMs now, bool has_spare_time = true);
  // For a node that has become the primary: the time until `now` leaves no work to catch up on.
  void start_pacing(GroupTimeMs now) {
    paced_time_ms_ = now;
    page_credit_ = 0;
  }
  [[nodiscard]] bool is_due(GroupTimeMs now) const {
    const bool has_work = page_credit_ >= 1 || !due_connections_.empty() || !due_blocks_.empty();
    return now != paced_time_ms_ || (has_work && record_credit_ > 0);
  }
  // Whether it is so far behind its pace that it must run even while packets wait.
  [[nodiscard]] bool is_late(GroupTimeMs now) const;
  // Puts the slots that it has collected back into the schedules, when the node stops being the primary.
  void return_due_slots();
  // Visits every page once. Returns false if the stream had no space for all that is due.
  bool sweep_all(GroupTimeMs now);

 private:
  [[nodiscard]] std::size_t count_pages(std::size_t slot_count) const;
  [[nodiscard]] std::size_t count_block_pages() const { return count_pages(state_.pool.get_block_count()); }
  [[nodiscard]] std::size_t count_all_pages() const;
  [[nodiscard]] std::size_t get_page(std::size_t index) const { return index * share_count_ + share_index_; }
  [[nodiscard]] Tick get_expiry_tick(GroupTimeMs now) const {
    return get_current_tick(now - std::min(now, grace_ms_));
  }
  // `index` counts this sweeper's block pages, then its connection pages.
  [[nodiscard]] bool is_incomplete(std::size_t index) const;
  void complete_page(std::size_t index) {
    state_.complete_expiry_page(get_page(index - count_block_pages()));
  }
  void collect_page(std::size_t index, GroupTimeMs now);
  void advance_cursor(GroupTimeMs now);
  void add_credits(GroupTimeMs now);
  void process_due_slots(GroupTimeMs now);
  void expire_connections(std::span<const DueSlot> due_slots, GroupTimeMs now);
  // For a slot that the RecordGroup does not take. Returns the tick of its next visit.
  Tick visit_connection(DueSlot due, GroupTimeMs now);
  [[nodiscard]] bool is_expired(const ConnectionTable::Version& version, GroupTimeMs now) const;
  // For an expired ConnectionKind::kSharedPortless. Returns whether the row may be removed.
  bool rest_remote_host(const Connection& connection, GroupTimeMs now);
  // Ends the live `connection`, which has an unconfirmed RST, if that is due. Returns the tick of its next
  // visit.
  Tick reclaim_connection(std::uint32_t slot, const Connection& connection, GroupTimeMs now);
  void release_blocks(std::span<const DueSlot> due_slots, GroupTimeMs now);

  Executor& executor_;
  NatState& state_;
  RecordGroup records_{executor_};
  BindingSweeper bindings_{executor_};  // Only the first share runs it.
  std::size_t share_index_;
  std::size_t share_count_;
  GroupTimeMs grace_ms_;
  bool renews_reservations_;
  BatchIndex reclaimable_batch_ = kMaxBatchIndex;
  GroupTimeMs paced_time_ms_ = 0;
  double page_credit_ = 0;
  double record_credit_ = 0;
  double completion_credit_ = 0;  // In pages.
  std::uint64_t credited_creation_count_ = 0;
  std::size_t cursor_ = share_index_;  // The next index for collect_page(). Sweepers start out of phase.
  std::vector<DueSlot> due_connections_;
  std::vector<DueSlot> due_blocks_;
  bool has_failed_ = false;
};

}  // namespace ftnat::nat
