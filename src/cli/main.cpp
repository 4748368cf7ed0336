#include "cli/bench_commands.h"
#include "cli/command.h"

namespace ftnat::cli {
namespace {

std::vector<void (*)(CLI::App&)>& get_commands() {
  static std::vector<void (*)(CLI::App&)> commands;
  return commands;
}

void define_program(std::span<char* const> arguments, CLI::App& app) {
  app.name("ftnat")->description("A carrier-grade NAT and firewall that survives a machine crash.");
  app.set_version_flag("--version", "ftnat " FTNAT_VERSION);
  app.require_subcommand(1);
  add_bench_command(app, arguments);
  for (const auto add_command : get_commands()) add_command(app);
  add_merge_reports_command(*app.get_subcommand("fleet"), arguments);
}

}  // namespace

CommandRegistration::CommandRegistration(void (*add_command)(CLI::App&)) {
  get_commands().push_back(add_command);
}

}  // namespace ftnat::cli

int main(int argc, char** argv) {
  const std::span arguments(argv, argc);
  return ftnat::cli::run_command_line(std::bind_front(ftnat::cli::define_program, arguments), argc, argv);
}
