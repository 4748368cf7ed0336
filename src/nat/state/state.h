// All state of the NAT, shared by all workers. The rows of the tables and the policy are the logged
// state; the indexes, counts and schedules are derived from them and rebuilt after a snapshot is loaded.
#pragma once

#include <mutex>

#include "base/thread_pool.h"
#include "log/worker_gate.h"
#include "nat/policy/policy_undo.h"
#include "nat/policy/rule_compiler.h"
#include "nat/policy/table_demand.h"
#include "nat/pool/port_pool.h"
#include "nat/pool/port_reservations.h"
#include "nat/state/bindings.h"
#include "nat/state/closed_mappings.h"
#include "nat/state/counter_table.h"
#include "nat/state/flow_index.h"
#include "nat/state/foreign_addresses.h"
#include "nat/state/mapping_table.h"
#include "nat/state/own_addresses.h"
#include "nat/state/slot_allocator.h"

namespace ftnat::nat {

// The inputs whose lines are prefetched together. Each has up to ten, on as many pages, so a larger group
// evicts its own lines and TLB entries (journal/connection-cost.md).
constexpr std::size_t kPrefetchGroupSize = 64;

// Identifies the rules that turn an input into its logged result. A release that changes any result takes the
// next value, modulo BatchHeader::kRulesIdCount. A replica stores the logged rows of other rules.
constexpr unsigned kRulesId = 1;

// The BatchHeader::flags that name these rules.
constexpr std::uint64_t kRulesFlags = std::uint64_t{kRulesId} << log::BatchHeader::kRulesIdShift;

// The result of a look-up. `slot` is kNoSlot after a miss.
struct FoundConnection {
  std::uint32_t slot = kNoSlot;
  log::RowTable<Connection>::Version version{};
};

struct ReservationVersion {
  Reservations row;
  BatchIndex batch;  // Not before their last change.
};

class NatState {
 public:
  // Each thread that changes the state has its own writer index below writer_count. Touches no memory.
  // `random` keys the hashes of the indexes.
  NatState(NatLayout nat_layout, std::size_t writer_count, const RandomSource& random = generate_random_word);
  // Commits the memory that depends only on the layout.
  void prefault() const;
  // Commits the rest of what `policy` needs. Any thread may call it, before or after install_policy().
  void prefault_tables(const Policy& policy) const;
  [[nodiscard]] std::size_t estimate_size_bytes(const TableDemand& demand) const;
  [[nodiscard]] std::size_t get_writer_count() const { return writer_count_; }

  // For writers and workers, which never run during install_policy(). There must be a policy.
  [[nodiscard]] const Policy& get_policy() const { return *policy_; }
  // Likewise. The tables never shrink, so after an undo they may have more slots.
  [[nodiscard]] const AddressRanges& get_numbering() const { return policy_->get_numbering(); }
  // For other threads. Null before the first policy batch.
  [[nodiscard]] std::shared_ptr<const Policy> share_policy() const;
  // The same, or else the one that clear() removed. A repeated fetch reuses its compiled rules, since the
  // sender may time out while they compile.
  [[nodiscard]] std::shared_ptr<const Policy> share_last_policy() const;
  void install_policy(std::shared_ptr<const Policy> policy);
  // The part of that which gives the subscribers of `policy` their slots.
  void extend_tables(const Policy& policy);
  // These two are for any thread.
  [[nodiscard]] std::uint32_t get_slot_numbering_id() const {
    const auto policy = share_policy();
    return policy ? policy->get_data().slot_numbering_id : 0;
  }
  [[nodiscard]] bool has_exempt_connections() const {
    return exempt_count_.load(std::memory_order_relaxed) != 0;
  }
  // The connections with Connection::kUnverified. For any thread.
  [[nodiscard]] std::uint32_t get_unverified_count() const {
    return unverified_count_.load(std::memory_order_relaxed);
  }

  // The subscriber of a connection with this inside address, which may be a host ID.
  [[nodiscard, gnu::always_inline]] std::optional<std::uint32_t> find_subscriber(
      Ipv4Address inside_address) const {
    if (!is_host_id(inside_address)) [[likely]]
      return get_numbering().find_index(inside_address);
    const std::uint32_t owner = bindings.hosts.load(get_host_slot(inside_address)).row.owner;
    return owner != 0 ? std::optional(owner - 1) : std::nullopt;
  }
  [[nodiscard, gnu::always_inline]] const ClassPolicy& find_class(std::uint32_t subscriber) const {
    return find_class(*policy_, subscriber);
  }
  // These seven are for any thread. The third is empty for an IPv4 subscriber, and for a free index.
  [[nodiscard, gnu::always_inline]] const ClassPolicy& find_class(const Policy& policy,
                                                                  std::uint32_t subscriber) const {
    const ClassPolicy& subscriber_class = policy.find_class(subscriber);
    if (subscriber_class.is_by_prefix) [[unlikely]]
      return find_ipv6_class(policy, subscriber);
    return subscriber_class;
  }
  // The class whose firewall rules, filtering and timeouts apply to a new connection of inside_address. It is
  // subscriber_class, unless a reload of the prefix length has left an IPv6 host with its old subscriber.
  [[nodiscard, gnu::always_inline]] const ClassPolicy& find_connection_class(
      std::uint32_t subscriber, Ipv4Address inside_address, const ClassPolicy& subscriber_class) const {
    if (!is_host_id(inside_address)) [[likely]]
      return subscriber_class;
    return find_host_class(subscriber, inside_address, subscriber_class);
  }
  [[nodiscard]] std::optional<Ipv6Prefix> find_prefix(const Policy& policy, std::uint32_t subscriber) const;
  [[nodiscard]] SubscriberName get_subscriber_name(const Policy& policy, std::uint32_t subscriber) const;
  [[nodiscard]] std::string format_subscriber(const Policy& policy, std::uint32_t subscriber) const {
    return format_subscriber_name(get_subscriber_name(policy, subscriber));
  }
  // The bound subscriber that contains `address`. Takes Bindings::lock.
  [[nodiscard]] std::optional<std::uint32_t> find_ipv6_subscriber(const Policy& policy,
                                                                  Ipv6Address address) const;
  // An IPv6 subscriber's counters start at its binding.
  [[nodiscard]] CounterRow load_traffic(const Policy& policy, std::uint32_t subscriber, Side side) const;
  // Whether the IPv6 subscriber has no host and no port block. The caller holds its lock.
  [[nodiscard]] bool is_idle_prefix(std::uint32_t subscriber) const;

  // Whether it has a row of ConnectionKind::kSharedPortless. The caller holds its lock.
  [[nodiscard]] bool has_portless_connection(std::uint32_t subscriber) const {
    return subscribers.get_derived(subscriber).connection_count.get() != 0 &&
           portless_counts_[subscriber] != 0;
  }

  // Without the subscriber's lock, the two sets may be of different times.
  [[nodiscard]] ReservationVersion load_reservations(std::uint32_t subscriber) const {
    const auto [row, batch] = subscribers.load(subscriber);
    const SubscriberDetailRow details = subscriber_details.load(subscriber).row;
    return {{{row.first_set, details.second_set},
             details.unsynced_batch,
             details.active_tick,
             details.has_reported_spare_blocks},
            batch};
  }

  // Takes no lock. A miss is final only under the lock of the key's subscriber.
  [[nodiscard]] FoundConnection find_connection(const packet::FlowKey& key) const;
  // The same, and faster if the connection is in predicted_slot.
  [[nodiscard, gnu::always_inline]] FoundConnection find_connection(const packet::FlowKey& key,
                                                                    std::uint32_t predicted_slot) const {
    FoundConnection found{predicted_slot, connections.load(predicted_slot)};
    if (!found.version.row.has_key(key)) found = find_connection(key);
    return found;
  }
  // These keep the derived state in step with the connection rows, under the subscriber's lock.
  // These two return the block in which they can have reserved a port implicitly, or kNoIndex.
  std::uint32_t link_connection(std::uint32_t slot, const Connection& connection);
  std::uint32_t unlink_connection(std::uint32_t slot, const Connection& connection);
  // The first, but it leaves the flow index to the caller. See StagedRow for the fields that it may read.
  std::uint32_t link_connection_without_keys(const Connection& connection);
  // The lines that the first two need. Returns the connection's block, or kNoIndex.
  std::uint32_t add_link_prefetches(const Connection& connection, PrefetchList& list) const;
  // The part of those lines that belongs to the connection's mapping.
  std::uint32_t add_mapping_prefetches(const Connection& connection, PrefetchList& list) const;
  // The subscriber's root block, and the one in which it binds a port next. Reads its first row.
  void add_open_block_prefetches(std::uint32_t subscriber, PrefetchList& list) const;
  // Whether its next new mapping is likely to need its second row. Reads the first.
  [[nodiscard]] bool may_need_details(std::uint32_t subscriber) const;
  // The block of its second set of reserved ports. Reads its second row.
  void add_second_set_prefetches(std::uint32_t subscriber, PrefetchList& list) const;
  // Updates what is derived from a connection's flags: its filter permission and its subscriber's counts.
  void update_flag_state(const Connection& before, const Connection& after);
  // Whether the indexes have what link_connection() has added for the used row in `slot`. The caller holds
  // the lock of its subscriber.
  [[nodiscard]] bool has_index_entries(const Policy& policy, std::uint32_t slot,
                                       const Connection& connection) const;
  // For the sweeper that has the page: schedules the rows that this node has not changed as the primary.
  void complete_expiry_page(std::size_t page);
  // The inside endpoint that a permission admits inbound_key to. A connection gives the permission of the
  // filtering with which it opened, but none counts while its class has none, and no closed full cone
  // (closed_cones.h). The caller holds
  // the lock of `subscriber`, who owns the key's port.
  [[nodiscard]] std::optional<Endpoint> find_permitted_endpoint(std::uint32_t subscriber,
                                                                const packet::FlowKey& inbound_key) const;

  // The batch and the row of the PCP mapping that admits inbound_key, under the same lock.
  [[nodiscard]] std::optional<ConnectionTable::Version> find_pcp_mapping(
      std::uint32_t subscriber, const packet::FlowKey& inbound_key) const;

  // These need exclusive access.
  void clear();
  // Builds the derived state of loaded rows. Returns false if the rows contradict each other.
  bool rebuild_derived_state(std::size_t thread_count, std::span<const int> cpus = {});
  // Equal on two nodes if their logged state and what is derived from it are equal. Excludes the counters.
  // Without covers_slots, it does not depend on the order in which the connections opened.
  [[nodiscard]] std::uint64_t compute_digest(bool covers_slots = true) const;

  // Calls visit(table, end_slot) with the table of table_index and the end of its slots in use.
  template <class Visitor>
  void visit_table(std::uint32_t table_index, Visitor visit) {
    if (table_index == kCounterTable) visit(counters, counters.get_slot_count());
    if (table_index == kSubscriberTable) visit(subscribers, subscribers.get_slot_count());
    if (table_index == kSubscriberDetailTable) visit(subscriber_details, subscriber_details.get_slot_count());
    if (table_index == kAddressTable) visit(pool.addresses, pool.get_address_count());
    if (table_index == kConnectionTable) visit(connections, get_connection_end_slot());
    if (table_index == kBlockTable) visit(pool.blocks, pool.get_block_count());
    if (table_index == kQuarantineTable) visit(pool.quarantined_ports, pool.get_quarantined_group_count());
    if (table_index == kQuarantineDetailTable)
      visit(pool.quarantine_details, pool.get_quarantine_detail_count());
    if (table_index == kPrefixTable) visit(bindings.prefixes, bindings.prefixes.get_slot_count());
    if (table_index == kHostTable) visit(bindings.hosts, bindings.hosts.get_slot_count());
  }
  [[nodiscard]] std::uint32_t get_connection_end_slot() const { return slots.get_end_slot(); }

  const NatLayout layout;
  unsigned rules_id = kRulesId;  // It does not change once the state has a policy.
  OwnAddresses own_addresses{layout.own_addresses};
  SharedForeignAddresses foreign_addresses;
  ClosedMappings closed_mappings;
  // On the primary, before a subscriber's lock. Of two rows of a hairpin, the later opening sees the earlier.
  alignas(kCacheLineBytes) SpinLock hairpin_lock;
  alignas(kCacheLineBytes) log::CaptureSet captures;
  log::WorkerGate worker_gate;
  ThreadPool replay_pool;  // Its thread indexes are writer indexes.
  CounterTable counters;
  SubscriberTable subscribers;
  SubscriberDetailTable subscriber_details;
  ConnectionTable connections;
  PortPool pool;
  FlowIndex flow_index;
  MappingTable mappings;
  MappingTable permissions;  // Its memory is committed only for a policy that has any.
  SlotAllocator slots;
  ExpirySchedule expiries;  // By connection slot.
  Bindings bindings;
  PolicyUndo policy_undo;
  RuleStage rule_stage;
  RuleCompiler rule_compiler;

 private:
  [[nodiscard]] const ClassPolicy& find_ipv6_class(const Policy& policy, std::uint32_t subscriber) const;
  [[nodiscard]] const ClassPolicy& find_host_class(std::uint32_t subscriber, Ipv4Address host_id,
                                                   const ClassPolicy& subscriber_class) const;
  [[nodiscard]] bool has_closed_cone(Ipv4Address inside_address) const;
  // The local address of inbound_key is in the pool.
  [[nodiscard]] MappingKey get_permission_key(const packet::FlowKey& inbound_key, Filtering filtering) const;
  void count_shared_portless(const Connection& connection, int change);
  void count_exempt_connection(const Connection& connection, int change);

  std::size_t writer_count_;
  LargeArray<std::uint32_t> portless_counts_{kMaxSubscriberCount};  // By subscriber, under its lock.
  std::shared_ptr<const Policy> policy_;
  alignas(kCacheLineBytes) mutable WatchedMutex policy_mutex_;
  std::shared_ptr<const Policy> cleared_policy_ GUARDED_BY(policy_mutex_);
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> exempt_count_{0};  // Relaxed: it orders nothing.
  std::atomic<std::uint32_t> unverified_count_{
      0};  // Relaxed: only a limit reads it, which need not be exact.
};

inline MappingKey get_mapping_key(const Connection& connection) {
  return MappingKey::for_mapping(connection.subscriber, connection.protocol,
                                 connection.get_local_endpoint(Side::kInside));
}

inline std::uint32_t NatState::add_mapping_prefetches(const Connection& connection,
                                                      PrefetchList& list) const {
  mappings.add_prefetches(get_mapping_key(connection), list);
  if (connection.has_flag(Connection::kExtended)) [[unlikely]]
    list.add_write(
        bindings.hosts.locate(get_host_slot(connection.get_local_endpoint(Side::kInside).address)));
  const std::uint32_t block = policy_->find_block(connection.get_local_endpoint(Side::kOutside));
  if (block == kNoIndex) return block;
  list.add_write(pool.blocks.locate(block));
  list.add_write(
      pool.locate_tcp_bitmap(pool.get_port_group(block, connection.get_local_endpoint(Side::kOutside).port)),
      connection.protocol == packet::Protocol::kTcp);
  return block;
}

}  // namespace ftnat::nat
