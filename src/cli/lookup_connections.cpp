#include "cli/lookup_connections.h"

#include <fmt/format.h>

#include "audit/connection_lookup.h"
#include "cli/drop_output.h"

namespace ftnat::cli {
namespace {

nlohmann::json find_connections(const OperatorOptions& options, const std::filesystem::path& directory,
                                const nlohmann::json& request) {
  const audit::ConnectionQuery query = audit::ConnectionQuery::parse(request);
  if (!directory.empty())
    return audit::merge_connection_results({audit::search_connection_files(directory, query)}, query);
  const std::vector<config::NodeConfig> configured_nodes = select_nodes(options);
  std::vector<NodeReply> nodes;
  try {
    nodes = query_nodes(options);
  } catch (const std::runtime_error&) {
    std::vector<nlohmann::json> results;
    results.reserve(configured_nodes.size());
    for (const config::NodeConfig& node : configured_nodes)
      results.push_back(
          audit::search_connection_files(node.data_directory / audit::kConnectionDirectoryName, query));
    return audit::merge_connection_results(results, query);
  }
  return send_group_request(nodes, request, {},
                            kOperationTimeoutMs + convert_to_whole_ms(query.get_search_timeout_ns()));
}

}  // namespace

nlohmann::json look_up_connections(const OperatorOptions& options, const std::filesystem::path& directory,
                                   const audit::LookupRequest& arguments, nlohmann::json request) {
  request.update({{"command", "lookup"},
                  {"external", arguments.endpoint},
                  {"subscriber", arguments.subscriber},
                  {"at", arguments.time}});
  if (arguments.end_time) request["until"] = *arguments.end_time;
  if (arguments.protocol != packet::Protocol::kNone)
    request["protocol"] = packet::get_name(arguments.protocol);
  nlohmann::json answer = find_connections(options, directory, request);
  if (options.is_json) {
    print_json(answer);
    return answer;
  }
  if (const nlohmann::json& connections = answer.at("connections"); !connections.empty()) {
    print_table(connections,
                {"opened_at", "subscriber", "protocol", "direction", "inside", "external", "remote"});
  } else {
    fmt::print("No logged connection with {} opened from {} until {}\n", format_cell(request["remote"]),
               format_cell(answer.at("searched_from")), format_cell(answer.at("query_end")));
  }
  for (const nlohmann::json& warning : answer.at("warnings"))
    fmt::print("Uncertain: {}\n", format_cell(warning));
  if (answer.at("is_certain") == false) warn_of_absent_nodes(answer, "connection records");
  return answer;
}

}  // namespace ftnat::cli
