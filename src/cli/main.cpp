#include "cli/bench_commands.h"
#include "cli/command.h"

namespace ftnat::cli {
namespace {

std::vector<void (*)(CLI::App&)>& get_commands() {
  static std::vector<void (*)(CLI::App&)> commands;
  return commands;
}

std::span<char* const> program_arguments;

void define_program(CLI::App& app) {
  app.name("ftnat")->description("A carrier-grade NAT and firewall that survives a machine crash.");
  app.set_version_flag("--version", "ftnat " FTNAT_VERSION);
  app.require_subcommand(1);
  add_bench_command(app);
  for (const auto add_command : get_commands()) add_command(app);
  add_merge_reports_command(*app.get_subcommand("fleet"));
}

}  // namespace

std::span<char* const> get_program_arguments() { return program_arguments; }

CommandRegistration::CommandRegistration(void (*add_command)(CLI::App&)) {
  get_commands().push_back(add_command);
}

}  // namespace ftnat::cli

int main(int argc, char** argv) {
  ftnat::cli::program_arguments = std::span(argv, argc);
  return ftnat::cli::run_command_line(ftnat::cli::define_program, argc, argv);
}
