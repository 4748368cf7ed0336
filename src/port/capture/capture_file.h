// Capture files through libpcap. Every link type is presented as Ethernet.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/types.h"

struct pcap;
struct pcap_dumper;

namespace ftnat::port {

struct CaptureTime {
  std::int64_t seconds = 0;  // Since 1970-01-01 UTC.
  std::uint32_t nanoseconds = 0;
};

struct CapturedFrame {
  CaptureTime time;
  std::vector<std::uint8_t> bytes;
  std::size_t wire_length = 0;  // More than bytes.size() if the snapshot length cut the frame.
};

// Reads pcap and pcapng with Ethernet, raw IP, Linux cooked (v1 and v2), PPP or BSD loopback frames.
// Throws InputError for anything else, and for a damaged file.
class CaptureReader {
 public:
  explicit CaptureReader(std::filesystem::path path);
  // Empty at the end of the file.
  std::optional<CapturedFrame> read_frame();
  // Whether the file is a pcap with nanosecond timestamps.
  [[nodiscard]] bool has_nanoseconds() const;

 private:
  std::filesystem::path path_;
  std::unique_ptr<pcap, void (*)(pcap*)> handle_;
  std::size_t frame_count_ = 0;
};

// Writes an Ethernet pcap.
class CaptureWriter {
 public:
  // Throws InputError if the file cannot be created.
  CaptureWriter(std::filesystem::path path, bool has_nanoseconds);
  void write_frame(CaptureTime time, Bytes bytes, std::size_t wire_length);
  // Throws std::system_error if any write has failed.
  void flush();

 private:
  std::filesystem::path path_;
  bool has_nanoseconds_;
  std::unique_ptr<pcap, void (*)(pcap*)> handle_;
  std::unique_ptr<pcap_dumper, void (*)(pcap_dumper*)> dumper_;
};

}  // namespace ftnat::port
