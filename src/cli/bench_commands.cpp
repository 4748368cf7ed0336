#include "cli/bench_commands.h"

#include <unistd.h>

#include "base/child_process.h"

namespace ftnat::cli {
namespace {

// Makes `command` execute ftnat-bench with leading_arguments and then the arguments that follow its name.
void forward_to_bench(CLI::App& command, const std::vector<const char*>& leading_arguments,
                      std::span<char* const> arguments) {
  command.preparse_callback([=](std::size_t remaining_count) {
    const std::string program = find_sibling_program("ftnat-bench");
    std::vector<const char*> pointers = {program.c_str()};
    std::ranges::copy(leading_arguments, std::back_inserter(pointers));
    std::ranges::copy(arguments.last(remaining_count), std::back_inserter(pointers));
    pointers.push_back(nullptr);
    execv(program.c_str(), const_cast<char* const*>(pointers.data()));
    const int error = errno;
    throw std::system_error(error, std::generic_category(), "cannot execute " + program);
  });
}

}  // namespace

void add_bench_command(CLI::App& app, std::span<char* const> arguments) {
  forward_to_bench(*app.add_subcommand("bench", kBenchDescription), {}, arguments);
}

void add_merge_reports_command(CLI::App& fleet_command, std::span<char* const> arguments) {
  forward_to_bench(*fleet_command.add_subcommand(kMergeReportsCommand, kMergeReportsDescription),
                   {kMergeReportsCommand}, arguments);
}

}  // namespace ftnat::cli
