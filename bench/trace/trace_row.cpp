#include "bench/trace/trace_row.h"

#include <arpa/inet.h>
#include <date/date.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <sstream>

#include "config/toml_types.h"

namespace ftnat::bench {
namespace {

constexpr double kMaxTimeS = 1e10;
constexpr double kMaxCount = 1e15;
constexpr std::size_t kMinHeaderMatchCount = 3;
constexpr std::size_t kMaxQuotedFieldLength = 60;
constexpr double kIcmpEchoRequestType = 8;

enum Column : std::uint8_t {
  kStart,
  kDuration,
  kProtocol,
  kSource,
  kDestination,
  kDestinationPort,
  kForwardPackets,
  kReversePackets,
  kForwardBytes,
  kReverseBytes,
  kSourcePort
};

// Each column's name in ftnat's format, in `nfdump -o csv` of version 1.7.1, and of later versions.
using ColumnNames = std::array<std::string_view, 3>;
constexpr std::array<ColumnNames, TraceHeader::kColumnCount> kColumnNames = {
    {{"start_s", "ts", "firstSeen"},
     {"duration_s", "td", "duration"},
     {"protocol", "pr", "proto"},
     {"subscriber", "sa", "srcAddr"},
     {"server", "da", "dstAddr"},
     {"server_port", "dp", "dstPort"},
     {"outbound_packets", "ipkt", "packets"},
     {"inbound_packets", "opkt", ""},
     {"outbound_bytes", "ibyt", "bytes"},
     {"inbound_bytes", "obyt", ""},
     {"", "sp", "srcPort"}}};

// "Server Port" and "server-port" both give "server_port".
std::string normalize_name(std::string name) {
  std::ranges::replace_if(
      name, [](char character) { return character == ' ' || character == '-'; }, '_');
  return name;
}

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || !std::isfinite(value)) return std::nullopt;
  return value;
}

class RowReader {
 public:
  using FieldIndexes = std::span<const std::optional<std::size_t>>;
  RowReader(std::span<const std::string> names, FieldIndexes indexes, std::span<const std::string> fields)
      : names_(names), indexes_(indexes), fields_(fields) {}

  [[nodiscard]] double read_number(Column column, double minimum, double maximum) const {
    const std::optional<double> value = parse_number(get_field(column));
    if (value && *value >= minimum && *value <= maximum) return *value;
    reject(column, fmt::format("a number from {:g} to {:g}, with a decimal point", minimum, maximum));
  }

  // 0 if the format has no such column.
  [[nodiscard]] std::uint64_t read_integer(Column column, double maximum) const {
    if (!indexes_[column]) return 0;
    const std::string& field = get_field(column);
    const std::optional<double> value = parse_number(field);
    // "12.000" is twelve thousand in much of the world.
    const bool is_ambiguous = field.ends_with(".000");
    if (value && *value >= 0 && *value <= maximum && *value == std::floor(*value) && !is_ambiguous) {
      return static_cast<std::uint64_t>(*value);
    }
    reject(column, fmt::format("an integer from 0 to {:g}, without separators or units", maximum));
  }

  [[nodiscard]] double read_date(Column column) const {
    std::string field = get_field(column);
    std::ranges::replace(field, 'T', ' ');
    if (field.ends_with('Z')) field.pop_back();
    std::istringstream stream(field);
    date::sys_time<std::chrono::minutes> time;
    // Not %S, which has undefined behavior on some malformed seconds.
    stream >> date::parse("%4Y-%2m-%2d %H:%M:", time);
    const std::optional<double> seconds =
        stream ? parse_number(field.substr(field.rfind(':') + 1)) : std::nullopt;
    if (!seconds || *seconds < 0 || *seconds >= 61 || std::ranges::count(field, ':') != 2) {
      reject(column, "a time such as 2024-06-28 23:17:41.250");
    }
    return std::chrono::duration<double>(time.time_since_epoch()).count() + *seconds;
  }

  // Nothing for an IPv6 address.
  [[nodiscard]] std::optional<Ipv4Address> read_address(Column column) const {
    if (const auto address = parse_address(get_field(column))) return address;
    in6_addr ipv6_address{};
    if (::inet_pton(AF_INET6, get_field(column).c_str(), &ipv6_address) == 1) return std::nullopt;
    reject(column, "an IP address");
  }

  // Nothing for another protocol, if that is allowed.
  [[nodiscard]] std::optional<FlowProtocol> read_protocol(bool allows_others) const {
    const auto matches = [&](std::string_view name, std::string_view number) {
      return config::is_equal_ignoring_case(get_field(kProtocol), name) || get_field(kProtocol) == number;
    };
    if (matches("tcp", "6")) return FlowProtocol::kTcp;
    if (matches("udp", "17")) return FlowProtocol::kUdp;
    if (matches("icmp", "1")) return FlowProtocol::kIcmpEcho;
    if (allows_others && !get_field(kProtocol).empty()) return std::nullopt;
    reject(kProtocol, "tcp, udp or icmp");
  }

  // nfdump prints type * 256 + code, or type.code, in the destination port.
  [[nodiscard]] double read_icmp_type() const {
    const double value = read_number(kDestinationPort, 0, UINT16_MAX);
    return std::floor(get_field(kDestinationPort).find('.') == std::string::npos ? value / 256 : value);
  }

 private:
  [[nodiscard]] const std::string& get_field(Column column) const {
    return fields_[indexes_[column].value()];
  }

  [[noreturn]] void reject(Column column, const std::string& expected) const {
    std::string field = get_field(column).substr(0, kMaxQuotedFieldLength);
    std::ranges::replace_if(
        field, [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
    throw std::invalid_argument(
        fmt::format("{}: expected {}, found \"{}\"", names_[indexes_[column].value()], expected, field));
  }

  std::span<const std::string> names_;
  FieldIndexes indexes_;
  std::span<const std::string> fields_;
};

}  // namespace

std::optional<TraceHeader> TraceHeader::parse(std::span<const std::string> fields) {
  for (std::size_t format = 0; format < ColumnNames().size(); ++format) {
    TraceHeader header;
    header.is_nfdump_ = format > 0;
    header.names_.assign(fields.begin(), fields.end());
    while (!header.names_.empty() && header.names_.back().empty()) header.names_.pop_back();
    std::vector<std::string_view> missing_names;
    std::size_t match_count = 0;
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      const std::string_view name = kColumnNames[column][format];
      if (name.empty()) continue;
      for (std::size_t index = 0; index < fields.size(); ++index) {
        if (!config::is_equal_ignoring_case(normalize_name(fields[index]), name)) continue;
        if (header.field_indexes_[column])
          throw std::invalid_argument(fmt::format("two columns are {}", name));
        header.field_indexes_[column] = index;
        ++match_count;
      }
      if (!header.field_indexes_[column]) missing_names.push_back(name);
    }
    if (missing_names.empty()) return header;
    if (match_count < kMinHeaderMatchCount) continue;
    throw std::invalid_argument(fmt::format("the header lacks {}", fmt::join(missing_names, ", ")));
  }
  return std::nullopt;
}

std::optional<TraceRow> TraceHeader::parse_row(std::span<const std::string> fields) const {
  while (fields.size() > names_.size() && fields.back().empty()) fields = fields.first(fields.size() - 1);
  if (fields.size() > names_.size() || fields.size() <= std::ranges::max(field_indexes_)) {
    throw std::invalid_argument(
        fmt::format("expected {} fields, as in the header, found {}", names_.size(), fields.size()));
  }
  const RowReader reader(names_, field_indexes_, fields);
  const std::optional<FlowProtocol> protocol = reader.read_protocol(is_nfdump_);
  const std::optional<Ipv4Address> source = reader.read_address(kSource);
  const std::optional<Ipv4Address> destination = reader.read_address(kDestination);
  if (!protocol || !source || !destination) return std::nullopt;
  TraceRow row{
      .start_s = is_nfdump_ ? reader.read_date(kStart) : reader.read_number(kStart, -kMaxTimeS, kMaxTimeS),
      .duration_s = reader.read_number(kDuration, 0, kMaxTimeS),
      .protocol = *protocol,
      .source = {*source},
      .destination = {*destination},
      .packets = {reader.read_integer(kForwardPackets, kMaxCount),
                  reader.read_integer(kReversePackets, kMaxCount)},
      .bytes = {reader.read_integer(kForwardBytes, kMaxCount),
                reader.read_integer(kReverseBytes, kMaxCount)}};
  if (*protocol != FlowProtocol::kIcmpEcho) {
    row.source.port = reader.read_integer(kSourcePort, UINT16_MAX);
    row.destination.port = reader.read_integer(kDestinationPort, UINT16_MAX);
    return row.destination.port == 0 ? std::nullopt : std::optional(row);
  }
  const double icmp_type = is_nfdump_ ? reader.read_icmp_type() : kIcmpEchoRequestType;
  row.is_echo_reply = icmp_type == 0;
  return row.is_echo_reply || icmp_type == kIcmpEchoRequestType ? std::optional(row) : std::nullopt;
}

std::string format_trace_header() {
  std::vector<std::string_view> names;
  for (const ColumnNames& column : std::span(kColumnNames).first(kSourcePort)) names.push_back(column[0]);
  return fmt::to_string(fmt::join(names, ","));
}

}  // namespace ftnat::bench
