// Builds the generator's frames. The checker builds the frame that it expects with the same functions, from
// the translated description, and compares bytes. Checksums are always computed in full, never updated.
//
// Every frame carries a 40-bit *tag* that identifies it: in its source MAC address, and again at the start of
// its payload if it has one. The rest of the payload is kBufferFillByte, so it is never written.
#pragma once

#include <optional>
#include <string>

#include "base/address.h"

namespace ftnat::bench {

constexpr std::uint8_t kInitialTtl = 64;
constexpr std::uint16_t kMinWireBytes = 60;     // Shorter frames are padded.
constexpr std::uint16_t kTcpHeadersBytes = 54;  // Ethernet, IP and TCP with no options.
constexpr std::uint16_t kSynFrameBytes = 62;
constexpr std::uint16_t kIcmpErrorFrameBytes = 70;
constexpr std::uint16_t kFragmentFrameBytes = 34;  // Without the fragment's data, a multiple of 8 bytes.
constexpr std::size_t kBuiltBytes = 72;            // build_frame defines this many bytes.
constexpr unsigned kTcpWindowScale = 7;

constexpr std::uint8_t kTcpFin = 0x01;
constexpr std::uint8_t kTcpSyn = 0x02;
constexpr std::uint8_t kTcpRst = 0x04;
constexpr std::uint8_t kTcpAck = 0x10;

// An echo's identifier is the subscriber's port, and the server's port is 0.
struct Tuple {
  std::uint32_t source_address = 0;
  std::uint32_t destination_address = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;

  [[nodiscard]] Endpoint get_source() const { return {{source_address}, source_port}; }
  bool operator==(const Tuple&) const = default;
};

enum class PacketForm : std::uint8_t {
  kTcp,
  kUdp,
  kEchoRequest,
  kEchoReply,
  kFirstFragment,  // The two halves of a UDP datagram.
  kLastFragment,
  kErrorAboutTcp,  // Port unreachable, which quotes a packet with the reverse tuple.
  kErrorAboutUdp,
};

inline bool is_fragment(PacketForm form) {
  return form == PacketForm::kFirstFragment || form == PacketForm::kLastFragment;
}

struct PacketSpec {
  Tuple tuple;
  std::uint32_t sequence = 0;  // TCP's sequence number, or a fragment's IP identification.
  std::uint32_t acknowledgment = 0;
  std::uint16_t length = 0;  // Of the frame, without padding.
  PacketForm form = PacketForm::kTcp;
  std::uint8_t tcp_flags = 0;

  [[nodiscard]] std::uint16_t get_wire_length() const { return std::max(length, kMinWireBytes); }
};

constexpr std::uint8_t kMalformationCount = 5;

// Sets the first kBuiltBytes of `frame`, whose other bytes are kBufferFillByte.
void build_frame(const PacketSpec& spec, std::uint64_t tag, std::uint8_t ttl, std::uint8_t* frame);
// Makes a built TCP or UDP frame invalid in one of kMalformationCount ways. Returns its new length.
std::uint16_t malform_frame(std::uint8_t* frame, std::uint16_t length, std::uint8_t malformation);

// The functions below take a frame of at least kMinWireBytes.
constexpr std::uint64_t kNoTag = UINT64_MAX;
std::uint64_t read_tag(const std::uint8_t* frame);
// The source of a frame of spec's form. A last fragment has no port and gets fallback_port.
Endpoint read_source(const std::uint8_t* frame, PacketForm form, std::uint16_t fallback_port);
std::uint16_t read_identification(const std::uint8_t* frame);
// If `frame` is a valid ICMP host unreachable that quotes a packet from its own destination: that address.
std::optional<Ipv4Address> parse_host_unreachable(Bytes frame);
// If `frame` is a RST without options or payload, and with valid checksums: the tuple and the acknowledgment
// of the segment that it answers.
std::optional<PacketSpec> parse_empty_reset(Bytes frame);

// What a NIC's receive hashing would compute: of the addresses and ports, or the addresses alone for
// fragments and ICMP. It is not symmetric. The low half selects the queue, and the high half the node.
// With hashes_fragment_ports, a first fragment is hashed like a whole datagram.
std::uint64_t compute_receive_hash(const PacketSpec& spec, bool hashes_fragment_ports = false);
std::string to_string(const PacketSpec& spec);

}  // namespace ftnat::bench
