#include <fmt/format.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <vector>

#include "base/errors.h"
#include "cli/command.h"

namespace ftnat::cli {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kInputErrorExitCode = 2;

std::vector<void (*)(CLI::App&)>& get_commands() {
  static std::vector<void (*)(CLI::App&)> commands;
  return commands;
}

// CLI11 reports an unknown subcommand as a missing one, and lists none.
std::string format_usage_error(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* command = app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (command->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(app, error);
  const std::vector<std::string> unknown_arguments = app->remaining(true);
  if (unknown_arguments.empty()) return app->help();
  return fmt::format("ftnat: \"{}\" is not a subcommand\n\n{}", unknown_arguments.front(), app->help());
}

// The command has ended, so this may wait for a blocked standard error. Returns exit_code.
int report_error(const std::exception& error, int exit_code) {
  spdlog::default_logger_raw()->flush();
  fmt::print(stderr, "ftnat: {}\n", error.what());
  return exit_code;
}

}  // namespace

CommandRegistration::CommandRegistration(void (*add_command)(CLI::App&)) {
  get_commands().push_back(add_command);
}

}  // namespace ftnat::cli

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("ftnat"));
  CLI::App app("A carrier-grade NAT and firewall that survives a machine crash.", "ftnat");
  app.set_version_flag("--version", "ftnat " FTNAT_VERSION);
  app.require_subcommand(1);
  app.failure_message(ftnat::cli::format_usage_error);
  for (const auto add_command : ftnat::cli::get_commands()) add_command(app);
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : ftnat::cli::kInputErrorExitCode;
  } catch (const ftnat::InputError& error) {
    return ftnat::cli::report_error(error, ftnat::cli::kInputErrorExitCode);
  } catch (const std::exception& error) {
    return ftnat::cli::report_error(error, ftnat::cli::kFailureExitCode);
  }
}
