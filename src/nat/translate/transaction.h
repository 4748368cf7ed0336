// The deterministic function: (state, input) -> (state, verdict). Live traffic and replay both run it. It
// does no I/O and reads no clock.
//
// A transaction holds one subscriber's lock, and one address's lock if it takes or returns a port block.
// plan() only reads, and describes its result as RowChanges. The caller then logs the record, which gives it
// a batch, and apply() writes.
#pragma once

#include "nat/pool/port_transaction.h"
#include "nat/translate/decision.h"

namespace ftnat::nat {

enum class CreationMode : std::uint8_t {
  kAllowed,
  kRefused,  // Overload: a packet that would open a connection is dropped.
  kReplay,   // The table had room. The record shows the slot, where a block was taken, and a wait for the
             // disks.
  kDryRun,   // As kAllowed, but it takes no slot, and the caller does not apply the plan.
};

class Transaction {
 public:
  // `record` has its type, its time, its input and a subscriber in range; a block release also has its pool
  // access. Two disks have the log up to durable_batch. The record will not be in a batch before open_batch.
  Transaction(NatState& state, std::size_t writer, StateRecord& record,
              BatchIndex durable_batch = kMaxBatchIndex, BatchIndex open_batch = kMaxBatchIndex);

  // For a dry run of an IPv6 host that has no row yet, and whose subscriber may have none.
  void assume_class(const ClassPolicy& subscriber_class) {
    ports_.assume_class(subscriber_class);
    has_assumed_class_ = true;
  }
  // Returns whether the input changes the state. If so, it fills in the rest of the record, and the caller
  // must call apply() or discard the state, unless it is a termination. A refused packet may turn the record
  // into a kTermination. hairpin_peer is for a packet that is a leg of a hairpin (hairpin.h).
  bool plan(CreationMode mode, std::optional<Endpoint> hairpin_peer = {});
  Bytes encode_record(StateRecordBuffer& buffer) const {
    return encode_state_record(
        record_, changes_, state_.pool.get_group_block_size(changes_.old_subscriber.first_set.group), buffer);
  }
  void apply(BatchIndex batch);

  // The last batch that changed anything that plan() read.
  [[nodiscard]] BatchIndex get_dependency() const { return dependency_; }
  [[nodiscard]] bool is_insertion() const { return changes_.connection_change == ConnectionChange::kInsert; }
  [[nodiscard]] packet::DropReason get_drop_reason() const { return drop_reason_; }
  [[nodiscard]] const Connection& get_connection() const { return changes_.connection; }
  [[nodiscard]] const Connection& get_old_connection() const { return changes_.old_connection; }
  // The firewall rule that judged the packet, or kNoIndex.
  [[nodiscard]] std::uint32_t get_rule() const { return rule_; }
  [[nodiscard]] const PortTransaction& get_ports() const { return ports_; }

 private:
  ConnectionChange plan_packet();
  ConnectionChange plan_reopening();
  ConnectionChange plan_refused_row_end();
  ConnectionChange plan_expiry();
  ConnectionChange plan_termination();
  ConnectionChange plan_pcp_map();
  ConnectionChange plan_pcp_peer();
  ConnectionChange plan_remote_host_rest();
  bool find_own_connection();
  void plan_ipv6_identity();
  packet::DropReason advance_connection();
  packet::DropReason plan_opening();
  bool plan_inside_endpoint();
  // NatState::find_connection_class() of the planned row, which has its inside endpoint.
  const ClassPolicy& get_connection_class();
  // Gives an existing row that starts a connection the timeouts and the filtering of that class.
  void take_present_class();
  packet::DropReason check_remote_address(Side opener);
  // These two need a row.
  [[nodiscard]] bool has_obsolete_exemption() const;
  bool has_obsolete_filtering();
  [[nodiscard]] bool would_keep_port_beyond_quota() const;
  [[nodiscard]] bool is_mapping_shared() const;
  [[nodiscard]] bool would_keep_address_from_draining() const;
  [[nodiscard]] bool is_mapping_closed() const;
  [[nodiscard]] bool takes_closed_block() const;
  // What applies to every opening (admission.h), also to one that needs no new row.
  packet::DropReason judge_first_packet();
  packet::DropReason plan_admission(bool skips_rules);
  RateArrivals& edit_rate_arrivals();
  packet::DropReason judge_hairpin(Side opener);
  packet::DropReason judge_waiting_row();
  [[nodiscard]] bool is_within_inbound_limit() const;
  packet::DropReason plan_insertion();
  packet::DropReason plan_slot();
  packet::DropReason plan_mapping();
  packet::DropReason plan_shared_portless();
  [[nodiscard]] BatchIndex get_port_batch() const;

  NatState& state_;
  const Policy& policy_;
  std::size_t writer_;
  StateRecord& record_;
  SubscriberUsage& usage_;
  std::lock_guard<SpinLock> subscriber_guard_;
  log::RowLock<ConnectionTable> connection_guard_{state_.connections};
  BatchIndex durable_batch_;
  BatchIndex open_batch_;

  CreationMode mode_ = CreationMode::kAllowed;
  bool has_assumed_class_ = false;
  std::optional<Endpoint> hairpin_peer_;
  packet::DropReason drop_reason_ = packet::DropReason::kNone;
  std::uint32_t rule_ = kNoIndex;
  BatchIndex dependency_;
  RowChanges changes_;
  PortTransaction ports_{state_, record_, changes_, dependency_};
};

}  // namespace ftnat::nat
