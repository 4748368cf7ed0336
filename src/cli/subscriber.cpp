#include <fmt/format.h>

#include "cli/drop_output.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

void show_subscriber(const OperatorOptions& options, const std::string& address) {
  nlohmann::json reply =
      send_group_request(query_nodes(options), {{"command", "subscriber"}, {"address", address}});
  if (options.is_json) return print_json(reply);
  fmt::print("Subscriber   {}\n", format_cell(reply["address"]));
  if (reply.contains("hosts"))
    fmt::print("Hosts        {} of {}\n", format_cell(reply["hosts"]), format_cell(reply["max_hosts"]));
  if (reply.contains("class")) {
    fmt::print("Class        {}, in pool {}\n", format_cell(reply["class"]), format_cell(reply["pool"]));
  } else {
    fmt::print("Class        none: a reload has removed it, and its connections are draining\n");
  }
  for (const auto& [heading, key] : {std::pair("Connections", "connections"), {"Ports", "ports"}}) {
    const auto format_use = [key = std::string(key)](nlohmann::json& use) {
      return fmt::format("{} of {}", format_cell(use[key]), format_cell(use["max_" + key]));
    };
    nlohmann::json& protocols = reply["protocols"];
    fmt::print("{:13}{}: TCP {}, UDP {}, ICMP {}\n", heading, format_use(reply), format_use(protocols["tcp"]),
               format_use(protocols["udp"]), format_use(protocols["icmp"]));
  }
  for (const auto& [heading, key] : {std::pair("Outbound", "outbound"), {"Inbound", "inbound"}}) {
    fmt::print("{:13}{} packets, {} bytes\n", heading, format_cell(reply[key]["packets"]),
               format_cell(reply[key]["bytes"]));
  }
  for (const nlohmann::json& mapping : reply["mappings"]) {
    fmt::print("Mapping      {} {} -> {}\n", format_cell(mapping["protocol"]),
               format_cell(mapping["external"]), format_cell(mapping["inside"]));
  }
  if (reply.value("mapping_count", 0U) > reply["mappings"].size())
    fmt::print("Mappings     {} in all; see `ftnat mapping list`\n", format_cell(reply["mapping_count"]));
  for (const nlohmann::json& block : reply["spare_blocks"]) {
    fmt::print("Spare block  {}:{}-{}\n", format_cell(block["external_address"]),
               format_cell(block["first_port"]), format_cell(block["last_port"]));
  }
  if (!reply["blocks"].empty()) {
    fmt::print("\n");
    print_table(reply["blocks"],
                {"external_address", "first_port", "last_port", "used_ports", "released_in_s"});
  }
  print_drops(reply);
}

const CommandRegistration kSubscriberCommand([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("subscriber", "Show a subscriber's counters, port blocks, quota and drops");
  const auto options = std::make_shared<OperatorOptions>();
  const CLI::Option* address = command->add_option("ADDRESS", "The subscriber's inside address")->required();
  add_admin_options(*command, *options);
  command->callback([options, address] { show_subscriber(*options, address->as<std::string>()); });
});

}  // namespace
}  // namespace ftnat::cli
