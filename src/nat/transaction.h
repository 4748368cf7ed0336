// The deterministic function: (state, input) -> (state, verdict). Live traffic and replay both run it. It
// does no I/O and reads no clock.
//
// A transaction holds one subscriber's lock, and one address's lock if it takes or returns a port block.
// plan() only reads. The caller then logs the record, which gives it a batch, and apply() writes.
#pragma once

#include "nat/decision.h"
#include "nat/records.h"
#include "nat/state.h"

namespace ftnat {

enum class CreationMode : std::uint8_t {
  kAllowed,
  kRefused,  // Overload: a packet that would open a connection is dropped.
  kReplay,   // The record shows that the table had room, and whether and where a block was taken.
};

class Transaction {
 public:
  // `record` has its type, its time, its input and a subscriber in range; a block release also has its pool
  // access.
  Transaction(NatState& state, std::size_t writer, StateRecord& record);

  // Returns whether the input changes the state. If so, it fills in the rest of the record, and the caller
  // must call apply().
  bool plan(CreationMode mode);
  void apply(BatchIndex batch);

  // The last batch that changed anything that plan() read.
  [[nodiscard]] BatchIndex get_dependency() const { return dependency_; }
  [[nodiscard]] bool is_insertion() const { return change_ == Change::kInsert; }
  [[nodiscard]] DropReason get_drop_reason() const { return drop_reason_; }
  [[nodiscard]] const Connection& get_connection() const { return after_; }
  // The firewall rule that judged the packet, or kNoIndex.
  [[nodiscard]] std::uint32_t get_rule() const { return rule_; }

 private:
  enum class Change : std::uint8_t { kNone, kUpdate, kInsert, kRemove, kReleaseBlock };

  Change plan_packet();
  Change plan_expiry();
  Change plan_termination();
  Change plan_block_release();
  bool find_own_connection();
  DropReason plan_opening();
  DropReason admit_outbound();
  DropReason admit_inbound();
  DropReason check_firewall();
  DropReason charge_connection_rate();
  DropReason plan_insertion();
  DropReason plan_mapping();
  DropReason plan_block(std::uint64_t hash);
  std::uint32_t avoid_stale_block(std::uint32_t open_block);
  std::uint32_t choose_address(std::uint64_t hash) const;
  void lock_address(std::uint32_t address_index);
  void complete_record();
  void apply_removal(BatchIndex batch);
  void apply_block_change(BatchIndex batch);

  NatState& state_;
  const Policy& policy_;
  std::size_t writer_;
  StateRecord& record_;
  SubscriberUsage& usage_;
  std::lock_guard<SpinLock> subscriber_guard_;
  std::unique_lock<SpinLock> address_guard_;

  CreationMode mode_ = CreationMode::kAllowed;
  Change change_ = Change::kNone;
  DropReason drop_reason_ = DropReason::kNone;
  std::uint32_t rule_ = kNoIndex;
  BatchIndex dependency_;
  SubscriberRow subscriber_;
  AddressRow address_{};
  std::uint32_t block_ = kNoIndex;  // The block that is taken or returned.
  std::uint32_t slot_ = kNoSlot;
  Connection before_{};
  Connection after_{};
};

// The hash that chooses the block and the port of a new mapping. It covers the subscriber's sequence number,
// so that an inside port maps differently each time.
std::uint64_t compute_port_hash(const Policy& policy, const FlowKey& outbound_key,
                                std::uint32_t subscriber_sequence);

}  // namespace ftnat
