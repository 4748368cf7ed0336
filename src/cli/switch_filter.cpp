// ftnat switch-filter: runs on a Linux switch, not on a node.
#include "attach/segment/switch_filter.h"

#include <memory>

#include "cli/command.h"

namespace ftnat::cli {
namespace {

void add_action(CLI::App& parent, const std::string& name, const std::string& description,
                decltype(&attach::attach_switch_filter) run_action) {
  struct Options {
    int group_id = 1;
    std::vector<std::string> interfaces;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = parent.add_subcommand(name, description);
  command->add_option("--group-id", options->group_id, "datapath.xdp.group_id of the group")
      ->check(CLI::Range(1, UINT8_MAX))
      ->capture_default_str();
  command
      ->add_option("PORT", options->interfaces,
                   "Every switch port that faces a node, and for an on-link pool an outside router")
      ->required();
  command->callback([options, run_action] { run_action(options->group_id, options->interfaces); });
}

const CommandRegistration kSwitchFilterCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("switch-filter", "Fence stale primaries on a Linux switch");
  command->require_subcommand(1);
  add_action(*command, "attach", "Drop frames of old epochs on these ports", attach::attach_switch_filter);
  add_action(*command, "detach", "Remove the filter from these ports", attach::detach_switch_filter);
});

}  // namespace
}  // namespace ftnat::cli
