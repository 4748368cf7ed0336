// The configuration as replicated state: the settings, the numbering of subscribers and addresses and the key
// of the port hash, with the look-up structures for them. Immutable once installed. A policy batch replaces
// it.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <unordered_map>

#include "base/address_set.h"
#include "log/history.h"
#include "nat/events.h"
#include "nat/policy/assignment.h"
#include "nat/policy/block_layout.h"
#include "nat/policy/class_map.h"
#include "nat/policy/closed_cones.h"
#include "nat/policy/firewall.h"
#include "nat/policy/ipv6_ids.h"
#include "nat/policy/static_mappings.h"
#include "nat/state/connection.h"
#include "nat/state/expiry_schedule.h"

namespace ftnat::nat {

using HashKey = std::array<std::uint8_t, 16>;

// See recovery_quarantine.h.
struct RecoveryQuarantine {
  static constexpr std::uint32_t kGenerationBitCount = 5;

  std::uint32_t generation : kGenerationBitCount = 0;  // Changes at each recovery.
  std::uint32_t has_previous_ended : 1 = 0;            // The ports of earlier generations no longer count.
  // How much earlier the short quarantine ends. At format level 0, a full address may end all of it then.
  std::uint32_t optional_tick_count : 29 - kGenerationBitCount = 0;
  // The lost tail may have reserved further ports, so new mappings prefer the upper half of their address.
  std::uint32_t has_unknown_ports : 1 = 0;
  // Blocks still had `generation` at the recovery. Its policy batch gives them the previous one.
  std::uint32_t reuses_generation : 1 = 0;
  Tick end_tick = kNoTick;  // kNoTick: the group has had no recovery.

  [[nodiscard]] bool is_active(GroupTimeMs now) const { return get_current_tick(now) < end_tick; }
  [[nodiscard]] bool prefers_upper_half(GroupTimeMs now) const { return has_unknown_ports && is_active(now); }
  [[nodiscard]] Tick get_early_end_tick() const { return end_tick - optional_tick_count; }
  [[nodiscard]] bool may_end_early(GroupTimeMs now) const {
    return get_current_tick(now) >= get_early_end_tick();
  }
};
static_assert(sizeof(RecoveryQuarantine) == 8, "an encoded policy has its bytes");

// The port block of a removed static mapping. It has no owner, and gets none while a policy lists it (RFC
// 6888 REQ-8). The primary logs a policy without it after end_tick. Port 0 stands for the whole address.
struct QuarantinedBlock {
  Endpoint first_port;
  Tick end_tick = kNoTick;
  bool operator==(const QuarantinedBlock&) const = default;
};

// Orders the settings that a fleet gives to one shard. Zeroes outside a fleet.
struct SettingsVersion {
  std::int64_t file_version = 0;
  std::uint32_t granted_address_count = 0;  // How many of that file's external addresses the settings have.
  auto operator<=>(const SettingsVersion&) const = default;
};

// What a policy batch and a snapshot store.
struct PolicyData {
  HashKey hash_key{};
  NatSettings settings;
  std::vector<PoolRange> address_ranges;  // In index order.
  RecoveryQuarantine recovery;
  // The differences from the previous policy.
  bool resets_rule_counters = false;
  std::vector<StaticMapping> added_mappings;
  std::vector<StaticMapping> removed_mappings;
  std::vector<Assignment> reported_assignments;  // The new ones, or each day all.
  std::vector<Assignment> retired_assignments;

  SettingsVersion version;
  log::History history;

  // The rest are tagged sections. Zero means what a policy meant before format version 5.
  FormatLevel format_level = 0;  // No record, message or file of the group uses a later one.
  // Changes when a load moves the connections to other slots. Records apply only under their own ID.
  std::uint32_t slot_numbering_id = 0;
  // These two only grow at their ends. A Policy fills in an empty one from the settings.
  std::vector<PoolRange> subscriber_ranges;
  std::vector<BlockRange> block_ranges;
  std::vector<QuarantinedBlock> quarantined_blocks;
  std::vector<std::string> class_names;      // By index, from 1. See class_map.h.
  std::vector<StaticMapping> port_forwards;  // See port_forwards.h.
  std::vector<Assignment> assignments;       // Those of the settings, and then the draining ones.
  Tick assignment_report_tick = kNoTick;     // When all are reported next.
  std::uint32_t host_count = 0;              // The slots for IPv6 hosts. It only grows.
  Tick recovery_tick = 0;                    // Of the last recovery, from which PCP's epoch counts.
  ClosedCones closed_cones;                  // From format level 1.
};

// Throws InputError if there are too many subscribers, or if one that is not retired has an external address.
void check_ranges(const std::vector<PoolRange>& subscriber_ranges,
                  const std::vector<PoolRange>& address_ranges);

// What a policy before `batch` demanded of a steady packet.
struct ReplacedLimits {
  BatchIndex batch;
  std::array<std::uint16_t, 2> egress_mtus;
  std::vector<TimeoutTable> timeouts;  // By class index. Not empty.

  [[nodiscard]] const TimeoutTable& get_timeouts(std::size_t class_index) const {
    return timeouts[class_index < timeouts.size() ? class_index : 0];
  }
};

using ClassTimeouts = std::array<TimeoutTable, kMaxClassCount>;  // By class index.

class Policy;

// Where the reader of an encoded policy finds its firewall rules. See rule_stage.h.
enum class RuleSource : std::uint8_t { kInline, kPrevious, kStaged };

std::vector<std::uint8_t> encode_rules(const std::vector<FirewallRule>& rules);
std::optional<std::vector<FirewallRule>> decode_rules(Bytes bytes);
// With kStaged, staged_rules is encode_rules() of the policy's rules.
std::vector<std::uint8_t> encode_policy(const PolicyData& data, RuleSource source = RuleSource::kInline,
                                        Bytes staged_rules = {});
// These five ignore bytes after the encoding. The result is 0 or empty if `bytes` is not one.
std::size_t get_encoded_policy_size(Bytes bytes);
// With kStaged, staged_policy has the rules that staged_rules encodes.
std::optional<PolicyData> decode_policy(Bytes bytes, const Policy* previous = nullptr,
                                        Bytes staged_rules = {}, const Policy* staged_policy = nullptr);
// Only the differences from the previous policy.
std::optional<PolicyData> decode_policy_differences(Bytes bytes);
std::optional<PolicyData> decode_policy_without_rules(Bytes bytes);
// Also of a policy of a later release, whose further sections the other functions refuse.
FormatLevel decode_format_level(Bytes bytes);

class Policy {
 public:
  // Throws InputError if the data contradicts itself, has more than the tables can number, or is of a format
  // level that the layout does not support.
  // It shares the compiled rules of `previous` if they are equal.
  Policy(const NatLayout& layout, PolicyData data, const Policy* previous = nullptr);

  // A copy without a batch, whose data edit(PolicyData&) has changed.
  template <class Edit>
  [[nodiscard]] std::shared_ptr<Policy> copy_with(const NatLayout& layout, Edit edit) const {
    PolicyData data = data_;
    edit(data);
    return std::make_shared<Policy>(layout, std::move(data), this);
  }
  [[nodiscard]] std::shared_ptr<Policy> replace_history(const NatLayout& layout,
                                                        const log::History& history) const {
    return copy_with(layout, [&](PolicyData& data) { data.history = history; });
  }

  [[nodiscard]] const PolicyData& get_data() const { return data_; }
  [[nodiscard]] const NatSettings& get_settings() const { return data_.settings; }
  [[nodiscard]] const RecoveryQuarantine& get_recovery() const { return data_.recovery; }
  // Those of the class with which `connection` opened.
  [[nodiscard]] const TimeoutTable& get_timeouts(const Connection& connection) const {
    return timeouts_[connection.class_index];
  }
  [[nodiscard]] const ClassTimeouts& get_class_timeouts() const { return timeouts_; }
  [[nodiscard]] const ClassMap& get_class_map() const { return class_map_; }
  // An IPv6 subscriber's class depends on its row: see NatState::find_class().
  [[nodiscard, gnu::always_inline]] const ClassPolicy& find_class(std::uint32_t subscriber) const {
    return class_map_.find_class(subscriber);
  }
  [[nodiscard]] std::string_view get_class_name(std::size_t class_index) const {
    return class_index == 0 ? kDefaultName : data_.class_names[class_index - 1];
  }
  [[nodiscard]] const Firewall& get_firewall() const { return *firewall_; }
  [[nodiscard]] std::uint16_t get_rule_class_id(const ClassPolicy& subscriber_class) const {
    return rule_class_ids_[subscriber_class.index];
  }
  // The logged limit, within this node's capacity.
  [[nodiscard]] std::uint32_t get_max_connections() const { return max_connections_; }
  // The batch that installed this policy. Every output waits for it.
  [[nodiscard]] BatchIndex get_batch() const { return batch_; }
  // `previous` is the policy that it replaces in the log, or null if that is unknown, as in a snapshot.
  void set_batch(BatchIndex batch, const Policy* previous = nullptr);
  // Does the part of the next set_batch(batch, &previous) whose time grows with the static mappings.
  void inherit_mapping_batches(const Policy& previous);
  // The limits to which a recovery can return if it keeps the log up to `batch`, unless they are unknown.
  [[nodiscard]] std::optional<std::span<const ReplacedLimits>> find_limits_replaced_after(
      BatchIndex batch) const;
  // By the side that a packet arrives on.
  [[nodiscard]] std::array<std::uint16_t, 2> get_egress_mtus() const {
    return {data_.settings.outside_mtu, data_.settings.inside_mtu};
  }

  // From an inside address to its subscriber's index, and back.
  [[nodiscard]] const AddressRanges& get_numbering() const { return subscribers_; }
  // The slots of nat/state/bindings.h. The first two are 0 for a group that has never had NAT64.
  [[nodiscard]] std::uint32_t get_host_end_slot() const { return data_.host_count + (data_.host_count != 0); }
  [[nodiscard]] std::uint32_t get_prefix_end_slot() const { return prefix_end_slot_; }
  // 0 for an IPv4 subscriber.
  [[nodiscard]] std::uint32_t find_prefix_slot(std::uint32_t subscriber) const {
    const Ipv4Address id = subscribers_.get_address(subscriber);
    return is_prefix_id(id) ? id.value - kFirstPrefixId : 0;
  }
  [[nodiscard]] std::uint32_t get_prefix_subscriber(std::uint32_t prefix_slot) const {
    return prefix_ids_.find_index({kFirstPrefixId + prefix_slot}).value();
  }
  // This and the next are also true for a draining address.
  [[nodiscard]] bool is_inside(Ipv4Address address) const {
    return subscribers_.find_index(address).has_value();
  }
  [[nodiscard]] bool is_external(Ipv4Address address) const {
    return find_address_index(address).has_value();
  }
  [[nodiscard]] auto get_external_bounds() const { return addresses_.get_bounds(); }
  [[nodiscard]] bool is_exempt(Ipv4Address address) const;
  [[nodiscard]] Ipv4Address get_first_external_address() const;
  // With the addresses that a reload has removed and that still have mappings.
  [[nodiscard]] AddressSet collect_pool_addresses() const {
    return collect_addresses(data_.address_ranges, AddressState::kActive, AddressState::kDraining);
  }
  [[nodiscard]] AddressSet collect_inside_addresses() const {
    return collect_addresses(data_.subscriber_ranges, AddressState::kActive, AddressState::kDraining);
  }

  [[nodiscard]] std::uint32_t get_address_count() const { return address_states_.size(); }
  [[nodiscard]] Ipv4Address get_address(std::uint32_t index) const { return addresses_.get_address(index); }
  [[nodiscard]] AddressState get_address_state(std::uint32_t index) const { return address_states_[index]; }
  [[nodiscard, gnu::always_inline]] std::optional<std::uint32_t> find_address_index(
      Ipv4Address address) const {
    return addresses_.find_index(address);
  }
  [[nodiscard]] const BlockLayout& get_blocks() const { return blocks_; }
  // The block that contains `external`, or kNoIndex.
  [[nodiscard, gnu::always_inline]] std::uint32_t find_block(Endpoint external) const {
    const auto address_index = find_address_index(external.address);
    return address_index ? blocks_.find_port_block(*address_index, external.port) : kNoIndex;
  }

  [[nodiscard]] std::size_t get_pool_count() const { return data_.settings.pools.size() + 1; }
  [[nodiscard]] std::string_view get_pool_name(PoolIndex pool) const {
    return pool == 0 ? kDefaultName : data_.settings.pools[pool - 1].name;
  }
  [[nodiscard]] Pairing get_pairing(PoolIndex pool) const {
    return pool == 0 ? data_.settings.pairing : data_.settings.pools[pool - 1].pairing;
  }
  // The pool that takes port blocks from the address. kNoPool if it is excluded, removed or a static
  // address, or no index.
  [[nodiscard]] PoolIndex get_pool(std::uint32_t address_index) const {
    if (address_index < default_address_count_) [[likely]]
      return 0;  // Saves a cache miss.
    return address_index < address_pools_.size() ? address_pools_[address_index] : kNoPool;
  }
  // Whether the new mappings of a subscriber of that class may use the address.
  [[nodiscard]] bool is_usable(std::uint32_t address_index, const ClassPolicy& subscriber_class) const {
    return get_pool(address_index) == subscriber_class.pool && !subscriber_class.is_removed();
  }
  // Whether the mapping of `connection`, with the address `external`, is one that should end: it is on a
  // removed address, or is a dynamic one on an address that is no longer usable.
  [[nodiscard]] bool is_draining_mapping(const Connection& connection, Ipv4Address external,
                                         const ClassPolicy& subscriber_class) const;

  // The block that its class's deterministic pool assigns to the subscriber. kNoIndex if there is none, or if
  // its address is excluded.
  [[nodiscard]] std::uint32_t find_assigned_block(Ipv4Address inside_address) const {
    return formulas_.empty() ? kNoIndex : search_assigned_block(inside_address);
  }
  // The first so many blocks of the address are assigned, also while it drains. The index may be out of
  // range.
  [[nodiscard]] std::uint32_t count_assigned_blocks(std::uint32_t address_index) const {
    return address_index < address_assignments_.size() ? address_assignments_[address_index].block_count : 0;
  }
  [[nodiscard]] bool is_assigned_block(std::uint32_t block) const {
    return !formulas_.empty() &&
           blocks_.get_block_offset(block) < count_assigned_blocks(blocks_.get_address_index(block));
  }
  // False if the block is assigned to another subscriber.
  [[nodiscard]] bool may_own_block(std::uint32_t subscriber, std::uint32_t block) const;

  // Those of the settings, and then the port forwards.
  [[nodiscard]] const std::vector<StaticMapping>& get_static_mappings() const {
    return static_mappings_.get_mappings();
  }
  [[nodiscard]] const StaticMappingIndex& get_static_index() const { return static_mappings_; }
  // The one port of a static mapping that is `endpoint` on `side`.
  [[nodiscard]] std::optional<StaticMapping> find_static_mapping(Side side, packet::Protocol protocol,
                                                                 Endpoint endpoint) const {
    const StaticMapping* mapping = static_mappings_.find_mapping(side, protocol, endpoint);
    return mapping == nullptr ? std::nullopt : std::optional(mapping->select_port(side, endpoint.port));
  }
  [[nodiscard]] bool is_static_address(Side side, Ipv4Address address) const {
    return static_mappings_.find_mapping(side, packet::Protocol::kNone, {address}) != nullptr;
  }
  // The blocks that have an external port of `mapping`.
  [[nodiscard]] BlockSpan find_blocks(const StaticMapping& mapping) const;
  // A batch that is not before the one that added the static mapping of `external`.
  [[nodiscard]] BatchIndex get_mapping_batch(packet::Protocol protocol, Endpoint external) const;
  // The index of the external address of a static mapping of inside_address, with which it should be paired.
  [[nodiscard]] std::optional<std::uint32_t> find_static_address_index(Ipv4Address inside_address) const;

  // A cryptographic hash under the replicated key, so that ports are hard to guess (RFC 6888 REQ-15).
  [[nodiscard]] std::uint64_t compute_keyed_hash(std::uint64_t first, std::uint64_t second) const;
  // Faster and weaker. Its keys are derived, so it tells nothing about compute_keyed_hash().
  [[nodiscard]] const TableHash& get_sender_hash() const { return sender_hash_; }

 private:
  struct AddressAssignment {
    std::uint32_t formula_index = 0;
    std::uint32_t block_count = 0;
  };

  void assign_pools();
  void index_assignments();
  [[nodiscard]] std::uint32_t search_assigned_block(Ipv4Address inside_address) const;
  void number_prefix_slots();

  PolicyData data_;
  BatchIndex batch_ = 0;
  std::uint32_t max_connections_;
  ClassMap class_map_;
  BlockLayout blocks_;
  std::uint32_t default_address_count_ = 0;  // The first elements of address_pools_ that are 0.
  std::vector<PoolIndex> address_pools_;
  AddressRanges subscribers_;
  AddressRanges prefix_ids_;  // Like subscribers_, but finds only those.
  std::uint32_t prefix_end_slot_ = 0;
  std::vector<Ipv4Prefix> exempt_prefixes_;  // Sorted and disjoint.
  std::shared_ptr<const Firewall> firewall_;
  std::vector<AddressState> address_states_;
  AddressRanges addresses_;
  StaticMappingIndex static_mappings_;
  std::vector<AssignmentFormula>
      formulas_;  // As PolicyData::assignments. Without any, the next two are empty.
  std::vector<AddressAssignment> address_assignments_;  // By address index.
  std::vector<std::uint32_t> pool_formula_indexes_;     // By PoolIndex. kNoIndex for a dynamic pool.
  std::unordered_map<std::uint32_t, std::uint32_t> static_address_indexes_;
  std::vector<ReplacedLimits> replaced_limits_;  // All of those after last_unknown_batch_, in log order.
  BatchIndex last_unknown_batch_ = 0;
  // As get_static_mappings(), or empty. kMaxBatchIndex, like a missing element, stands for batch_.
  std::vector<BatchIndex> mapping_batches_;
  const Policy* mapping_batch_source_ = nullptr;  // From inherit_mapping_batches() until set_batch().
  ClassTimeouts timeouts_;
  std::array<std::uint16_t, kMaxClassCount> rule_class_ids_{};  // Firewall::find_class_id(), by class index.
  // The second word of a port's hash is a port, so these are not among those.
  TableHash sender_hash_{[this, index = 0]() mutable { return compute_keyed_hash(index++, UINT64_MAX); }};
};

}  // namespace ftnat::nat
