#include <fmt/format.h>

#include <fstream>

#include "base/errors.h"
#include "bench/runner.h"
#include "bench/trace/synthetic_trace.h"
#include "bench/trace/trace_file.h"

namespace ftnat::bench {
namespace {

// Not an atomic replacement, so that the path may be a pipe or a device.
void write_output_file(const std::filesystem::path& path, const std::function<void(std::ostream&)>& write) {
  std::ofstream file(path, std::ios::binary);
  if (file) write(file);
  if (!file.flush())
    throw InputError(fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
}

void write_output_file(const std::filesystem::path& path, std::string_view text) {
  write_output_file(path, [&](std::ostream& file) { file << text; });
}

std::string format_port_samples(const std::vector<PortSample>& samples) {
  std::string text = "external,wall_time_ms,subscriber\n";
  for (const PortSample& sample : samples) {
    text += fmt::format("{},{},{}\n", to_string(sample.external), sample.wall_time_ms, sample.subscriber);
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

void write_workload_trace(const BenchOptions& options) {
  TrafficPlan plan = load_traffic_plan(options);
  plan.workload.duration_s = plan.min_duration_s;
  if (plan.traffic.trace.empty()) plan.traffic.trace = synthesize_trace(plan.workload);
  write_output_file(options.trace_output_path, [&](std::ostream& file) {
    write_trace(file, plan.traffic.trace, plan.traffic.addresses);
  });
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
