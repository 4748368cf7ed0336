// Parses arbitrary bytes as a frame, and runs every stateless operation that the result allows.
#include "base/errors.h"
#include "packet/fragment.h"
#include "packet/icmp_error.h"
#include "packet/rewrite.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

constexpr Endpoint kTranslated = {{0xCB007101}, 2000};

// The sum is what a receiver verifies. 0 and 0xFFFF are the same number.
std::uint16_t sum_ip_header(const Frame& frame, const packet::Packet& packet) {
  return sum_words({frame.data + packet.ip_offset, frame.data + packet.transport_offset}) % 0xFFFF;
}

// Makes both checksums of an ICMP error valid, which mutation alone would not.
void repair_icmp_error(const Frame& frame, const packet::Packet& packet) {
  const MutableBytes icmp(frame.data + packet.transport_offset, packet.get_transport_length());
  const MutableBytes quote = icmp.subspan(packet::kIcmpHeaderBytes);
  if (!quote.empty() && packet::is_ipv4_header_start(quote[0]) &&
      packet::get_ip_header_length(quote.data()) <= quote.size()) {
    packet::fill_checksum(quote.first(packet::get_ip_header_length(quote.data())), packet::kIpChecksumOffset);
  }
  packet::fill_checksum(icmp, packet::kIcmpChecksumOffset);
}

void check_generated_frames(const Frame& frame, const packet::Packet& packet) {
  ByteVector buffer(256);
  packet::Packet output;
  for (std::size_t offset = 0; offset < packet.get_transport_length();) {
    Frame fragment = {buffer.data(), 0, static_cast<std::uint16_t>(buffer.size())};
    offset = packet::build_fragment(frame, packet, offset, 128, fragment);
    FTNAT_ASSERT(fragment.length <= packet.ip_offset + 128);
    FTNAT_ASSERT(sum_ip_header(fragment, packet) == sum_ip_header(frame, packet));
  }
  Frame reply = {buffer.data(), 0, static_cast<std::uint16_t>(buffer.size())};
  packet::build_icmp_error(frame, packet, packet::kTtlExceeded, kTranslated.address, reply);
  FTNAT_ASSERT(packet::parse_packet(reply, output) == packet::DropReason::kNone &&
               output.kind == packet::PacketKind::kIcmpError);
}

void check_frame(ByteVector bytes, Side side) {
  Frame frame = {bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), side};
  packet::Packet packet;
  if (packet::parse_packet(frame, packet) != packet::DropReason::kNone) return;
  check_generated_frames(frame, packet);
  const std::uint16_t header_sum = sum_ip_header(frame, packet);
  packet::FlowKey key;
  if (packet.kind == packet::PacketKind::kIcmpError) {
    repair_icmp_error(frame, packet);
    if (packet::parse_icmp_error(frame, packet, key) != packet::DropReason::kNone) return;
    packet::rewrite_icmp_error(frame, packet, side, kTranslated);
    // Its checksums still verify.
    FTNAT_ASSERT(packet::parse_icmp_error(frame, packet, key) == packet::DropReason::kNone);
  } else if ((packet.kind == packet::PacketKind::kFlow ||
              packet.kind == packet::PacketKind::kFirstFragment) &&
             packet.ttl > 0) {
    packet::rewrite_local_endpoint(frame, packet, kTranslated);
    FTNAT_ASSERT(packet::parse_packet(frame, packet) == packet::DropReason::kNone);
    key = packet.flow.key;
  } else {
    return;
  }
  FTNAT_ASSERT((Endpoint{key.local_address, key.local_port} == kTranslated));
  FTNAT_ASSERT(sum_ip_header(frame, packet) == header_sum);
}

}  // namespace
}  // namespace ftnat::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  for (const Side side : {Side::kInside, Side::kOutside}) test::check_frame({data, data + size}, side);
  return 0;
}
