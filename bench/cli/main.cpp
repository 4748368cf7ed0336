// ftnat-bench, which `ftnat bench` and `ftnat fleet merge-reports` execute. It contains a whole node, so that
// it can inject faults into one.
#include "bench/cli/commands.h"
#include "bench/group/local_group.h"
#include "bench/group/run_directory.h"

namespace ftnat::bench {
namespace {

// The first argument selects one of these. Any other command line is that of a run.
constexpr std::pair<std::string_view, void (*)(CLI::App&)> kNamedCommands[] = {
    {cli::kMergeReportsCommand, define_merge_command},
    {kNodeCommand, define_node_command},
    {kCleanupCommand, define_cleanup_command}};

}  // namespace
}  // namespace ftnat::bench

int main(int argc, char** argv) {
  for (const auto& [name, define_command] : ftnat::bench::kNamedCommands) {
    if (argc > 1 && argv[1] == name) return ftnat::cli::run_command_line(define_command, argc - 1, argv + 1);
  }
  return ftnat::cli::run_command_line(ftnat::bench::define_run_command, argc, argv);
}
