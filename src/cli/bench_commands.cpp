#include "cli/bench_commands.h"

#include "base/child_process.h"
#include "cli/command.h"

namespace ftnat::cli {
namespace {

// Makes `command` execute ftnat-bench with leading_arguments and then the arguments that follow its name.
void forward_to_bench(CLI::App& command, const std::vector<const char*>& leading_arguments) {
  command.preparse_callback([=](std::size_t remaining_count) {
    std::vector<const char*> arguments = leading_arguments;
    std::ranges::copy(get_program_arguments().last(remaining_count), std::back_inserter(arguments));
    execute_sibling_program("ftnat-bench", arguments);
  });
}

}  // namespace

void add_bench_command(CLI::App& app) {
  forward_to_bench(*app.add_subcommand("bench", kBenchDescription), {});
}

void add_merge_reports_command(CLI::App& fleet_command) {
  forward_to_bench(*fleet_command.add_subcommand(kMergeReportsCommand, kMergeReportsDescription),
                   {kMergeReportsCommand});
}

}  // namespace ftnat::cli
