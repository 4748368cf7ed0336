#include "bench/trace/trace_file.h"

#include <fmt/ostream.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <unordered_map>

#include "base/errors.h"
#include "base/files.h"
#include "bench/trace/csv_reader.h"
#include "bench/trace/trace_row.h"
#include "bench/workload_file.h"

namespace ftnat::bench {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kVersionPrefix = "# ftnat trace version ";
constexpr std::string_view kVersion = "1";
constexpr std::size_t kMaxPreambleBytes = 16'384;
// Records of one 5-tuple with a longer pause between them are separate connections.
constexpr double kMaxRecordGapS = 60;
constexpr std::array<Ipv4Prefix, 4> kPrivatePrefixes = {
    {{{0x0A000000}, 8}, {{0x64400000}, 10}, {{0xAC100000}, 12}, {{0xC0A80000}, 16}}};

bool is_private(Ipv4Address address) {
  return std::ranges::any_of(kPrivatePrefixes, [&](const auto& prefix) { return prefix.contains(address); });
}

// A spreadsheet's error values, such as #N/A and #REF!, are bad data and not comments.
bool is_comment(std::string_view field) {
  const bool is_error_value = field == "#N/A" || ((field.ends_with('!') || field.ends_with('?')) &&
                                                  field.find(' ') == std::string_view::npos);
  return field.starts_with('#') && !is_error_value;
}

// Calls `visit` and gives its std::invalid_argument the file's name and the line.
// The result is that of visit_csv_rows().
std::optional<std::size_t> visit_located_rows(std::string_view text, char separator,
                                              const std::filesystem::path& path, const CsvRowVisitor& visit) {
  return visit_csv_rows(text, separator, [&](std::size_t line_number, std::span<const std::string> fields) {
    try {
      return visit(line_number, fields);
    } catch (const std::invalid_argument& error) {
      throw InputError(fmt::format("{}:{}: {}", path.string(), line_number, error.what()));
    }
  });
}

struct Dialect {
  TraceHeader header;
  char separator;
  std::size_t header_line_number;
};

// The header may follow comments and titles. The separator is the one that splits it into known names.
Dialect find_dialect(std::string_view text, const std::filesystem::path& path) {
  for (const char separator : {',', ';', '\t', '|'}) {
    std::optional<Dialect> dialect;
    const auto visit = [&](std::size_t line_number, std::span<const std::string> fields) {
      if (fields[0].starts_with(kVersionPrefix) && separator == ',' &&
          fields[0].substr(kVersionPrefix.size(), fields[0].find_first_of(";\t|") - kVersionPrefix.size()) !=
              kVersion) {
        throw std::invalid_argument(fmt::format("this program reads only trace version {}", kVersion));
      }
      if (auto header = TraceHeader::parse(fields)) dialect = {*std::move(header), separator, line_number};
      return !dialect;
    };
    visit_located_rows(text.substr(0, kMaxPreambleBytes), separator, path, visit);
    if (dialect) return *dialect;
  }
  const bool is_wide = text.substr(0, 4).find('\0') != std::string_view::npos;
  throw InputError(fmt::format(
      "{}:1: {}", path.string(),
      is_wide ? "the file is UTF-16, UTF-32 or binary; save it as CSV in UTF-8"
              : "no header row; expected " + format_trace_header() + ", or the output of `nfdump -o csv`"));
}

// Makes the subscriber the source: the only private end, or else the end with the higher port.
void orient_record(TraceRow& row) {
  const bool is_source_private = is_private(row.source.address);
  const bool is_reversed = is_source_private != is_private(row.destination.address)
                               ? !is_source_private
                               : row.is_echo_reply || row.source.port < row.destination.port;
  if (!is_reversed) return;
  std::swap(row.source, row.destination);
  std::ranges::reverse(row.packets);
  std::ranges::reverse(row.bytes);
}

// Joins the two directions of a connection, and the records into which an exporter's timeouts cut it.
// `records` is sorted by start_s. The result's times are counted from the first record.
std::vector<TraceRow> merge_records(const std::vector<TraceRow>& records) {
  std::vector<TraceRow> connections;
  std::map<std::tuple<FlowProtocol, Endpoint, Endpoint>, std::size_t> latest_indexes;
  for (TraceRow record : records) {
    record.start_s -= records.front().start_s;
    orient_record(record);
    std::size_t& index =
        latest_indexes.try_emplace({record.protocol, record.source, record.destination}, SIZE_MAX)
            .first->second;
    if (index == SIZE_MAX ||
        record.start_s > connections[index].start_s + connections[index].duration_s + kMaxRecordGapS) {
      index = connections.size();
      connections.push_back(record);
      continue;
    }
    TraceRow& connection = connections[index];
    connection.duration_s =
        std::max(connection.duration_s, record.start_s + record.duration_s - connection.start_s);
    for (const int direction : {0, 1}) {
      connection.packets[direction] += record.packets[direction];
      connection.bytes[direction] += record.bytes[direction];
    }
  }
  return connections;
}

void add_flows(Trace& trace, const std::vector<TraceRow>& rows) {
  std::unordered_map<std::uint32_t, std::uint32_t> subscribers;
  std::unordered_map<std::uint32_t, std::uint32_t> servers;
  const auto get_index = [](auto& indexes, Ipv4Address address) {
    return indexes.try_emplace(address.value, indexes.size()).first->second;
  };
  const auto limit_count = [](std::uint64_t count) {
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(count, UINT32_MAX));
  };
  for (const TraceRow& row : rows) {
    if (row.packets[0] == 0 || (row.protocol != FlowProtocol::kIcmpEcho && row.destination.port == 0)) {
      ++trace.skipped_row_count;
      continue;
    }
    trace.flows.push_back(
        {.start_s = row.start_s,
         .duration_s = row.duration_s,
         .protocol = row.protocol,
         .subscriber_index = get_index(subscribers, row.source.address),
         .server_index = get_index(servers, row.destination.address) % kMaxWorkloadServerCount,
         .server_port = row.destination.port,
         .outbound_packets = limit_count(row.packets[0]),
         .inbound_packets = limit_count(row.packets[1]),
         .outbound_bytes = row.bytes[0],
         .inbound_bytes = row.bytes[1]});
  }
  trace.subscriber_count = subscribers.size();
  trace.server_count = std::min<std::size_t>(servers.size(), kMaxWorkloadServerCount);
}

void check_size(const std::string& source, double subscriber_count, double flow_count) {
  if (subscriber_count <= kMaxWorkloadSubscriberCount && flow_count <= kMaxTraceFlowCount) return;
  throw InputError(fmt::format("{}: a trace may have at most {} subscribers and {} flows", source,
                               kMaxWorkloadSubscriberCount, kMaxTraceFlowCount));
}

}  // namespace

Trace load_trace(const std::filesystem::path& path) {
  return parse_trace(read_input_file(path, kMaxTraceBytes), path);
}

Trace parse_trace(std::string_view text, const std::filesystem::path& path) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const Dialect dialect = find_dialect(text, path);
  Trace trace;
  std::vector<TraceRow> rows;
  bool is_in_summary = false;  // nfdump ends with "Summary" and two rows of totals.
  const auto visit = [&](std::size_t line_number, std::span<const std::string> fields) {
    if (line_number <= dialect.header_line_number || is_comment(fields[0])) return true;
    // Files that were concatenated repeat the header.
    const bool is_summary =
        std::ranges::any_of(fields, [](const auto& field) { return field.starts_with("Summary"); });
    if (dialect.header.is_repeated_by(fields) || (is_summary && dialect.header.is_nfdump())) {
      is_in_summary = is_summary;
    } else if (!is_in_summary) {
      const std::optional<TraceRow> row = dialect.header.parse_row(fields);
      if (row) rows.push_back(*row);
      trace.skipped_row_count += row ? 0 : 1;
    }
    return rows.size() <= kMaxTraceFlowCount;
  };
  if (const auto line_number = visit_located_rows(text, dialect.separator, path, visit)) {
    throw InputError(fmt::format("{}:{}: a quoted field has no closing quote", path.string(), *line_number));
  }
  check_size(path, 0, static_cast<double>(rows.size()));
  std::ranges::stable_sort(rows, {}, &TraceRow::start_s);
  add_flows(trace, dialect.header.is_nfdump() ? merge_records(rows) : std::move(rows));
  check_size(path, trace.subscriber_count, 0);
  if (trace.flows.empty()) {
    throw InputError(
        fmt::format("{}: no IPv4 flow of TCP, UDP or ICMP echo with an outbound packet", path.string()));
  }
  return trace;
}

Trace scale_trace(Trace trace, double factor) {
  const double subscriber_count = std::max(1.0, std::round(trace.subscriber_count * factor));
  check_size(fmt::format("--scale {}", factor), subscriber_count,
             static_cast<double>(trace.flows.size()) * factor);
  const std::uint32_t original_count = std::exchange(trace.subscriber_count, subscriber_count);
  for (TraceFlow flow : std::exchange(trace.flows, {})) {
    for (; flow.subscriber_index < trace.subscriber_count; flow.subscriber_index += original_count) {
      trace.flows.push_back(flow);
    }
  }
  return trace;
}

void write_trace(std::ostream& output, std::span<const TraceFlow> flows, const AddressPlan& addresses) {
  constexpr std::array kProtocolNames = {"tcp", "udp", "icmp"};
  fmt::print(output, "{}{}\n{}\n", kVersionPrefix, kVersion, format_trace_header());
  for (const TraceFlow& flow : flows) {
    fmt::print(output, "{:.6f},{:.6f},{},{},{},{},{},{},{},{}\n", flow.start_s, flow.duration_s,
               kProtocolNames[static_cast<std::size_t>(flow.protocol)],
               to_string(Ipv4Address{addresses.first_subscriber.value + flow.subscriber_index}),
               to_string(Ipv4Address{addresses.first_server.value + flow.server_index}), flow.server_port,
               flow.outbound_packets, flow.inbound_packets, flow.outbound_bytes, flow.inbound_bytes);
  }
}

std::string describe_trace(const Trace& trace) {
  return fmt::format(
      "trace: {} flows of {} subscribers and {} servers, the last starting at {:.3f} s; {} skipped",
      trace.flows.size(), trace.subscriber_count, trace.server_count, trace.flows.back().start_s,
      trace.skipped_row_count);
}

}  // namespace ftnat::bench
