// The part of a Transaction that binds and reserves ports, and takes and returns port blocks. It runs under
// the subscriber's lock, and takes an address's lock for a block. At most one plan function is called, and it
// writes only the RowChanges.
//
// Reservations do not change how many blocks a subscriber needs. A spare block gets a mapping only when the
// allocated ones have no free port, and ports are reserved in as few blocks as would hold the mappings.
//
// The exception is a recovery quarantine with unknown ports. A subscriber then takes a new block in the upper
// half of its address, if that has room, before it uses a free port of its other blocks.
//
// While a recovery quarantine withholds ports from TCP alone, another protocol takes one of those once its
// subscriber is short of reserved ports. That leaves the rest to TCP.
//
// A subscriber of a deterministic pool takes and uses its assigned block before any other. That block has
// halves like an address: its ports come from the lower one while it is under 40% full, and with unknown
// ports from the upper one, and then from a new block, before the lower one.
#pragma once

#include "nat/pool/port_masks.h"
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
  // For a new ConnectionKind::kSharedPortless: the address with which the subscriber is, or now becomes,
  // paired.
  std::optional<Ipv4Address> plan_portless_address(bool is_replay);
  // Locks the external address for the insertion or the removal of such a row.
  void plan_portless_access(Ipv4Address address);
  // These three return whether they change the state.
  bool plan_reservation(bool is_replay);
  bool plan_release();  // Also chooses between the two record types.
  bool plan_quarantine_end();

  // Searches at most once, since the subscriber's lock keeps an IPv6 one's prefix.
  [[nodiscard]] const ClassPolicy& get_class() const {
    if (class_ == nullptr) class_ = &state_.find_class(record_.subscriber);
    return *class_;
  }
  // For a dry run of an IPv6 subscriber that has no row yet.
  void assume_class(const ClassPolicy& subscriber_class) { class_ = &subscriber_class; }
  [[nodiscard]] bool has_bound_port() const { return bound_block_ != kNoIndex; }
  // The block of the pool access, or kNoIndex.
  [[nodiscard]] std::uint32_t get_accessed_block() const { return block_; }
  // After plan_binding().
  [[nodiscard]] Endpoint get_external_endpoint() const { return external_; }
  // The batch that reserved its port, or kMaxBatchIndex if none did.
  [[nodiscard]] BatchIndex get_reservation_batch() const { return reservation_batch_; }
  // Whether a reservation should follow the record.
  [[nodiscard]] bool needs_reservation() const { return needs_reservation_; }
  // The address that had no block for the plan, or kNoIndex.
  [[nodiscard]] std::uint32_t get_full_address() const { return full_address_; }

  // Once a plan other than an unbinding is final: adds its block changes, and the record's pool access.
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
  [[nodiscard]] BlockTree get_block_tree() const { return {pool_.blocks, get_usage()}; }
  // BlockTree::find_block() on the paired address.
  template <class... Predicate>
  std::uint32_t find_paired_block(unsigned flag, Predicate... predicate) const {
    return find_paired_block_in(/*needs_upper_half=*/false, flag, predicate...);
  }
  template <class... Predicate>
  std::uint32_t find_paired_block_in(bool needs_upper_half, unsigned flag, Predicate... predicate) const {
    const std::uint32_t index = changes_.subscriber.get_paired_index();
    if (index == kNoIndex) return kNoIndex;
    return get_block_tree().find_block(
        pool_.get_first_block(index) + (needs_upper_half ? pool_.get_lower_block_count(index) : 0),
        pool_.get_first_block(index + 1), flag, predicate...);
  }
  [[nodiscard]] bool is_usable(std::uint32_t address_index) const {
    return get_policy().is_usable(address_index, get_class());
  }
  // The first usable address, from first_index on, where the subscriber has a block with `flag`, or kNoIndex.
  [[nodiscard]] std::uint32_t find_own_address(std::uint32_t first_index, unsigned flag) const;
  [[nodiscard]] bool prefers_upper_half() const {
    return get_policy().get_recovery().prefers_upper_half(record_.time_ms);
  }
  bool update_pairing();
  void pair_with_assigned_block();
  [[nodiscard]] bool needs_only_first_set() const;
  void load_reservations();
  void drop_reservations();
  void drop_surplus_reservations();
  [[nodiscard]] std::uint32_t get_set_size(std::uint32_t block_size) const;
  bool trim_idle_reservations();
  [[nodiscard]] bool is_on_paired_address(std::uint32_t block) const {
    return pool_.get_address_index(block) == changes_.subscriber.get_paired_index();
  }
  // The offsets in a block from `first` to before `end`.
  struct PortSpan {
    std::uint32_t first = 0;
    std::uint32_t end = kDynamicPortCount;
  };
  // Replaces `best` with the first group of the block that has expected_count free ports that are not
  // reserved, or else with the group that has the most, if that has more than `best`.
  void search_block(std::uint32_t block, PortSpan span, std::uint64_t hash, int expected_count,
                    GroupPorts& best) const;
  [[nodiscard]] GroupPorts search_assigned_block(std::uint64_t hash, int expected_count) const;
  [[nodiscard]] GroupPorts find_free_ports(std::uint64_t hash, int expected_count,
                                           std::uint32_t last_needed_block = kNoIndex) const;
  // find_free_ports(), which may take a block of the upper half, or else clear uses_upper_half_.
  GroupPorts choose_free_ports(std::uint64_t hash, int expected_count, std::uint32_t last_needed_block,
                               bool is_replay);
  void take_assigned_block();
  [[nodiscard]] bool may_take_assigned_block() const;
  [[nodiscard]] GroupPorts find_tcp_quarantined_ports() const;
  [[nodiscard]] bool is_new_block(std::uint32_t block) const;
  [[nodiscard]] bool has_room_for_upper_block(std::uint32_t address_index) const;
  bool plan_upper_block(std::uint64_t hash, bool is_replay);
  [[nodiscard]] std::uint32_t find_last_needed_block() const;
  [[nodiscard]] BatchIndex get_implicit_reservation_batch(std::uint32_t group) const;
  [[nodiscard]] std::uint32_t choose_address(std::uint64_t hash, bool is_replay, int attempt = 0) const;
  [[nodiscard]] std::optional<std::uint32_t> find_static_address() const;
  [[nodiscard]] bool may_abandon_blocks() const;
  [[nodiscard]] std::uint32_t choose_better_address(std::uint64_t hash) const;
  void change_address(std::uint64_t hash, bool is_replay);
  bool pair_with_free_ports(std::uint64_t hash);
  packet::DropReason plan_block(std::uint64_t hash, bool is_replay);
  bool plan_spare_block(std::uint64_t hash, bool is_replay);
  bool try_take_block(std::uint32_t address_index, std::uint64_t hash, bool is_replay,
                      bool needs_upper_half = false);
  [[nodiscard]] std::uint32_t find_free_block(std::uint32_t address_index, std::uint64_t hash,
                                              bool is_replay) const;
  void lock_address(std::uint32_t address_index);
  void plan_stale_blocks();

  NatState& state_;
  PortPool& pool_;
  StateRecord& record_;
  RowChanges& changes_;
  BatchIndex& dependency_;
  mutable const ClassPolicy* class_ = nullptr;
  std::unique_lock<SpinLock> address_guard_;
  AddressRow address_{};
  std::uint32_t block_ = kNoIndex;  // The one of the pool access.
  // The subscriber's, owned or not, unless its mappings pair it with another address.
  std::uint32_t assigned_block_ = kNoIndex;

  Endpoint external_;
  std::uint32_t bound_block_ = kNoIndex;
  BatchIndex reservation_batch_ = kMaxBatchIndex;
  std::uint32_t full_address_ = kNoIndex;
  // The ports that the plan may not take. Reserved ports have the scope of TCP.
  QuarantineScope scope_ = QuarantineScope::kNone;
  bool needs_reservation_ = false;
  bool uses_upper_half_ = false;     // find_free_ports() searches only new blocks of the upper half.
  bool has_active_mapping_ = false;  // A dynamic one, or GRE or ESP, on a usable address.
};

// The hash that chooses the block and the port of a new mapping. It covers the subscriber's sequence number,
// so that an inside port maps differently each time.
std::uint64_t compute_port_hash(const Policy& policy, Endpoint inside, std::uint32_t subscriber_sequence);

// The index of one of the set bits, each as likely as the others. `bits` is not 0.
std::uint32_t choose_bit(std::uint64_t bits, std::uint64_t hash);

}  // namespace ftnat::nat
