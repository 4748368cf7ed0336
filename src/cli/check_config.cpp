#include <fmt/format.h>

#include "api/api_server.h"
#include "base/errors.h"
#include "cli/command.h"
#include "config/host_check.h"
#include "config/rule_warnings.h"
#include "config/validation.h"
#include "peer/shared_key.h"

namespace ftnat::cli {
namespace {

struct CheckConfigArguments {
  std::string config_path;
  bool should_print = false;
};

const CommandRegistration kCheckConfigCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("check-config", "Validate a configuration file");
  const auto options = std::make_shared<CheckConfigArguments>();
  command->add_option("FILE,-c,--config", options->config_path, "The configuration file")->required();
  command->add_flag("--print", options->should_print, "Print every key with its effective value");
  command->callback([options] {
    const config::Config config = config::load_config(options->config_path);
    config::check_collector_addresses(config);
    peer::check_key_file_mode(config.replication.key_file);
    std::ranges::for_each(config.replication.accepted_key_files, peer::check_key_file_mode);
    for (const std::string& warning : config::find_warnings(config)) print_error("warning: " + warning);
    if (const std::string error = api::find_api_file_error(config); !error.empty())
      print_error("warning: " + error);
    try {
      config::check_memory(config);
    } catch (const InputError& error) {
      // The file may be meant for another machine.
      print_error(fmt::format("warning: no node can start on this machine: {}", error.what()));
    }
    fmt::print("{}",
               options->should_print ? config::format_config(config) : options->config_path + " is valid\n");
  });
});

}  // namespace
}  // namespace ftnat::cli
