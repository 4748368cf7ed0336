#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include "base/child_process.h"
#include "base/errors.h"
#include "cli/command.h"
#include "config/node_directories.h"
#include "node/fallback_config.h"
#include "node/run_node.h"
#include "port/dpdk/dpdk_devices.h"

namespace ftnat::cli {
namespace {

constexpr const char* kUseCopyFlag = "--use-config-copy";
constexpr const char* kFailedStartFlag = "--after-failed-start";

struct RunArguments {
  std::string config_path;
  std::string node_name;
  std::vector<std::string> foreign_prefixes;
  node::NodeOptions options;
};

// See node/fallback_config.h. An invalid file must still name the node's data directory.
config::Config load_node_config(RunArguments& arguments) {
  try {
    return config::load_config(arguments.config_path);
  } catch (const InputError& error) {
    std::optional<config::Config> copy;
    try {
      const config::Config file = config::load_node_directories(arguments.config_path);
      copy = node::load_fallback_config(file, config::find_node(file, arguments.node_name));
    } catch (const InputError&) {
      copy.reset();
    }
    if (!copy) throw;
    print_error(
        fmt::format("warning: {}; starting with the configuration from before the crash", error.what()));
    arguments.options.bootstrap = false;
    return *copy;
  }
}

void run_node_in_process(const config::Config& config, const RunArguments& arguments) {
  cpu_set_t initial_cpus;
  check_system_call(sched_getaffinity(0, sizeof initial_cpus, &initial_cpus), "sched_getaffinity");
  try {
    node::run_node(config, config::find_node(config, arguments.node_name), arguments.options);
  } catch (const node::NewProcessError& error) {
    print_error(fmt::format("warning: {}", error.what()));
    std::vector<const char*> next_arguments;
    for (const char* argument : get_program_arguments().subspan(1)) {
      if (const std::string_view text = argument; text != kUseCopyFlag && text != kFailedStartFlag)
        next_arguments.push_back(argument);
    }
    if (error.state.is_using_copy) next_arguments.push_back(kUseCopyFlag);
    if (error.state.has_start_failed) next_arguments.push_back(kFailedStartFlag);
    check_system_call(sched_setaffinity(0, sizeof initial_cpus, &initial_cpus), "sched_setaffinity");
    // DPDK's descriptors would keep its devices open.
    check_system_call(close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC), "close_range");
    execute_sibling_program("ftnat-dpdk", next_arguments);
  }
}

const CommandRegistration kRunCommand([](CLI::App& app) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App* command = app.add_subcommand("run", "Run one node of a group");
  command->add_option("--config", arguments->config_path, "The group's configuration file")->required();
  command->add_option("--node", arguments->node_name, "The name of this node in the file")->required();
  command->add_flag("--bootstrap", arguments->options.bootstrap,
                    "Start a new group if all three nodes are empty");
  command->add_option("--agent-socket", arguments->options.agent_socket)->group("");  // Hidden.
  command->add_option("--format-level", arguments->options.initial_format_level)->group("");
  command->add_flag("--successor", arguments->options.is_successor)->group("");
  command->add_flag(kUseCopyFlag, node::inherited_fallback_state.is_using_copy)->group("");
  command->add_flag(kFailedStartFlag, node::inherited_fallback_state.has_start_failed)->group("");
  nat::SettingsVersion& version = arguments->options.foreign_addresses.version;
  command->add_option("--file-version", version.file_version)->group("");
  command->add_option("--granted-address-count", version.granted_address_count)->group("");
  command->add_option("--foreign-prefixes", arguments->foreign_prefixes)->group("");
  command->callback([arguments] {
    const auto addresses = parse_address_set(fmt::to_string(fmt::join(arguments->foreign_prefixes, ",")));
    if (!addresses) throw InputError("--foreign-prefixes: expected IPv4 prefixes");
    arguments->options.foreign_addresses.addresses = *addresses;
    const config::Config config = load_node_config(*arguments);
    if (config.datapath.port == config::PortKind::kDpdk && port::open_dpdk_devices == nullptr)
      execute_sibling_program("ftnat-dpdk", get_program_arguments().subspan(1));
    run_node_in_process(config, *arguments);
  });
});

}  // namespace
}  // namespace ftnat::cli
