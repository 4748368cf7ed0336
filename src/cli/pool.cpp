#include <fmt/format.h>

#include "cli/drop_output.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

struct PoolArguments {
  OperatorOptions common;
  std::string address;
  std::string pool_name;
  std::string sort_key = "use";
  std::uint64_t limit = 20;
};

void list_pool_addresses(const PoolArguments& options) {
  const nlohmann::json reply = request_listing(options.common, {{"command", "pool"},
                                                                {"address", options.address},
                                                                {"pool", options.pool_name},
                                                                {"sort", options.sort_key},
                                                                {"limit", options.limit}});
  if (options.common.is_json) return print_json(reply);
  print_table(reply.at("items"), {"address", "pool", "state", "used_blocks", "total_blocks", "used_ports",
                                  "subscribers", "dropped_packets"});
  if (!options.address.empty()) return print_drops(reply);
  fmt::print("Addresses: {} of {}\n", reply.at("items").size(), format_cell(reply.at("matching_count")));
  warn_of_absent_nodes(reply, "drops");
}

const CommandRegistration kPoolCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("pool", "List the use of the external addresses, fullest first");
  const auto options = std::make_shared<PoolArguments>();
  command->add_option("ADDRESS", options->address, "Only this address, with its drops by reason");
  command->add_option("--pool", options->pool_name, "Only the addresses of this pool");
  command->add_option("--sort", options->sort_key, "use, subscribers, drops or address")
      ->capture_default_str();
  command->add_option("--limit", options->limit, "List this many")->capture_default_str();
  add_admin_options(*command, options->common);
  command->callback([options] { list_pool_addresses(*options); });
});

}  // namespace
}  // namespace ftnat::cli
