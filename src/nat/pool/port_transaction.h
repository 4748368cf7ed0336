// The part of a Transaction that binds and reserves ports, and takes and returns port blocks. It runs under
// the subscriber's lock, and takes an address's lock for a block. At most one plan function is called, and it
// only reads.
#pragma once

#include "nat/records.h"
#include "nat/state/state.h"

namespace ftnat::nat {

class PortTransaction {
 public:
  // `subscriber` and `dependency` are the Transaction's, which stores the row and logs after the batch. In
  // replay, `record` shows whether and where a block was taken.
  PortTransaction(NatState& state, StateRecord& record, SubscriberRow& subscriber, BatchIndex& dependency)
      : state_(state), pool_(state.pool), record_(record), subscriber_(subscriber), dependency_(dependency) {}

  // Chooses the external endpoint of a new mapping: a reserved port, or else any free one.
  packet::DropReason plan_binding(bool is_replay);
  // These two return whether they change the state.
  bool plan_reservation(bool is_replay);
  bool plan_release();

  [[nodiscard]] bool has_bound_port() const { return bound_block_ != kNoIndex; }
  // After plan_binding().
  [[nodiscard]] Endpoint get_external_endpoint() const { return external_; }
  // The batch that reserved its port, or kMaxBatchIndex if none did.
  [[nodiscard]] BatchIndex get_reservation_batch() const { return reservation_batch_; }
  [[nodiscard]] bool needs_reservation() const { return has_bound_port() && reservations_.has_empty_set(); }

  // The block that is taken or returned, or kNoIndex.
  [[nodiscard]] std::uint32_t get_block() const { return block_; }
  // Fills in the record's size and pool access. Returns a hash of the plan.
  std::uint64_t complete_record();
  void apply(BatchIndex batch, std::size_t writer);

 private:
  struct GroupPorts {
    std::uint32_t group = kNoIndex;
    std::uint64_t bits = 0;
  };

  [[nodiscard]] const Policy& get_policy() const { return state_.get_policy(); }
  [[nodiscard]] SubscriberUsage& get_usage() const {
    return state_.subscribers.get_derived(record_.subscriber);
  }
  void load_reservations();
  [[nodiscard]] std::uint64_t get_free_ports(std::uint32_t group) const;
  [[nodiscard]] GroupPorts find_free_ports(std::uint64_t hash, int expected_count,
                                           std::uint32_t max_block_count = UINT32_MAX) const;
  [[nodiscard]] std::uint32_t count_needed_open_blocks() const;
  [[nodiscard]] std::uint32_t choose_address(std::uint64_t hash, bool is_replay) const;
  packet::DropReason plan_block(std::uint64_t hash, bool is_replay);
  bool plan_spare_block(std::uint64_t hash, bool is_replay);
  bool try_take_block(std::uint32_t address_index, std::uint64_t hash, bool needs_room);
  void lock_address(std::uint32_t address_index);
  void apply_block_change(BatchIndex batch, std::size_t writer);

  NatState& state_;
  PortPool& pool_;
  StateRecord& record_;
  SubscriberRow& subscriber_;
  BatchIndex& dependency_;
  std::unique_lock<SpinLock> address_guard_;
  AddressRow address_{};
  std::uint32_t block_ = kNoIndex;

  bool has_loaded_reservations_ = false;
  std::uint8_t old_set_count_ = 0;  // The sets of reservations_ that an earlier record reserved.
  Endpoint external_;
  std::uint32_t bound_block_ = kNoIndex;
  BatchIndex reservation_batch_ = kMaxBatchIndex;
  ReservationRow reservations_{};
};

// The hash that chooses the block and the port of a new mapping. It covers the subscriber's sequence number,
// so that an inside port maps differently each time.
std::uint64_t compute_port_hash(const Policy& policy, Endpoint inside, std::uint32_t subscriber_sequence);

// The index of one of the set bits, each as likely as the others. `bits` is not 0.
std::uint32_t choose_bit(std::uint64_t bits, std::uint64_t hash);

}  // namespace ftnat::nat
