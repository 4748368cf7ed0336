// Each subcommand is one file that defines a CommandRegistration at namespace scope.
#pragma once

#include <span>

#include "cli/command_line.h"

namespace ftnat::cli {

// `add_command` adds a subcommand with its options and a callback. See run_command_line() for its errors.
struct CommandRegistration {
  explicit CommandRegistration(void (*add_command)(CLI::App& app));
};

// The program's argv.
std::span<char* const> get_program_arguments();

}  // namespace ftnat::cli
