#include <fmt/format.h>

#include <fstream>

#include "base/errors.h"
#include "bench/runner.h"

namespace ftnat::bench {
namespace {

// Not an atomic replacement, so that the path may be a pipe or a device.
void write_output_file(const std::filesystem::path& path, std::string_view text) {
  if ((std::ofstream(path, std::ios::binary) << text).flush()) return;
  throw InputError(fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
}

std::string format_port_samples(const std::vector<PortSample>& samples) {
  std::string text = "external,wall_time_ms,subscriber\n";
  for (const PortSample& sample : samples) {
    text += fmt::format("{},{},{}\n", to_string(sample.external), sample.wall_time_ms,
                        to_string(sample.subscriber));
  }
  return text;
}

}  // namespace

void check_output_files(const BenchOptions& options) {
  for (const auto& path : {options.report_path, options.html_path, options.samples_path}) {
    if (path.empty() || is_other(path)) continue;
    // Also removes an earlier run's file, which a failed run must not appear to have written.
    write_output_file(path, "");
    if (!is_symlink(path)) remove(path);
  }
}

void write_result(const BenchResult& result, const BenchOptions& options) {
  fmt::print("{}", format_summary(result.report));
  std::fflush(stdout);
  if (!options.report_path.empty()) {
    write_output_file(options.report_path,
                      result.report.dump(1, ' ', false, Report::error_handler_t::replace) + "\n");
  }
  if (!options.html_path.empty()) write_output_file(options.html_path, format_html(result.report));
  if (!options.samples_path.empty()) {
    write_output_file(options.samples_path, format_port_samples(result.port_samples));
  }
}

}  // namespace ftnat::bench
