// The last known limits of each peer, with which a reload checks a peer that does not answer. A thread asks
// each peer when it becomes reachable, and then periodically. A peer also passes on what it knows of the
// third node. The file peer-limits in the data directory carries them to the next process.
#pragma once

#include <future>

#include "admin/request_forwarder.h"
#include "config/host_check.h"

namespace ftnat::admin {

// Any thread may call its functions.
class PeerLimits {
 public:
  // Returns the nodes with their current addresses.
  using NodeLister = std::function<std::vector<config::NodeConfig>()>;

  PeerLimits(NodeControl& node, NodeLister list_nodes);

  // The node has joined its group.
  [[nodiscard]] std::jthread start_polling(RequestForwarder& forwarder);
  // The request is "limits". That of a peer has the peer's own as "sender".
  nlohmann::json answer_request(const nlohmann::json& request);
  // Empty if the peer was never reached at the address of `node`, which may be a replacement's.
  [[nodiscard]] std::optional<config::NodeLimits> find_limits(const config::NodeConfig& node) const;

 private:
  struct Entry {
    config::NodeLimits limits;
    std::int64_t time_ms = 0;  // When their node read them, by its wall clock.
  };

  static Entry decode_entry(const nlohmann::json& entry);
  [[nodiscard]] nlohmann::json describe_limits() const;
  [[nodiscard]] std::filesystem::path get_path() const;
  void load_limits();
  // Starts a write if the limits of the present peers differ from the saved ones. It never waits for the
  // disk.
  void save_limits();
  [[nodiscard]] std::optional<Entry> find_entry(const config::NodeConfig& node) const;
  // Returns whether `peer` answered.
  bool fetch_limits(RequestForwarder& forwarder, NodeIndex peer, const std::stop_token& stop_token);

  NodeControl& node_;
  const NodeLister list_nodes_;
  mutable std::mutex mutex_;
  // By host and port.
  std::map<std::pair<std::string, std::uint16_t>, Entry> limits_ GUARDED_BY(mutex_);

  // Owned by the polling thread.
  nlohmann::json saved_limits_ = nlohmann::json::array();  // Of the last write, without the times.
  std::future<bool> save_result_;
};

}  // namespace ftnat::admin
