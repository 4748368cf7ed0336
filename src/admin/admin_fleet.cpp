// The requests that a fleet's agent needs beyond the operator's.
#include "admin/admin_commands.h"
#include "base/address_set.h"
#include "base/errors.h"
#include "config/own_addresses.h"
#include "nat/policy/pool_settings.h"

namespace ftnat::admin {

// A node listens on its old address until it restarts, and a peer with its new address refuses it until then.
void AdminCommands::check_peer_addresses(const std::vector<config::NodeConfig>& nodes) {
  if (!node_.get_config().replication.enabled) return;
  const group::MemberStatus status = node_.get_member_status();
  const std::scoped_lock lock(nodes_mutex_);
  std::optional<NodeIndex> moved_peer;
  int unchanged_count = 0;
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const bool is_self = index == node_.get_index();
    if (!is_self && !status.peers[index].is_reachable) continue;
    if (nodes.at(index).host == nodes_[index].host && nodes.at(index).port == nodes_[index].port) {
      ++unchanged_count;
    } else if (!is_self) {
      moved_peer = index;
    }
  }
  if (!moved_peer || unchanged_count >= 2) return;
  throw InputError(
      fmt::format("node[{}].address: {} still runs at its old address, and the group would have no quorum "
                  "without it; change "
                  "one address at a time while all three nodes run, or stop the group; nothing was applied",
                  *moved_peer, nodes_[*moved_peer].name));
}

void AdminCommands::set_peer_addresses(const nlohmann::json& request,
                                       const std::vector<config::NodeConfig>& nodes) {
  const auto order_lock = peer_address_order_.admit_request(request);
  if (!order_lock) return;
  for (NodeIndex index = 0; node_.get_config().replication.enabled && index < kGroupSize; ++index) {
    if (index == node_.get_index()) continue;
    node_.get_network().set_peer_address(index, nodes.at(index).host, nodes.at(index).port);
    const std::scoped_lock lock(nodes_mutex_);
    // Each member of a fleet has a data directory of its own.
    if (is_fleet_member_ && nodes_[index].data_directory != nodes.at(index).data_directory)
      node_.request_record_copy(index);
    nodes_[index] = nodes.at(index);
  }
  const config::Config& running = node_.get_config();
  const std::scoped_lock lock(nodes_mutex_);
  node_.set_own_addresses(config::collect_own_addresses(running, nodes_));
}

nlohmann::json AdminCommands::reload_peers(const nlohmann::json& request) {
  const std::scoped_lock reload_lock(reload_mutex_);
  const config::Config& running = node_.get_config();
  const config::Config next = request.contains("text")
                                  ? config::parse_config(request["text"].get<std::string>(), running.path)
                                  : config::load_node_list(running.path);
  if (!std::ranges::equal(running.nodes, next.nodes, {}, &config::NodeConfig::name,
                          &config::NodeConfig::name)) {
    throw InputError(running.path.string() + ": the names of the nodes cannot change while the group runs");
  }
  set_peer_addresses(request, next.nodes);
  return nlohmann::json::object();
}

nlohmann::json AdminCommands::set_foreign_addresses(const nlohmann::json& request) {
  std::optional<AddressSet> addresses = parse_address_set(request.at("addresses").get<std::string>());
  if (!addresses) throw InputError(R"("addresses" is not a list of prefixes)");
  if (const auto order_lock = foreign_address_order_.admit_request(request)) {
    node_.set_foreign_addresses(
        {std::move(*addresses), {request.at("file_version"), request.at("granted_address_count")}});
  }
  return nlohmann::json::object();
}

nlohmann::json AdminCommands::release_addresses(const nlohmann::json& request) {
  const std::optional<AddressSet> addresses = parse_address_set(request.at("addresses").get<std::string>());
  if (!addresses) throw InputError(R"("addresses" is not a list of prefixes)");
  const std::scoped_lock reload_lock(reload_mutex_);
  primary::OperatorTask& task = node_.get_operator_task();
  const Epoch epoch = task.get_epoch();
  const auto policy = read_committed_policy(node_);
  if (request.at("file_version").get<std::int64_t>() < policy->get_data().version.file_version)
    throw InputError("the shard enforces a newer fleet file; nothing was released");
  if (const AddressSet pool(policy->get_settings().external_prefixes); pool.overlaps(*addresses)) {
    last_change_ = task.change_settings(nat::restrict_to_addresses(policy->get_settings(), pool - *addresses),
                                        {}, epoch);
    task.wait_for_change(last_change_);
  }
  const auto remaining_block_count = std::make_shared<std::atomic<std::uint64_t>>(0);
  task.wait_for_change(task.release_addresses(*addresses, remaining_block_count));
  return {{"remaining_block_count", remaining_block_count->load()}};
}

nlohmann::json AdminCommands::run_move_step(const nlohmann::json& request) {
  const std::string command = request.at("command");
  const group::AbandonedIncarnation successor{request.value("nonce", std::uint64_t{0}),
                                              request.value("predecessor_nonce", std::uint64_t{0})};
  std::optional<group::AbandonedIncarnation> abandoned;
  node_.run_on_link_task([&](group::Member& member) {
    if (command == "begin_leaving") member.begin_leaving();
    if (command == "abandon_incarnation") abandoned = member.abandon_incarnation();
    if (command == "cancel_leaving") member.cancel_leaving(successor);
  });
  if (!abandoned) return nlohmann::json::object();
  return {{"nonce", abandoned->nonce}, {"predecessor_nonce", abandoned->predecessor_nonce}};
}

nlohmann::json AdminCommands::list_addresses() {
  // A reload whose client has timed out may still add addresses.
  const std::scoped_lock reload_lock(reload_mutex_);
  const group::MemberStatus member = node_.get_member_status();
  const auto policy = read_committed_policy(node_);
  std::vector<nat::PoolRange> ranges = policy->get_data().address_ranges;
  std::ranges::sort(ranges, {}, &nat::PoolRange::first);
  const auto format_addresses = [&](nat::AddressState state) {
    AddressSet addresses;
    for (const nat::PoolRange& range : ranges) {
      if (range.state == state) addresses.append_range(range.first, range.count);
    }
    return to_string(addresses);
  };
  return {{"epoch", member.is_serving ? member.epoch : Epoch{0}},
          {"policy_batch", policy->get_batch()},
          {"file_version", policy->get_data().version.file_version},
          {"active", format_addresses(nat::AddressState::kActive)},
          {"draining", format_addresses(nat::AddressState::kDraining)}};
}

nlohmann::json AdminCommands::show_synced_policy() {
  // Read first: a batch that is on disk is committed, so a later policy with this index is the same one.
  const BatchIndex synced_batch = node_.get_synced_batch();
  BatchIndex policy_batch = 0;
  node_.read_state(
      [&](const nat::NatState& /*state*/, const nat::Policy& policy) { policy_batch = policy.get_batch(); });
  return {{"epoch", node_.get_member_status().epoch},
          {"policy_batch", policy_batch <= synced_batch ? policy_batch : BatchIndex{0}}};
}

}  // namespace ftnat::admin
