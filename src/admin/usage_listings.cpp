#include "admin/usage_listings.h"

#include <queue>

#include "admin/admin_queries.h"
#include "admin/drop_reports.h"
#include "audit/request_members.h"
#include "nat/records.h"

namespace ftnat::admin {
namespace {

constexpr std::uint64_t kDefaultRowCount = 20;
constexpr std::uint64_t kMaxRowCount = nat::kMaxExternalAddressCount;
constexpr std::chrono::milliseconds kRateInterval(400);

// Calls visit() for each position below count_positions(policy), in reads that delay no snapshot load.
template <class Visitor>
void scan_state(NodeControl& node, const std::function<std::uint32_t(const nat::Policy&)>& count_positions,
                std::uint32_t step_count, Visitor visit) {
  std::uint32_t position = 0;
  std::uint32_t end = 1;
  while (position < end) {
    check_client();
    node.read_state([&](const nat::NatState& state, const nat::Policy& policy) {
      end = count_positions(policy);
      for (const std::uint32_t step_end = std::min(end, position + step_count); position < step_end;
           ++position)
        visit(state, policy, position);
    });
  }
}

// The indexes with the highest values. Of equal ones, the lower index wins.
class TopList {
 public:
  explicit TopList(std::size_t limit) : limit_(limit) {}

  void add_entry(std::uint64_t value, std::uint32_t index) {
    ++added_count_;
    if (entries_.size() == limit_) {
      if (value <= entries_.top().first) return;
      entries_.pop();
    }
    entries_.emplace(value, ~index);
  }
  [[nodiscard]] std::uint64_t get_added_count() const { return added_count_; }
  // Pairs of a value and its index, highest first.
  std::vector<std::pair<std::uint64_t, std::uint32_t>> take_entries() {
    std::vector<Entry> sorted(entries_.size());
    for (; !entries_.empty(); entries_.pop())
      sorted[entries_.size() - 1] = {entries_.top().first, ~entries_.top().second};
    return sorted;
  }

 private:
  using Entry = std::pair<std::uint64_t, std::uint32_t>;

  const std::size_t limit_;
  std::uint64_t added_count_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
};

// The position of the request's "sort" in `keys`, whose first is the default.
template <class Key>
Key parse_sort_key(const nlohmann::json& request, const std::vector<std::string>& keys) {
  const auto key = std::ranges::find(keys, request.value("sort", keys.front()));
  if (key == keys.end()) throw InputError(fmt::format("sort: expected one of {}", fmt::join(keys, ", ")));
  return static_cast<Key>(key - keys.begin());
}

std::optional<std::uint32_t> parse_pool_address(const nat::Policy& policy, const nlohmann::json& request,
                                                const std::string& name) {
  const std::string text = request.value(name, "");
  if (text.empty()) return std::nullopt;
  const std::optional<Ipv4Address> address = parse_address(text);
  if (const auto index = address ? policy.find_address_index(*address) : std::nullopt) return index;
  throw InputError(fmt::format("{:.100} is not an address of any pool", text));
}

enum class SubscriberKey : std::uint8_t { kConnections, kPorts, kBytes, kPackets, kByteRate, kPacketRate };

std::uint64_t read_subscriber_key(const nat::NatState& state, const nat::Policy& policy, std::uint32_t index,
                                  SubscriberKey key) {
  if (key == SubscriberKey::kConnections) return state.subscribers.get_derived(index).connection_count.get();
  if (key == SubscriberKey::kPorts) return state.subscribers.get_derived(index).port_count.get();
  const nat::CounterRow outbound = state.load_traffic(policy, index, Side::kInside);
  const nat::CounterRow inbound = state.load_traffic(policy, index, Side::kOutside);
  return key == SubscriberKey::kBytes || key == SubscriberKey::kByteRate
             ? outbound.byte_count + inbound.byte_count
             : outbound.packet_count + inbound.packet_count;
}

nlohmann::json describe_subscriber_use(const nat::NatState& state, const nat::Policy& policy,
                                       std::uint32_t index) {
  nlohmann::json row = {
      {"address", state.format_subscriber(policy, index)},
      {"connections", read_subscriber_key(state, policy, index, SubscriberKey::kConnections)},
      {"ports", read_subscriber_key(state, policy, index, SubscriberKey::kPorts)},
      {"bytes", read_subscriber_key(state, policy, index, SubscriberKey::kBytes)},
      {"packets", read_subscriber_key(state, policy, index, SubscriberKey::kPackets)}};
  if (const nat::ClassPolicy& subscriber_class = state.find_class(policy, index);
      !subscriber_class.is_removed())
    row["class"] = policy.get_class_name(subscriber_class.index);
  // A subscriber with a static address may be paired with another one, of which it uses no port.
  const Ipv4Address inside_address = policy.get_numbering().get_address(index);
  const std::uint32_t address_index =
      policy.is_static_address(Side::kInside, inside_address)
          ? policy.find_static_address_index(inside_address).value_or(nat::kNoIndex)
          : state.subscribers.load(index).row.get_paired_index();
  if (address_index < policy.get_address_count())
    row["external_address"] = to_string(policy.get_address(address_index));
  return row;
}

// The subscribers that hold a port block, a static mapping, or a GRE or ESP connection of that address.
std::vector<bool> mark_holders(NodeControl& node, std::uint32_t address_index) {
  constexpr std::uint32_t kSlotStepCount = 16384;
  std::vector<bool> is_holder;
  Ipv4Address address;
  std::uint32_t end_slot = 0;
  node.read_state([&](const nat::NatState& state, const nat::Policy& policy) {
    is_holder.resize(state.subscribers.get_slot_count());
    if (address_index >= policy.get_address_count()) return;
    const nat::BlockLayout& blocks = policy.get_blocks();
    for (std::uint32_t block = blocks.get_first_block(address_index);
         block < blocks.get_first_block(address_index + 1); ++block) {
      if (const std::uint32_t owner = state.pool.get_owner(block);
          owner < is_holder.size() && !state.pool.is_spare(block))
        is_holder[owner] = true;
    }
    address = policy.get_address(address_index);
    for (const nat::StaticMapping& mapping : policy.get_static_mappings()) {
      if (mapping.external.address != address) continue;
      if (const auto index = policy.get_numbering().find_index(mapping.inside.address);
          index && *index < is_holder.size())
        is_holder[*index] = true;
    }
    if (state.pool.count_portless_connections(address_index) != 0) end_slot = state.get_connection_end_slot();
  });
  scan_state(
      node, [&](const nat::Policy& /*policy*/) { return end_slot; }, kSlotStepCount,
      [&](const nat::NatState& state, const nat::Policy& /*policy*/, std::uint32_t slot) {
        if (slot >= state.get_connection_end_slot()) return;  // A fetch has replaced the state.
        const nat::Connection row = state.connections.load(slot).row;
        if (row.kind == nat::ConnectionKind::kSharedPortless && row.subscriber < is_holder.size() &&
            row.get_local_endpoint(Side::kOutside).address == address)
          is_holder[row.subscriber] = true;
      });
  return is_holder;
}

enum class AddressKey : std::uint8_t { kUse, kSubscribers, kDrops, kAddress };

std::uint32_t count_holders(const nat::NatState& state, std::uint32_t index) {
  return state.pool.addresses.get_derived(index).holder_count.load(std::memory_order_relaxed);
}

nlohmann::json describe_address_use(const nat::NatState& state, const nat::Policy& policy,
                                    std::uint32_t index) {
  const nat::BlockLayout& blocks = policy.get_blocks();
  const std::uint32_t block_count = blocks.get_blocks_per_address(index);
  const std::uint32_t used_count = state.pool.count_allocated_blocks(index);
  std::uint32_t port_count = 0;
  for (std::uint32_t block = blocks.get_first_block(index); block < blocks.get_first_block(index + 1);
       ++block)
    port_count += state.pool.count_bound_ports(blocks, block);
  const std::uint32_t spare_count = state.pool.count_spare_blocks(index);
  const nat::PoolIndex pool = policy.get_pool(index);
  constexpr std::array kUnpooledStateNames{"draining", "static", "quarantined", "excluded"};
  const std::optional<UnpooledState> unpooled_state = find_unpooled_state(policy, index);
  // See PortPool::is_kept_for_others().
  const char* const status = unpooled_state ? kUnpooledStateNames[static_cast<std::size_t>(*unpooled_state)]
                             : policy.count_assigned_blocks(index) == block_count  ? "assigned"
                             : !state.pool.is_available(index) && spare_count == 0 ? "full"
                             : used_count >= block_count - block_count / 16        ? "nearly_full"
                                                                                   : "available";
  nlohmann::json row = {{"address", to_string(policy.get_address(index))},
                        {"state", status},
                        {"block_size", blocks.get_block_size(blocks.get_first_block(index))},
                        {"total_blocks", block_count},
                        {"used_blocks", used_count},
                        {"spare_blocks", spare_count},
                        {"used_ports", port_count},
                        {"subscribers", count_holders(state, index)}};
  if (pool != nat::kNoPool) row["pool"] = policy.get_pool_name(pool);
  return row;
}

}  // namespace

nlohmann::json list_subscribers(NodeControl& node, const nlohmann::json& request,
                                const AdminLineSink& write_line) {
  constexpr std::uint32_t kStepCount = 16384;
  const std::vector<std::string> keys = {"connections", "ports",       "bytes",
                                         "packets",     "bytes_per_s", "packets_per_s"};
  const auto key = parse_sort_key<SubscriberKey>(request, keys);
  TopList top(audit::parse_integer_member(request, "limit", kDefaultRowCount, 1, kMaxRowCount));
  const std::shared_ptr<const nat::Policy> first_policy = read_committed_policy(node);
  const std::string class_name = request.value("class", "");
  if (!class_name.empty() && class_name != nat::kDefaultName &&
      std::ranges::count(first_policy->get_settings().classes, class_name, &nat::SubscriberClass::name) == 0)
    throw InputError(fmt::format("no class has the name \"{:.100}\"", class_name));
  const auto address_index = parse_pool_address(*first_policy, request, "external");
  const std::vector<bool> is_holder =
      address_index ? mark_holders(node, *address_index) : std::vector<bool>();
  const auto count_subscribers = [](const nat::Policy& policy) { return policy.get_numbering().get_count(); };

  // A rate is the difference of two scans, which take equally long.
  const bool is_rate = key >= SubscriberKey::kByteRate;
  std::vector<std::uint64_t> earlier_values;
  const auto start_time = std::chrono::steady_clock::now();
  if (is_rate) {
    earlier_values.reserve(count_subscribers(*first_policy));
    scan_state(node, count_subscribers, kStepCount,
               [&](const nat::NatState& state, const nat::Policy& policy, std::uint32_t index) {
                 earlier_values.push_back(read_subscriber_key(state, policy, index, key));
               });
    std::this_thread::sleep_until(start_time + kRateInterval);
  }
  const std::chrono::duration<double> interval = std::chrono::steady_clock::now() - start_time;
  scan_state(node, count_subscribers, kStepCount,
             [&](const nat::NatState& state, const nat::Policy& policy, std::uint32_t index) {
               if (address_index && (index >= is_holder.size() || !is_holder[index])) return;
               std::uint64_t value = read_subscriber_key(state, policy, index, key);
               if (index < earlier_values.size()) value -= std::min(value, earlier_values[index]);
               if ((value != 0 || address_index) &&
                   (class_name.empty() ||
                    policy.get_class_name(state.find_class(policy, index).index) == class_name))
                 top.add_entry(value, index);
             });

  const auto entries = top.take_entries();
  nlohmann::json rows = nlohmann::json::array();
  scan_state(
      node, [&](const nat::Policy& /*policy*/) { return entries.size(); }, 256,
      [&](const nat::NatState& state, const nat::Policy& policy, std::uint32_t position) {
        const auto [value, index] = entries[position];
        if (index >= count_subscribers(policy)) return;  // An undo has removed it.
        rows.push_back(describe_subscriber_use(state, policy, index));
        rows.back()[keys[static_cast<std::size_t>(key)]] =
            is_rate ? static_cast<std::uint64_t>(static_cast<double>(value) / interval.count()) : value;
      });
  for (const nlohmann::json& row : rows) write_line(format_admin_line(row));
  return {{"count", rows.size()}, {"matching_count", top.get_added_count()}};
}

nlohmann::json list_pool_addresses(NodeControl& node, RequestForwarder& forwarder,
                                   const nlohmann::json& request, const AdminLineSink& write_line) {
  const auto key = parse_sort_key<AddressKey>(request, {"use", "subscribers", "drops", "address"});
  TopList top(audit::parse_integer_member(request, "limit", kDefaultRowCount, 1, kMaxRowCount));
  const std::shared_ptr<const nat::Policy> first_policy = read_committed_policy(node);
  const auto address_index = parse_pool_address(*first_policy, request, "address");
  const std::string pool_name = request.value("pool", "");
  if (!pool_name.empty() && pool_name != nat::kDefaultName &&
      std::ranges::count(first_policy->get_settings().pools, pool_name, &nat::AddressPool::name) == 0)
    throw InputError(fmt::format("no pool has the name \"{:.100}\"", pool_name));
  PoolDrops drops = collect_pool_drops(node, forwarder);
  const auto count_drops = [&](Ipv4Address address) -> std::uint64_t {
    const auto entry = drops.packet_counts.find(address);
    return entry == drops.packet_counts.end() ? 0 : entry->second;
  };
  scan_state(node, &nat::Policy::get_address_count, 4096,
             [&](const nat::NatState& state, const nat::Policy& policy, std::uint32_t index) {
               const nat::PoolIndex pool = policy.get_pool(index);
               if (policy.get_address_state(index) == nat::AddressState::kRetired ||
                   address_index.value_or(index) != index ||
                   (!pool_name.empty() && (pool == nat::kNoPool || policy.get_pool_name(pool) != pool_name)))
                 return;
               const Ipv4Address address = policy.get_address(index);
               const std::uint64_t use = (std::uint64_t{state.pool.count_allocated_blocks(index)} << 32) /
                                         policy.get_blocks().get_blocks_per_address(index);
               top.add_entry(key == AddressKey::kUse           ? use
                             : key == AddressKey::kSubscribers ? count_holders(state, index)
                             : key == AddressKey::kDrops       ? count_drops(address)
                                                               : ~address.value,
                             index);
             });
  const auto entries = top.take_entries();
  nlohmann::json rows = nlohmann::json::array();
  scan_state(
      node, [&](const nat::Policy& /*policy*/) { return entries.size(); }, 16,
      [&](const nat::NatState& state, const nat::Policy& policy, std::uint32_t position) {
        const std::uint32_t index = entries[position].second;
        if (index >= policy.get_address_count() ||
            policy.get_address_state(index) == nat::AddressState::kRetired)
          return;
        rows.push_back(describe_address_use(state, policy, index));
        rows.back()["dropped_packets"] = count_drops(policy.get_address(index));
      });
  nlohmann::json reply = {{"count", rows.size()},
                          {"matching_count", top.get_added_count()},
                          {"absent_nodes", drops.absent_nodes}};
  if (address_index) reply.update(collect_drops(node, forwarder, request["address"]));
  for (const nlohmann::json& row : rows) write_line(format_admin_line(row));
  return reply;
}

}  // namespace ftnat::admin
