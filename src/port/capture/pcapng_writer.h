// Writes pcapng with named Ethernet interfaces and packet comments. libpcap reads that format, but does not
// write it.
#pragma once

#include <map>
#include <ostream>
#include <string>
#include <vector>

#include "base/types.h"

namespace ftnat::port {

struct AnnotatedFrame {
  std::int64_t time_us = 0;  // Since 1970-01-01 UTC.
  std::string interface_name;
  bool is_outgoing = false;
  std::vector<std::uint8_t> bytes;
  std::uint32_t wire_length = 0;
  std::string comment;  // May be empty.
};

class PcapngWriter {
 public:
  // Writes the section header. The caller checks `output` for errors.
  explicit PcapngWriter(std::ostream& output);
  void write_frame(const AnnotatedFrame& frame);

 private:
  void write_block(std::uint32_t type, const std::string& body);

  std::ostream& output_;
  std::map<std::string, std::uint32_t> interface_ids_;
};

}  // namespace ftnat::port
