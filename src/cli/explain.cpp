#include <fmt/format.h>

#include "cli/drop_output.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

struct ExplainArguments {
  OperatorOptions common;
  std::string protocol;
  std::string local;
  std::string remote;
  bool is_inbound = false;
  std::optional<std::uint32_t> size;
};

void print_leg(nlohmann::json& leg, const std::string& protocol) {
  const auto print_row = [](std::string_view heading, const std::string& text) {
    fmt::print("{:13}{}\n", heading, text);
  };
  fmt::print("\n");
  print_row(leg["direction"] == "outbound" ? "Sender" : "Receiver",
            fmt::format("{}, of class {} in pool {}", format_cell(leg["subscriber"]),
                        format_cell(leg["class"]), format_cell(leg["pool"])));
  print_row("Rule", leg["is_open"] == true ? "none applies: the connection is open already"
                    : leg.contains("rule")
                        ? fmt::format("{} ({})", format_cell(leg["rule"]), format_cell(leg["action"]))
                        : "none");
  for (const auto& [heading, key] : {std::pair("Connections", "connections"), {"Ports", "ports"}}) {
    const std::string max_key = std::string("max_") + key;
    nlohmann::json& use = leg["protocol_use"];
    print_row(heading, fmt::format("{} of {}; {} {} of {}", format_cell(leg[key]), format_cell(leg[max_key]),
                                   protocol, format_cell(use[key]), format_cell(use[max_key])));
  }
  if (leg["is_new_subscriber"] == true)
    print_row("Mapping", "not planned: the group has no state of this IPv6 subscriber");
  if (leg.contains("full_address")) print_row("Full address", format_cell(leg["full_address"]));
  if (!leg.contains("mapping")) return;
  print_row("Mapping", fmt::format("{} <-> {} ({})", format_cell(leg["inside"]), format_cell(leg["external"]),
                                   format_cell(leg["mapping"])));
  print_row("Expires in", format_cell(leg["expires_in_s"]) + " s, if no other packet follows");
}

void explain_connection(const ExplainArguments& options) {
  nlohmann::json request = {{"command", "explain"},
                            {"protocol", options.protocol},
                            {options.is_inbound ? "external" : "inside", options.local},
                            {"remote", options.remote}};
  if (options.size) request["size"] = *options.size;
  nlohmann::json reply = send_group_request(query_nodes(options.common), request);
  if (options.common.is_json) return print_json(reply);
  const std::string reason = reply.value("reason", "");
  const std::string_view cause = describe_drop_reason(reason);
  fmt::print("Packet       {} {} -> {}\n", options.protocol,
             format_cell(reply[options.is_inbound ? "remote" : "inside"]),
             format_cell(reply[options.is_inbound ? "external" : "remote"]));
  fmt::print("Result       {}{}{}{}\n", reason.empty() ? "allowed" : "dropped as ", reason,
             cause.empty() ? "" : ": ", cause);
  fmt::print("MTU          {} inside, {} outside\n", format_cell(reply["inside_mtu"]),
             format_cell(reply["outside_mtu"]));
  for (nlohmann::json& leg : reply["legs"]) print_leg(leg, options.protocol);
}

const CommandRegistration kExplainCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("explain", "Show what a new connection would get, and why");
  const auto options = std::make_shared<ExplainArguments>();
  command->add_option("PROTOCOL", options->protocol, "Of the connection")
      ->required()
      ->transform(CLI::IsMember({"tcp", "udp", "icmp", "gre", "esp"}, CLI::ignore_case));
  command
      ->add_option("INSIDE", options->local, "The subscriber's ADDRESS, ADDRESS:PORT or [IPV6_ADDRESS]:PORT")
      ->required();
  command->add_option("REMOTE", options->remote, "The remote host's ADDRESS:PORT")->required();
  command->add_flag("--inbound", options->is_inbound,
                    "The remote host opens it. INSIDE is then an external ADDRESS:PORT");
  command->add_option("--size", options->size, "The packet's IP length, with the Don't Fragment bit");
  add_admin_options(*command, options->common);
  command->footer("It sends no packet and changes nothing.");
  command->callback([options] { explain_connection(*options); });
});

}  // namespace
}  // namespace ftnat::cli
