#include <fmt/format.h>

#include "cli/command.h"
#include "config/config.h"

namespace ftnat {
namespace {

struct Options {
  std::string config_path;
  bool should_print = false;
};

const CommandRegistration kRegistration([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("check-config", "Validate a configuration file");
  const auto options = std::make_shared<Options>();
  command->add_option("FILE,-c,--config", options->config_path, "The configuration file")->required();
  command->add_flag("--print", options->should_print, "Print every key with its effective value");
  command->callback([options] {
    const Config config = load_config(options->config_path);
    fmt::print("{}", options->should_print ? format_config(config) : options->config_path + " is valid\n");
  });
});

}  // namespace
}  // namespace ftnat
