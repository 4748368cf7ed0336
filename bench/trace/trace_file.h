// Flow traces: ftnat's CSV of connections, and nfdump's CSV of flow records. bench/trace/README.md has both.
#pragma once

#include <ostream>

#include "bench/traffic/traffic_run.h"

namespace ftnat::bench {

constexpr std::size_t kMaxTraceBytes = std::size_t{4} << 30;
constexpr std::size_t kMaxTraceFlowCount = 50'000'000;

// Addresses are numbered in the order of their first appearance. No address of the file is ever sent.
struct Trace {
  std::vector<TraceFlow> flows;  // By start_s.
  std::uint32_t subscriber_count = 0;
  std::uint32_t server_count = 0;
  std::uint64_t skipped_row_count = 0;  // IPv6, other protocols, and flows with no outbound packet.
};

// Each throws InputError with the file, the line and the column.
Trace load_trace(const std::filesystem::path& path);
Trace parse_trace(std::string_view text, const std::filesystem::path& path);

// Keeps the flows of the first subscribers if `factor` is below 1, and repeats subscribers if it is above.
Trace scale_trace(Trace trace, double factor);

// Writes ftnat's format, with the addresses of `addresses`.
void write_trace(std::ostream& output, std::span<const TraceFlow> flows, const AddressPlan& addresses);

std::string describe_trace(const Trace& trace);

}  // namespace ftnat::bench
