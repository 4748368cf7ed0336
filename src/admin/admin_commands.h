// The requests of the admin socket. docs/api.md lists them.
#pragma once

#include "admin/admin_socket.h"
#include "admin/config_monitor.h"
#include "admin/request_forwarder.h"
#include "admin/request_order.h"
#include "admin/unconfirmed_removals.h"
#include "metrics/node_status.h"

namespace ftnat::admin {

// Any thread may call its functions.
class AdminCommands {
 public:
  // With is_fleet_member, only a reload that states its file's version may change the settings.
  explicit AdminCommands(NodeControl& node, bool is_fleet_member = false)
      : node_(node),
        is_fleet_member_(is_fleet_member),
        reload_check_(node),
        config_monitor_(node, reload_check_),
        nodes_(node.get_config().nodes),
        peer_limits_(node, std::bind_front(&AdminCommands::get_nodes, this)),
        forwarder_(node, std::bind_front(&AdminCommands::run_local_request, this),
                   [this] { return describe_state(node_.get_operator_task().get_epoch()); }) {}

  // Once the node has joined its group.
  void start_polling_peers();
  // One step of the thread that start_polling_peers() starts for nat.max_connections. Returns false once the
  // limit of this node's start no longer waits.
  bool poll_pending_limit();
  // Whether that limit was in force, or another one has replaced it. A later incarnation must then not ask
  // for it again.
  [[nodiscard]] bool is_limit_settled() const { return is_limit_settled_.get() || has_replaced_limit_.get(); }
  // Ends the waits of all requests, so that none delays the node's stop.
  void begin_stop();
  // An AdminHandler.
  nlohmann::json handle_request(const nlohmann::json& request, const AdminLineSink& write_line);
  metrics::NodeStatus get_status();

  // With the peer addresses of the last reload.
  [[nodiscard]] std::vector<config::NodeConfig> get_nodes() {
    const std::scoped_lock lock(nodes_mutex_);
    return nodes_;
  }

 private:
  struct ParsedFile {
    config::Config config;
    std::string text;
  };

  nlohmann::json run_local_request(const nlohmann::json& request, const AdminLineSink& write_line);
  // Waits briefly for a running election to end, since that interrupts no service.
  group::MemberStatus wait_for_settled_status();
  nlohmann::json list_counters(const nlohmann::json& request, const AdminLineSink& write_line);
  nlohmann::json show_subscriber(const nlohmann::json& request);
  // The caller holds reload_mutex_. The result is that of pending_file_.
  const config::Config& parse_file(const std::string& text);
  // Changes with each term of this node as the primary, and with each reload that it runs in one.
  [[nodiscard]] nlohmann::json describe_state(Epoch epoch) const;
  // Throws NotPrimaryError if `request` is from a peer, and that state has changed while it was under way.
  void check_state_at_greeting(const nlohmann::json& request, Epoch epoch) const;
  // The caller holds reload_mutex_. Returns the policy that was in force, or null if this node is not the
  // primary, and has tried nothing. It applies nothing if another reload may have been confirmed since the
  // client of `request` was last seen, or if the request's "expected_settings_digest" is not in force.
  std::shared_ptr<const nat::Policy> apply_settings(const nlohmann::json& request,
                                                    const nat::NatSettings& settings, bool needs_version,
                                                    std::optional<nat::SettingsVersion> version = {});
  // Has the primary run one of the next two.
  nlohmann::json request_mapping_change(const nlohmann::json& request);
  nlohmann::json add_mapping(const nlohmann::json& request);
  // The reply has "mapping" only if there was one, and "is_repetition" if it confirms a removal that failed.
  nlohmann::json remove_mapping(const nlohmann::json& request);
  // Returns once the change is visible and durable. Several can wait for that together.
  void change_port_forwards(const nlohmann::json& request, primary::PortForwardEdit edit);
  nlohmann::json show_config(const AdminLineSink& write_line);
  // In these four, the request's "text" stands for the file's contents.
  nlohmann::json reload_config(const nlohmann::json& request, bool is_dry_run);
  // Lists how the file's [nat] and [firewall] differ from the committed ones.
  nlohmann::json compare_settings(const nlohmann::json& request);
  // The members "changes", "change_count" and "block_size_warnings" of a reply.
  static nlohmann::json describe_changes(const nat::Policy& before, const nat::NatSettings& after);
  // These two return a reply of compare_settings() for `text`, whose digest is settings_digest, and throw if
  // the settings in force have neither that digest nor the request's "expected_settings_digest".
  nlohmann::json forward_comparison(const nlohmann::json& request, const std::string& text,
                                    const std::string& settings_digest);
  // Has the primary apply `text`. The comparison is with the settings that it replaced.
  nlohmann::json forward_settings(const nlohmann::json& request, const std::string& text,
                                  const std::string& settings_digest);
  // The primary's part of a reload that any node has received: applies [nat] and [firewall].
  nlohmann::json reload_settings(const nlohmann::json& request);
  // Applies only the peer addresses of the file, whatever else it holds.
  nlohmann::json reload_peers(const nlohmann::json& request);
  // Applies the request's file, but keeps the static mappings and addresses in force, except those "removed".
  nlohmann::json reload_pool(const nlohmann::json& request);
  // Removes "addresses" and their static mappings from the pool, which may then be empty, and runs one
  // AddressRelease. The caller repeats it until "remaining_block_count" is 0.
  nlohmann::json release_addresses(const nlohmann::json& request);
  nlohmann::json set_foreign_addresses(const nlohmann::json& request);
  // Calls the function of group::Member that the request's command names.
  nlohmann::json run_move_step(const nlohmann::json& request);
  // Throws InputError if the addresses in `nodes` would leave the running nodes without a quorum.
  void check_peer_addresses(const std::vector<config::NodeConfig>& nodes);
  // Does nothing if a later request of the agent than `request` has set them.
  void set_peer_addresses(const nlohmann::json& request, const std::vector<config::NodeConfig>& nodes);
  // The external addresses of the primary's policy, once that is committed. Elsewhere the epoch is 0.
  nlohmann::json list_addresses();
  // The batch of this node's own policy, or 0 while that is not on its disk.
  nlohmann::json show_synced_policy();
  nlohmann::json switch_over(const nlohmann::json& request);
  nlohmann::json recover_group(const nlohmann::json& request);
  nlohmann::json run_recovery(const nlohmann::json& request);
  // Waits until the node knows a primary of an epoch after old_epoch, and names it.
  nlohmann::json wait_for_new_primary(Epoch old_epoch);
  // This node's release, format levels and capacity.
  [[nodiscard]] nlohmann::json describe_release() const;
  // That of any node. Throws std::runtime_error if it does not answer.
  nlohmann::json fetch_release(NodeIndex node);
  nlohmann::json show_upgrade_status();
  nlohmann::json save_minimum_level(nat::FormatLevel level);
  nlohmann::json finalize_upgrade();
  // Applies nat.max_connections once all nodes have been started with the same new value.
  void apply_pending_limit(nat::NatSettings settings);
  void watch_pending_limit(const std::stop_token& stop_token);

  NodeControl& node_;
  const bool is_fleet_member_;
  const ReloadCheck reload_check_;
  ConfigMonitor config_monitor_;
  Relaxed<bool> was_protected_;  // In the last settled status.
  std::mutex reload_mutex_;      // One reload at a time.
  std::atomic<std::uint64_t> reload_count_ =
      0;  // Written under reload_mutex_. Includes those that change nothing.
  // Still pending if its reload failed on a stalled operator task.
  std::shared_future<void> last_change_ GUARDED_BY(reload_mutex_);
  // Of the last reload, until it is in force. Parsing a large file again could outlast each primary.
  std::optional<ParsedFile> pending_file_ GUARDED_BY(reload_mutex_);
  std::mutex nodes_mutex_;
  std::vector<config::NodeConfig> nodes_
      GUARDED_BY(nodes_mutex_);  // With the peer addresses of the last reload.
  RequestOrder foreign_address_order_;
  RequestOrder peer_address_order_;
  UnconfirmedRemovals unconfirmed_removals_;  // Those that this node has received, or run as the primary.
  PeerLimits peer_limits_;
  std::mutex minimum_level_mutex_;
  // The nat.max_connections of this node's start, while the group has the other one of that time. Otherwise
  // 0.
  Relaxed<std::uint32_t> pending_limit_;
  std::uint32_t first_limit_ = 0;  // The first that poll_pending_limit() has seen in force.
  // Whether this node has logged another limit since its start. pending_limit_ is polled, and can miss that.
  Relaxed<bool> has_replaced_limit_;
  Relaxed<bool> is_limit_settled_;  // Whether poll_pending_limit() has returned false.
  // Last, since their threads use the other members.
  RequestForwarder forwarder_;
  std::jthread peer_limits_thread_;
  std::jthread pending_limit_thread_;
};

}  // namespace ftnat::admin
