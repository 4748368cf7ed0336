#include <fmt/format.h>

#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

struct SubscribersArguments {
  OperatorOptions common;
  std::string sort_key = "connections";
  std::uint64_t limit = 20;
  std::string class_name;
  std::string external;
};

void list_subscribers(const SubscribersArguments& options) {
  const nlohmann::json reply = request_listing(options.common, {{"command", "subscribers"},
                                                                {"sort", options.sort_key},
                                                                {"limit", options.limit},
                                                                {"class", options.class_name},
                                                                {"external", options.external}});
  if (options.common.is_json) return print_json(reply);
  std::vector<std::string> keys = {"address", "class", "external_address", "connections",
                                   "ports",   "bytes", "packets"};
  if (std::ranges::count(keys, options.sort_key) == 0) keys.push_back(options.sort_key);
  print_table(reply.at("items"), keys);
  fmt::print("Subscribers: {} of {}\n", reply.at("items").size(), format_cell(reply.at("matching_count")));
}

const CommandRegistration kSubscribersCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("subscribers", "List the busiest subscribers");
  const auto options = std::make_shared<SubscribersArguments>();
  command
      ->add_option("--sort", options->sort_key,
                   "connections, ports, bytes, packets, bytes_per_s or packets_per_s")
      ->capture_default_str();
  command->add_option("--limit", options->limit, "List this many")->capture_default_str();
  command->add_option("--class", options->class_name, "Only those of this class");
  command->add_option("--external", options->external, "Only those that use this pool address");
  add_admin_options(*command, options->common);
  command->callback([options] { list_subscribers(*options); });
});

}  // namespace
}  // namespace ftnat::cli
