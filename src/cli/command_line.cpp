#include "cli/command_line.h"

#include <fmt/format.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "base/errors.h"

namespace ftnat::cli {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kInputErrorExitCode = 2;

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
  print_error(error.what());
  return exit_code;
}

int parse_and_run(CLI::App& app, int argc, char** argv) try {
  app.parse(argc, argv);
  return 0;
} catch (const CLI::RuntimeError& error) {
  return error.get_exit_code();
} catch (const CLI::ParseError& error) {
  return app.exit(error) == 0 ? 0 : kInputErrorExitCode;
}

}  // namespace

void print_error(std::string_view message) {
  std::fputs(fmt::format("ftnat: {}\n", message).c_str(), stderr);
}

void flush_standard_output() {
  check_system_call(std::fflush(stdout), "cannot write to standard output");
  if (std::ferror(stdout) != 0) throw std::runtime_error("cannot write to standard output");
}

int run_command_line(const std::function<void(CLI::App&)>& define_command, int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("ftnat"));
  CLI::App app;
  app.failure_message(format_usage_error);
  define_command(app);
  try {
    const int exit_code = parse_and_run(app, argc, argv);
    if (exit_code == 0) flush_standard_output();
    return exit_code;
  } catch (const InputError& error) {
    return report_error(error, kInputErrorExitCode);
  } catch (const std::exception& error) {
    return report_error(error, kFailureExitCode);
  }
}

}  // namespace ftnat::cli
