// Packet and byte counts by counter index (nat/records.h). One thread adds to them, behind the log.
//
// Nearly every row changes within a second, so a snapshot copies the whole table at its cut, not row by row:
// the adding thread does so before its first later batch, unless the scan has already.
#pragma once

#include <mutex>

#include "log/snapshot_capture.h"

namespace ftnat::nat {

struct CounterRow {
  std::uint64_t packet_count;
  std::uint64_t byte_count;
};

class CounterTable {
 public:
  using RowType = CounterRow;

  // extend_to() can raise slot_count up to `capacity`, for which the table reserves address space.
  CounterTable(std::size_t slot_count, std::size_t capacity)
      : slots_(capacity), copies_{Copy(capacity), Copy(capacity), Copy(capacity)} {
    slot_count_.set(slot_count);
  }
  void extend_to(std::size_t slot_count) { slot_count_.set(std::max(slot_count, get_slot_count())); }

  [[nodiscard]] CounterRow load(std::uint32_t index) const {
    return {slots_[index].packet_count.get(), slots_[index].byte_count.get()};
  }
  // Counts a packet of ip_length bytes. A `sign` of -1 takes that back.
  void add(std::uint32_t index, std::uint64_t ip_length, std::int64_t sign = 1) {
    slots_[index].packet_count.add(sign);
    slots_[index].byte_count.add(sign * ip_length);
  }
  void restore(std::uint32_t index, const CounterRow& row, BatchIndex /*batch*/ = 0) {
    slots_[index].packet_count.set(row.packet_count);
    slots_[index].byte_count.set(row.byte_count);
  }
  void reset_rule_counters();
  // Restores the rule counters that the last reset_rule_counters() cleared.
  void undo_rule_reset();

  // Nothing after `cut` has been added yet. A cut of 0 cancels the request.
  void request_copy(std::size_t capture_index, BatchIndex cut);
  // Whether copy_cuts_before(batch) has work to do.
  [[nodiscard]] bool has_cut_before(BatchIndex batch) const;
  // Every batch before `batch` has been added, and no other.
  void copy_cuts_before(BatchIndex batch);
  // The rows at the requested cut, up to which everything has been added.
  std::span<const CounterRow> get_copy(std::size_t capture_index);

  [[nodiscard]] const void* locate(std::uint32_t index) const { return &slots_[index]; }
  [[nodiscard]] std::size_t get_slot_count() const { return slot_count_.get(); }
  void prefault(std::size_t end_slot, std::size_t first_slot = 0) const {
    slots_.prefault(end_slot, first_slot);
  }
  void prefault_copy(std::size_t capture_index) const {
    copies_[capture_index].rows.prefault(get_slot_count());
  }
  void clear() const { slots_.clear(get_slot_count()); }

 private:
  struct Slot {
    Counter packet_count;
    Counter byte_count;
  };
  struct Copy {
    explicit Copy(std::size_t slot_count) : rows(slot_count) {}
    LargeArray<CounterRow> rows;
    std::mutex mutex;
    std::atomic<BatchIndex> pending_cut{0};
  };

  void fill_copy(Copy& copy, BatchIndex end_batch) const;

  LargeArray<Slot> slots_;
  Relaxed<std::size_t>
      slot_count_;  // It never falls, so a copy is zero beyond the slots that it was made of.
  std::array<Copy, kGroupSize> copies_;
  std::vector<std::pair<std::uint32_t, CounterRow>> cleared_rule_counters_;
};

}  // namespace ftnat::nat
