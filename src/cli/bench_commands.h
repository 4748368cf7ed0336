// The subcommands that replace this process with ftnat-bench, which parses their options.
#pragma once

#include "cli/command_line.h"

namespace ftnat::cli {

void add_bench_command(CLI::App& app);
void add_merge_reports_command(CLI::App& fleet_command);

}  // namespace ftnat::cli
