// The part of a Transaction that binds and reserves ports, and takes and returns port blocks. It runs under
// the subscriber's lock, and takes an address's lock for a block. At most one plan function is called, and it
// writes only the RowChanges.
#pragma once

#include "nat/records.h"
#include "nat/state/row_changes.h"

namespace ftnat::nat {

class PortTransaction {
 public:
  // `changes` and `dependency` are the Transaction's, which applies the first and logs after the second. In
  // replay, `record` shows whether and where a block was taken.
  PortTransaction(NatState& state, StateRecord& record, RowChanges& changes, BatchIndex& dependency)
      : state_(state), pool_(state.pool), record_(record), changes_(changes), dependency_(dependency) {}

  // Chooses the external endpoint of a new mapping: a reserved port, or else any free one.
  packet::DropReason plan_binding(bool is_replay);
  // For the removal of a connection with a dynamic mapping.
  void plan_unbinding();
  // These two return whether they change the state.
  bool plan_reservation(bool is_replay);
  bool plan_release();

  [[nodiscard]] bool has_bound_port() const { return bound_block_ != kNoIndex; }
  // After plan_binding().
  [[nodiscard]] Endpoint get_external_endpoint() const { return external_; }
  // The batch that reserved its port, or kMaxBatchIndex if none did.
  [[nodiscard]] BatchIndex get_reservation_batch() const { return reservation_batch_; }
  [[nodiscard]] bool needs_reservation() const {
    return has_bound_port() && changes_.reservations.has_empty_set();
  }

  // Once a plan that changes the reservations is final: adds its block changes, and the record's pool access.
  void complete_plan();
  void unlock_address() {
    if (address_guard_) address_guard_.unlock();
  }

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
  void plan_stale_blocks();

  NatState& state_;
  PortPool& pool_;
  StateRecord& record_;
  RowChanges& changes_;
  BatchIndex& dependency_;
  std::unique_lock<SpinLock> address_guard_;
  AddressRow address_{};
  std::uint32_t block_ = kNoIndex;  // The one that is taken or returned.

  Endpoint external_;
  std::uint32_t bound_block_ = kNoIndex;
  BatchIndex reservation_batch_ = kMaxBatchIndex;
};

// The hash that chooses the block and the port of a new mapping. It covers the subscriber's sequence number,
// so that an inside port maps differently each time.
std::uint64_t compute_port_hash(const Policy& policy, Endpoint inside, std::uint32_t subscriber_sequence);

// The index of one of the set bits, each as likely as the others. `bits` is not 0.
std::uint32_t choose_bit(std::uint64_t bits, std::uint64_t hash);

}  // namespace ftnat::nat
