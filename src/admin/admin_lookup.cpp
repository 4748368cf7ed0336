#include "admin/admin_lookup.h"

#include <nlohmann/json.hpp>

#include "admin/all_nodes.h"
#include "admin/search_slot.h"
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

// A holder's lookup takes milliseconds, so it does not queue behind a listing or a search of connections.
SearchSlot holder_slot;
SearchSlot listing_slot;

audit::LookupResult read_trail(const std::filesystem::path& directory, const audit::LookupQuery& query) {
  const auto result = std::make_shared<audit::LookupResult>();
  (query.is_listing() ? listing_slot : holder_slot)
      .run_search(
          [result, directory, own_query = query](const std::stop_token& stop_token) mutable {
            own_query.stop_token = stop_token;
            *result = audit::look_up_in_directory(directory, own_query);
          },
          check_client);
  return std::move(*result);
}

// It takes minutes for months of records.
nlohmann::json search_own_connections(const NodeControl& node, const audit::ConnectionQuery& query,
                                      const std::function<void()>& check_request) {
  const audit::ConnectionStore& store = node.get_connection_store();
  while (store.is_behind(query.time.last_ms) && audit::wait_for_recent_records({.time = query.time}))
    check_request();
  const auto result = std::make_shared<nlohmann::json>();
  listing_slot.run_search(
      [result, directory = store.get_directory(), query](const std::stop_token& stop_token) {
        *result = audit::search_connection_files(directory, query, stop_token);
      },
      check_request);
  return std::move(*result);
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
  const auto ask_peer = [&, deadline_ns = get_monotonic_ns() + kRequestTimeoutNs +
                                          query.get_search_timeout_ns()](NodeIndex peer) {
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
