// Packet and byte counts by counter index (nat/records.h). One thread adds to them, behind the log.
//
// Each packet's addition is a random access, whose cost grows with the table. So it goes to a 32-bit *delta*,
// which is *carried* to the 128-bit totals every 512 packets or 2 MiB. A row is the sum of the two.
//
// The top byte of the total of packets is the parity of the totals' other bytes, which shows a memory error.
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
      : deltas_(capacity), totals_(capacity), copies_{Copy(capacity), Copy(capacity), Copy(capacity)} {
    slot_count_.set(slot_count);
  }
  void extend_to(std::size_t slot_count) { slot_count_.set(std::max(slot_count, get_slot_count())); }

  // Any thread.
  [[nodiscard]] CounterRow load(std::uint32_t index) const;
  // Counts a packet for each of the entries of a traffic record. Both skip those that are out of range.
  void add_entries(Bytes entries);
  // Takes back an earlier add_entries().
  void subtract_entries(Bytes entries);
  // Several threads may restore different rows.
  void restore(std::uint32_t index, const CounterRow& row, BatchIndex /*batch*/ = 0) {
    store_row(index, row, /*parity_error=*/0);
  }
  // Any thread. It stays false until restore(), and may be false during that.
  [[nodiscard]] bool has_valid_parity(std::uint32_t index) const;
  void reset_rule_counters();
  // Restores the rule counters that the last reset_rule_counters() cleared.
  void undo_rule_reset();

  // Nothing after `cut` has been added yet. A cut of 0 cancels the request.
  void request_copy(std::size_t capture_index, BatchIndex cut);
  // Whether copy_cuts_before(batch) has work to do.
  [[nodiscard]] bool has_cut_before(BatchIndex batch) const;
  // Every batch before `batch` has been added, and no other.
  void copy_cuts_before(BatchIndex batch);
  // The same in parts, of up to max_row_count rows of each copy. Nothing is added until has_cut_before(batch)
  // is false.
  void continue_copies_before(BatchIndex batch, std::size_t max_row_count);
  // The rows at the requested cut, up to which everything has been added.
  std::span<const CounterRow> get_copy(std::size_t capture_index);

  [[nodiscard]] const void* locate(std::uint32_t index) const { return &totals_[index]; }
  [[nodiscard]] std::size_t get_slot_count() const { return slot_count_.get(); }
  [[nodiscard]] static constexpr std::size_t get_slot_bytes() { return sizeof(Totals) + sizeof(Delta); }
  void prefault(std::size_t end_slot, std::size_t first_slot = 0) const;
  void prefault_copy(std::size_t capture_index) const {
    copies_[capture_index].rows.prefault(get_slot_count());
  }
  void clear() const;

 private:
  // It has one writer. Release and acquire: a reader that sees a carry's value also sees carry_version_
  // change.
  template <class Value>
  class Published {
   public:
    [[nodiscard]] Value get() const { return value_.load(std::memory_order_acquire); }
    void set(Value value) { value_.store(value, std::memory_order_release); }

   private:
    std::atomic<Value> value_{};
  };
  using Delta = Published<std::uint32_t>;  // The packets in the upper 10 bits, and their bytes.
  struct Totals {
    Published<std::uint64_t> packet_count;
    Published<std::uint64_t> byte_count;
  };
  struct Copy {
    explicit Copy(std::size_t slot_count) : rows(slot_count) {}
    LargeArray<CounterRow> rows;
    std::mutex mutex;
    std::size_t filled_row_count GUARDED_BY(mutex) = 0;
    std::atomic<BatchIndex> pending_cut{0};
  };

  static constexpr unsigned kParityShift = 56;
  static constexpr std::uint64_t kPacketCountMask = (std::uint64_t{1} << kParityShift) - 1;

  static std::uint8_t compute_parity(std::uint64_t first, std::uint64_t second) {
    std::uint64_t word = first ^ second;
    for (const unsigned shift : {32, 16, 8}) word ^= word >> shift;
    return word;
  }
  [[nodiscard]] std::uint8_t get_parity_error(std::uint32_t index) const {
    return compute_parity(totals_[index].packet_count.get(), totals_[index].byte_count.get());
  }
  void store_row(std::uint32_t index, const CounterRow& row, std::uint8_t parity_error) {
    const std::uint64_t packet_count = row.packet_count & kPacketCountMask;
    const std::uint64_t parity = compute_parity(packet_count, row.byte_count) ^ parity_error;
    deltas_[index].set(0);
    totals_[index].packet_count.set(parity << kParityShift | packet_count);
    totals_[index].byte_count.set(row.byte_count);
  }
  [[nodiscard]] CounterRow add_delta(std::uint32_t index, std::uint32_t delta) const;
  // Replaces a row, so that load() sees either value whole.
  void carry_row(std::uint32_t index, const CounterRow& row);
  void fill_copy(Copy& copy, BatchIndex end_batch, std::size_t max_row_count) const;

  LargeArray<Delta> deltas_;
  LargeArray<Totals> totals_;
  alignas(kCacheLineBytes) Published<std::uint64_t> carry_version_;  // A sequence lock: odd in carry_row().
  // It never falls, so a copy is zero beyond the slots that it was made of.
  Relaxed<std::size_t> slot_count_;
  std::array<Copy, kGroupSize> copies_;
  std::vector<std::pair<std::uint32_t, CounterRow>> cleared_rule_counters_;
};

}  // namespace ftnat::nat
