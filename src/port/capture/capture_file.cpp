#include "port/capture/capture_file.h"

#include <fmt/format.h>
#include <pcap/pcap.h>
#include <pcap/sll.h>

#include <fstream>

#include "base/errors.h"
#include "packet/wire.h"

namespace ftnat::port {
namespace {

constexpr int kSnapshotLength = 262144;
constexpr std::uint16_t kEtherTypeOther = 0xFFFF;

struct LinkHeader {
  std::size_t length = 0;
  std::uint16_t ether_type = kEtherTypeOther;
};

std::uint16_t read_field(Bytes bytes, std::size_t offset) {
  return offset + 2 <= bytes.size() ? packet::load_be16(&bytes[offset]) : kEtherTypeOther;
}

LinkHeader detect_ip_version(Bytes bytes, std::size_t offset) {
  return {offset, read_field(bytes, offset) >> 12 == 6 ? packet::kEtherTypeIpv6 : packet::kEtherTypeIpv4};
}

// The header that an Ethernet header replaces. Empty for an unsupported link type.
std::optional<LinkHeader> parse_link_header(int link_type, Bytes bytes) {
  switch (link_type) {
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return detect_ip_version(bytes, 0);
    case DLT_NULL:
    case DLT_LOOP:
      return detect_ip_version(bytes, 4);
    case DLT_LINUX_SLL:
      return LinkHeader{SLL_HDR_LEN, read_field(bytes, offsetof(sll_header, sll_protocol))};
    case DLT_LINUX_SLL2:
      return LinkHeader{SLL2_HDR_LEN, read_field(bytes, offsetof(sll2_header, sll2_protocol))};
    case DLT_PPP: {
      const std::size_t offset = read_field(bytes, 0) == 0xFF03 ? 2 : 0;  // RFC 1662 address and control.
      const std::uint16_t protocol = read_field(bytes, offset);
      return protocol == 0x21 || protocol == 0x57 ? detect_ip_version(bytes, offset + 2) : LinkHeader{};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace

CaptureReader::CaptureReader(std::filesystem::path path)
    : path_(std::move(path)), handle_(nullptr, pcap_close) {
  char error[PCAP_ERRBUF_SIZE];
  handle_.reset(pcap_open_offline_with_tstamp_precision(path_.c_str(), PCAP_TSTAMP_PRECISION_NANO, error));
  if (!handle_) throw InputError(fmt::format("cannot read {} as pcap or pcapng: {}", path_.string(), error));
  const int link_type = pcap_datalink(handle_.get());
  if (link_type != DLT_EN10MB && !parse_link_header(link_type, {})) {
    throw InputError(
        fmt::format("{}: the link type is {}; expected Ethernet, raw IP, Linux cooked, PPP or loopback",
                    path_.string(), pcap_datalink_val_to_description_or_dlt(link_type)));
  }
}

std::optional<CapturedFrame> CaptureReader::read_frame() {
  pcap_pkthdr* header = nullptr;
  const u_char* data = nullptr;
  const int status = pcap_next_ex(handle_.get(), &header, &data);
  if (status == PCAP_ERROR_BREAK) return std::nullopt;
  ++frame_count_;
  if (status != 1) {
    throw InputError(
        fmt::format("{}: packet {}: {}", path_.string(), frame_count_, pcap_geterr(handle_.get())));
  }
  CapturedFrame frame{.time = {header->ts.tv_sec, static_cast<std::uint32_t>(header->ts.tv_usec)}};
  Bytes bytes(data, header->caplen);
  if (const auto link = parse_link_header(pcap_datalink(handle_.get()), bytes)) {
    // Locally administered unicast addresses.
    frame.bytes = {2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 0, 0};
    packet::store_be16(&frame.bytes[2 * packet::kMacAddressBytes], link->ether_type);
    bytes = bytes.subspan(std::min(link->length, bytes.size()));
  }
  frame.bytes.insert(frame.bytes.end(), bytes.begin(), bytes.end());
  frame.wire_length = frame.bytes.size() + (std::max(header->len, header->caplen) - header->caplen);
  return frame;
}

// libpcap converts timestamps and does not report the file's precision.
bool CaptureReader::has_nanoseconds() const {
  constexpr std::uint32_t kNanosecondMagic = 0xA1B23C4D;
  std::uint32_t magic = 0;
  if (std::filesystem::is_regular_file(path_)) {
    std::ifstream(path_, std::ios::binary).read(reinterpret_cast<char*>(&magic), sizeof magic);
  }
  return magic == kNanosecondMagic || magic == __builtin_bswap32(kNanosecondMagic);
}

CaptureWriter::CaptureWriter(std::filesystem::path path, bool has_nanoseconds)
    : path_(std::move(path)),
      has_nanoseconds_(has_nanoseconds),
      handle_(pcap_open_dead_with_tstamp_precision(
                  DLT_EN10MB, kSnapshotLength,
                  has_nanoseconds ? PCAP_TSTAMP_PRECISION_NANO : PCAP_TSTAMP_PRECISION_MICRO),
              pcap_close),
      dumper_(pcap_dump_open(handle_.get(), path_.c_str()), pcap_dump_close) {
  if (!dumper_) throw InputError(fmt::format("cannot create {}", pcap_geterr(handle_.get())));
}

void CaptureWriter::write_frame(CaptureTime time, Bytes bytes, std::size_t wire_length) {
  const pcap_pkthdr header{
      .ts = {time.seconds, has_nanoseconds_ ? time.nanoseconds : time.nanoseconds / 1000},
      .caplen = static_cast<bpf_u_int32>(bytes.size()),
      .len = static_cast<bpf_u_int32>(wire_length)};
  pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header, bytes.data());
}

void CaptureWriter::flush() {
  const bool has_failed =
      pcap_dump_flush(dumper_.get()) != 0 || std::ferror(pcap_dump_file(dumper_.get())) != 0;
  check_system_call(has_failed ? -1 : 0, "write " + path_.string());
}

}  // namespace ftnat::port
