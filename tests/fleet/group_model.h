// A shard's nodes as their agents see them: who has a state, who reaches whom, and who is the primary.
// Elections take no time. tests/simulation has the real nodes.
#pragma once

#include "base/address_set.h"
#include "fleet/agent_environment.h"

namespace ftnat::fleet {

class GroupModel;

class NodeModel : public NodeProcess {
 public:
  NodeModel(GroupModel& group, config::Config config, NodeIndex index, bool may_bootstrap);
  ~NodeModel() override;

  [[nodiscard]] pid_t get_pid() const override { return 0; }
  void send_signal(int signal_number) override;
  std::optional<int> wait_for_exit(std::uint32_t timeout_ms) override;
  void kill_and_detach(std::uint32_t /*timeout_ms*/) override { crash(); }
  nlohmann::json send_request(const nlohmann::json& request, std::uint32_t timeout_ms) override;
  std::optional<metrics::NodeStatus> try_get_status() override;

  void crash();
  [[nodiscard]] const std::string& get_host() const { return config_.nodes[index_].host; }

  bool is_successor = false;

 private:
  friend class GroupModel;

  // Each has the other's address.
  [[nodiscard]] bool reaches(const NodeModel& peer) const;
  [[nodiscard]] const NodeModel* find_peer(NodeIndex index) const;
  [[nodiscard]] int count_voting_peers() const;
  [[nodiscard]] bool is_caught_up() const { return is_voter_ && !is_leaving_; }

  GroupModel& group_;
  config::Config config_;
  const std::uint32_t table_capacity_ = config_.layout.max_connections;
  const NodeIndex index_;
  const bool may_bootstrap_;
  bool is_running_ = true;
  bool is_voter_ = false;
  bool is_leaving_ = false;
  std::optional<MonotonicNs> catch_up_end_ns_;
};

class GroupModel {
 public:
  // Elects a primary if none has a quorum, and lets its peers catch up.
  void update_roles(MonotonicNs now_ns);
  // Requires a primary.
  void switch_over(NodeIndex target_index);
  // As a recovery from a backup does.
  void restore_addresses(const AddressSet& addresses) { pool_ = pool_ | addresses; }
  // Null if none has a quorum.
  [[nodiscard]] NodeModel* find_primary() const { return primary_; }
  [[nodiscard]] const std::vector<NodeModel*>& get_running_nodes() const { return nodes_; }

  MonotonicNs catch_up_ns = 500 * kMillisecondNs;
  std::uint64_t remaining_block_count = 0;  // The answer to release_addresses.
  std::vector<nlohmann::json> release_requests;
  std::string host_with_uncopied_records;  // Its peers list it in pending_record_sources.

 private:
  friend class NodeModel;

  void elect_primary(NodeModel& node);

  std::vector<NodeModel*> nodes_;
  NodeModel* primary_ = nullptr;
  Epoch epoch_ = 0;
  AddressSet pool_;
  std::int64_t file_version_ = 0;
};

}  // namespace ftnat::fleet
