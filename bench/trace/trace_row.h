// One row of a trace in either format, with its columns found by name and its fields converted.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string>

#include "base/address.h"
#include "bench/traffic/traffic_run.h"

namespace ftnat::bench {

// In ftnat's format the source is the subscriber. In nfdump's it is whichever end sent the record's packets.
struct TraceRow {
  double start_s = 0;  // In nfdump's format, since 1970.
  double duration_s = 0;
  FlowProtocol protocol = FlowProtocol::kTcp;
  Endpoint source;
  Endpoint destination;
  std::array<std::uint64_t, 2> packets{};  // From the source, and toward it.
  std::array<std::uint64_t, 2> bytes{};
  bool is_echo_reply = false;
};

class TraceHeader {
 public:
  // Nothing if `fields` is not a header row. Throws std::invalid_argument if it is one that lacks a column.
  static std::optional<TraceHeader> parse(std::span<const std::string> fields);

  [[nodiscard]] bool is_nfdump() const { return is_nfdump_; }
  [[nodiscard]] bool is_repeated_by(std::span<const std::string> fields) const {
    return fields.size() >= names_.size() && std::ranges::equal(names_, fields.first(names_.size()));
  }
  // Nothing for a flow that the bench cannot send. Throws std::invalid_argument that names the column.
  [[nodiscard]] std::optional<TraceRow> parse_row(std::span<const std::string> fields) const;

  static constexpr std::size_t kColumnCount = 11;

 private:
  bool is_nfdump_ = false;
  std::vector<std::string> names_;
  std::array<std::optional<std::size_t>, kColumnCount> field_indexes_;
};

// The header row of ftnat's format.
std::string format_trace_header();

}  // namespace ftnat::bench
