// The subcommands that replace this process with ftnat-bench, which parses their options. `arguments` is the
// whole command line.
#pragma once

#include <span>

#include "cli/command_line.h"

namespace ftnat::cli {

void add_bench_command(CLI::App& app, std::span<char* const> arguments);
void add_merge_reports_command(CLI::App& fleet_command, std::span<char* const> arguments);

}  // namespace ftnat::cli
