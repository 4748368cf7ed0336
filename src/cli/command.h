// Each subcommand is one file that defines a CommandRegistration at namespace scope.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

namespace ftnat::cli {

// `add_command` adds a subcommand with its options and a callback. The callback reports bad input with
// InputError (exit code 2), a failure with any other exception (1), or throws CLI::RuntimeError(exit_code).
struct CommandRegistration {
  explicit CommandRegistration(void (*add_command)(CLI::App& app));
};

}  // namespace ftnat::cli
