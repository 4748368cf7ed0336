#include "tests/fleet/group_model.h"

#include <csignal>

#include "fleet/address_ledger.h"
#include "fleet/state.h"
#include "group/epoch.h"

namespace ftnat::fleet {

NodeModel::NodeModel(GroupModel& group, config::Config config, NodeIndex index, bool may_bootstrap)
    : group_(group), config_(std::move(config)), index_(index), may_bootstrap_(may_bootstrap) {
  group_.nodes_.push_back(this);
}

NodeModel::~NodeModel() { crash(); }

void NodeModel::crash() {
  is_running_ = false;
  std::erase(group_.nodes_, this);
  if (group_.primary_ == this) group_.primary_ = nullptr;
}

void NodeModel::send_signal(int signal_number) {
  if (signal_number != SIGCONT) crash();
}

std::optional<int> NodeModel::wait_for_exit(std::uint32_t /*timeout_ms*/) {
  return is_running_ ? std::nullopt : std::optional(1);
}

bool NodeModel::reaches(const NodeModel& peer) const {
  const auto has_same_address = [&](NodeIndex index) {
    return config_.nodes[index].host == peer.config_.nodes[index].host &&
           config_.nodes[index].port == peer.config_.nodes[index].port;
  };
  return peer.index_ != index_ && has_same_address(index_) && has_same_address(peer.index_);
}

const NodeModel* NodeModel::find_peer(NodeIndex index) const {
  for (const NodeModel* node : group_.nodes_) {
    if (node->index_ == index && reaches(*node)) return node;
  }
  return nullptr;
}

int NodeModel::count_voting_peers() const {
  return std::ranges::count_if(group_.nodes_,
                               [&](const NodeModel* node) { return node->is_caught_up() && reaches(*node); });
}

nlohmann::json NodeModel::send_request(const nlohmann::json& request, std::uint32_t /*timeout_ms*/) {
  if (!is_running_) throw std::runtime_error("the node does not run");
  const std::string command = request.at("command");
  if (request.contains("text"))
    config_ = config::parse_config(request["text"].get<std::string>(), config_.path);
  if (command == "begin_leaving" || command == "cancel_leaving") is_leaving_ = command == "begin_leaving";
  if (command == "abandon_incarnation" && !is_voter_) return group::AbandonedIncarnation{.nonce = 1};
  if (command == "switchover")
    group_.switch_over(config::find_node(config_, request.at("target").get<std::string>()));
  if (command == "release") return {{"format_level", nat::get_release_format_level()}};
  if (command == "limits")
    return {{"limits", {{config_.nodes[index_].name, {{"connection_capacity", table_capacity_}}}}}};
  if (command == "release_addresses") {
    if (!group_.primary_) throw std::runtime_error("the group has no primary");
    group_.release_requests.push_back(request);
    return {{"remaining_block_count", group_.remaining_block_count}};
  }
  if (command == "reload") {
    group_.pool_ = AddressSet(config_.nat.external_prefixes);
    group_.file_version_ = request.at("file_version");
  }
  return {{"is_applied", true},     {"epoch", group_.epoch_.get_value()},
          {"policy_batch", 1},      {"file_version", group_.file_version_},
          {"active", group_.pool_}, {"draining", AddressSet()}};
}

std::optional<metrics::NodeStatus> NodeModel::try_get_status() {
  if (!is_running_) return std::nullopt;
  metrics::NodeStatus status;
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const NodeModel* peer = find_peer(index);
    if (index != index_)
      status.peers.push_back({config_.nodes[index].name, peer != nullptr, peer && peer->is_caught_up()});
    if (index != index_ && config_.nodes[index].host == group_.host_with_uncopied_records)
      status.pending_record_sources = {config_.nodes[index].name};
  }
  const NodeModel* primary = group_.primary_;
  if (is_voter_) status.epoch = group_.epoch_;
  if (!primary || (primary != this && !reaches(*primary))) return status;
  status.is_serving = primary == this;
  status.role = status.is_serving ? group::Role::kPrimary
                : is_voter_       ? group::Role::kReplica
                                  : group::Role::kJoining;
  status.health = is_caught_up() ? Health::kHealthy : Health::kWithdrawn;
  status.can_take_over = is_caught_up() && !status.is_serving;
  status.is_protected = is_caught_up() && primary->count_voting_peers() == 2;
  return status;
}

void GroupModel::update_roles(MonotonicNs now_ns) {
  for (NodeModel* node : nodes_) {
    if (epoch_ != 0 || !node->may_bootstrap_ || nodes_.size() < kGroupSize) continue;
    for (NodeModel* member : nodes_) member->is_voter_ = true;
    pool_ = AddressSet(node->config_.nat.external_prefixes);
    elect_primary(*node);
  }
  const auto has_quorum = [](const NodeModel* node) {
    return node->is_caught_up() && node->count_voting_peers() > 0;
  };
  if (primary_ && !has_quorum(primary_)) primary_ = nullptr;
  if (const auto candidate = std::ranges::find_if(nodes_, has_quorum); !primary_ && candidate != nodes_.end())
    elect_primary(**candidate);
  for (NodeModel* node : nodes_) {
    if (primary_ && node->reaches(*primary_)) {
      node->catch_up_end_ns_ = node->catch_up_end_ns_.value_or(now_ns + catch_up_ns);
      node->is_voter_ |= now_ns >= *node->catch_up_end_ns_;
    } else {
      node->catch_up_end_ns_.reset();
    }
  }
}

void GroupModel::switch_over(NodeIndex target_index) {
  const auto target = std::ranges::find(nodes_, primary_ ? primary_->find_peer(target_index) : nullptr);
  if (target == nodes_.end()) throw std::runtime_error("the target is not a caught-up replica");
  elect_primary(**target);
}

void GroupModel::elect_primary(NodeModel& node) {
  primary_ = &node;
  epoch_ = group::get_next_owned_epoch(epoch_, node.index_);
}

}  // namespace ftnat::fleet
