// What the programs ftnat and ftnat-bench share: parsing, error messages and exit codes.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

namespace ftnat::cli {

// The commands that ftnat lists and ftnat-bench implements.
constexpr const char* kBenchDescription = "Start a group, run a workload and check every packet";
constexpr const char* kMergeReportsCommand = "merge-reports";
constexpr const char* kMergeReportsDescription = "Merge the reports of `ftnat bench --fleet`";

// Parses argv with the options that define_command adds, runs their callbacks and returns the exit code. A
// callback reports bad input with InputError (exit code 2), a failure with any other exception (1), or throws
// CLI::RuntimeError(exit_code).
int run_command_line(const std::function<void(CLI::App&)>& define_command, int argc, char** argv);

// Throws std::runtime_error if any output could not be written.
void flush_standard_output();
// Ignores a failure to write, so that the exit code still tells the result.
void print_error(std::string_view message);

}  // namespace ftnat::cli
