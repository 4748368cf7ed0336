#include "admin/admin_lookup.h"

#include <sys/resource.h>

#include <future>
#include <nlohmann/json.hpp>

#include "admin/all_nodes.h"
#include "audit/audit_file.h"
#include "audit/connection_lookup.h"
#include "audit/lookup_request.h"
#include "audit/request_members.h"
#include "base/errors.h"

namespace ftnat::admin {
namespace {

audit::LookupQuery parse_lookup_members(const nlohmann::json& members) {
  if (members.contains("external") == members.contains("subscriber"))
    throw InputError(R"(expected either "external" or "subscriber")");
  audit::LookupRequest request{.endpoint = members.value("external", ""),
                               .subscriber = members.value("subscriber", ""),
                               .time = members.value("at", "")};
  if (members.contains("until")) request.end_time = members["until"];
  request.protocol = audit::parse_protocol_member(members);
  return audit::parse_lookup_query(request);
}

// One at a time and at the lowest priority, since it may read many files beside the node's own threads. If
// check_request() throws, read(stop_token) gets a stop request.
template <class Read>
auto read_in_background(
    Read read, const std::function<void()>& check_request = [] {}) {
  std::packaged_task task([&](const std::stop_token& stop_token) {
    setpriority(PRIO_PROCESS, gettid(), PRIO_MAX);
    static std::mutex mutex;
    const std::scoped_lock lock(mutex);
    return read(stop_token);
  });
  auto result = task.get_future();
  const std::jthread thread(std::move(task));
  wait_with_checks(result, check_request);
  return result.get();
}

audit::LookupResult read_trail(const std::filesystem::path& directory, const audit::LookupQuery& query) {
  return read_in_background(
      [&](const std::stop_token& /*stop_token*/) { return audit::look_up_in_directory(directory, query); });
}

// It takes minutes for months of records.
nlohmann::json search_own_connections(const NodeControl& node, const audit::ConnectionQuery& query,
                                      const std::function<void()>& check_request) {
  const audit::ConnectionStore& store = node.get_connection_store();
  while (store.is_behind(query.time.last_ms) && audit::wait_for_recent_records({.time = query.time})) {
  }
  return read_in_background(
      [&](const std::stop_token& stop_token) {
        return audit::search_connection_files(store.get_directory(), query, stop_token);
      },
      check_request);
}

}  // namespace

nlohmann::json look_up_holdings(const config::Config& config, NodeIndex self, const nlohmann::json& request) {
  const audit::LookupQuery query = parse_lookup_members(request);
  const std::filesystem::path directory = config.nodes[self].data_directory / audit::kAuditDirectoryName;
  audit::LookupResult result = read_trail(directory, query);
  while (result.is_after_end && audit::wait_for_recent_records(query)) result = read_trail(directory, query);
  if (result.has_unreadable_file)
    throw std::runtime_error("the audit trail is unreadable: " + result.warnings.back());
  nlohmann::json holdings = nlohmann::json::array();
  for (const audit::Holding& holding : result.holdings) holdings.push_back(audit::describe_holding(holding));
  return audit::describe_answer(result, holdings, query);
}

nlohmann::json search_node_connections(const NodeControl& node, const RequestForwarder& forwarder,
                                       const nlohmann::json& request, const AdminLineSink& write_line) {
  nlohmann::json result = search_own_connections(node, audit::ConnectionQuery::parse(request), [&] {
    if (forwarder.is_stopping()) throw std::runtime_error("the node stops");
    write_line(kKeepaliveLine);
  });
  for (const nlohmann::json& connection : result.at("connections")) write_line(format_admin_line(connection));
  result.erase("connections");
  return result;
}

nlohmann::json look_up_connections(NodeControl& node, RequestForwarder& forwarder,
                                   const nlohmann::json& request) {
  const audit::ConnectionQuery query = audit::ConnectionQuery::parse(request);
  // Each node would read "now" at another time.
  nlohmann::json peer_request = request;
  peer_request.update({{"command", kNodeConnectionsCommand},
                       {"at", audit::format_wall_time(query.time.first_ms)},
                       {"until", audit::format_wall_time(query.time.last_ms)}});
  std::stop_source stop_source;
  const auto check_request = [&] {
    if (!has_client_disconnected()) return;
    stop_source.request_stop();
    check_client();
  };
  const auto ask_peer = [&, deadline_ns = get_monotonic_ns() + kRequestTimeoutNs](NodeIndex peer) {
    nlohmann::json connections = nlohmann::json::array();
    const AdminLineSink add_connection = [&](std::string_view line) {
      if (line != kKeepaliveLine) return connections.push_back(parse_admin_line(line));
      if (get_monotonic_ns() >= deadline_ns) throw std::runtime_error("its search has timed out");
    };
    nlohmann::json result = forwarder.send_request(peer, peer_request, add_connection, kRequestTimeoutNs,
                                                   nullptr, stop_source.get_token());
    result["connections"] = std::move(connections);
    return result;
  };
  NodeReplies nodes = ask_all_nodes(
      node, [&] { return search_own_connections(node, query, check_request); }, ask_peer, check_request);
  std::vector<nlohmann::json> results;
  for (auto& [name, result] : nodes.replies) results.push_back(std::move(result));
  nlohmann::json answer = audit::merge_connection_results(results, query);
  answer["absent_nodes"] = nodes.absent_nodes;
  return answer;
}

}  // namespace ftnat::admin
