#include <fmt/format.h>

#include "admin/admin_client.h"
#include "admin/admin_queries.h"
#include "admin/mapping_requests.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

struct MappingArguments {
  OperatorOptions common;
  std::string protocol;
  std::string inside;
  std::string external;
  bool ends_connections = false;
};

void print_mapping_change(const MappingArguments& options, std::string_view verb, nlohmann::json reply) {
  if (options.common.is_json) return print_json(reply);
  if (!reply.contains("mapping"))
    return fmt::print("No port forward has {} {} now\n", options.protocol, options.external);
  const nlohmann::json& mapping = reply["mapping"];
  fmt::print("{} {} {} -> {}\n", verb, format_cell(mapping["protocol"]), format_cell(mapping["external"]),
             format_cell(mapping["inside"]));
}

void add_port_forward(const MappingArguments& options) {
  const nlohmann::json request = {{"command", "add_mapping"},
                                  {"protocol", options.protocol},
                                  {"inside", options.inside},
                                  {"external", options.external},
                                  {"end_connections", options.ends_connections}};
  admin::parse_added_mapping(request);
  const nlohmann::json reply = send_group_request(query_nodes(options.common), request);
  print_mapping_change(options, reply.at("is_new") ? "Added" : "Kept", reply);
}

void remove_port_forward(const MappingArguments& options) {
  const nlohmann::json request = {
      {"command", "remove_mapping"}, {"protocol", options.protocol}, {"external", options.external}};
  admin::parse_removed_mapping(request);
  print_mapping_change(options, "Removed", send_group_request(query_nodes(options.common), request));
}

void print_static_mappings(const MappingArguments& options) {
  const nlohmann::json request = {{"command", "mappings"},
                                  {"protocol", options.protocol},
                                  {"inside", options.inside},
                                  {"external", options.external}};
  admin::ConnectionFilter::parse(request);
  nlohmann::json rows = nlohmann::json::array();
  send_group_request(query_nodes(options.common), request, [&](std::string_view line) {
    options.common.is_json ? fmt::print("{}\n", line) : rows.push_back(admin::parse_admin_line(line));
  });
  if (!options.common.is_json) print_table(rows, {"protocol", "external", "inside", "origin"});
}

const CommandRegistration kMappingCommand([](CLI::App& app) {
  CLI::App* mapping = app.add_subcommand("mapping", "Add, remove or list port forwards");
  mapping->require_subcommand(1);
  const auto options = std::make_shared<MappingArguments>();
  const auto add_protocol = [&](CLI::App& command, const std::string& name) {
    return command.add_option(name, options->protocol, "tcp or udp")
        ->transform(CLI::IsMember({"tcp", "udp"}, CLI::ignore_case));
  };

  CLI::App* add = mapping->add_subcommand("add", "Forward external ports to a subscriber");
  add_protocol(*add, "PROTOCOL")->required();
  add->add_option("INSIDE", options->inside, "ADDRESS:PORT or ADDRESS:FIRST-LAST")->required();
  add->add_option("EXTERNAL", options->external,
                  "The same, or only ADDRESS. Default: free ports of the subscriber's external address");
  add->add_flag("--end-connections", options->ends_connections,
                "End the connections that INSIDE has on other external ports");
  add_admin_options(*add, options->common);
  add->callback([options] { add_port_forward(*options); });

  CLI::App* remove = mapping->add_subcommand("remove", "Remove a port forward, and end its connections");
  add_protocol(*remove, "PROTOCOL")->required();
  remove->add_option("EXTERNAL", options->external, "ADDRESS:PORT or ADDRESS:FIRST-LAST")->required();
  add_admin_options(*remove, options->common);
  remove->callback([options] { remove_port_forward(*options); });

  CLI::App* list = mapping->add_subcommand("list", "List the port forwards and the file's static mappings");
  list->add_option("--inside", options->inside, "The subscriber's end")->type_name("FILTER");
  list->add_option("--external", options->external, "The translated end")->type_name("FILTER");
  add_protocol(*list, "--protocol");
  add_admin_options(*list, options->common);
  list->footer(
      "A FILTER is ADDRESS, PREFIX/LENGTH, either with :PORT, or :PORT. --json prints one object a line.");
  list->callback([options] { print_static_mappings(*options); });
});

}  // namespace
}  // namespace ftnat::cli
