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
std::uint16_t sum_ip_header(const Frame& frame, const Packet& packet) {
  return sum_words({frame.data + packet.ip_offset, frame.data + packet.transport_offset}) % 0xFFFF;
}

// Makes both checksums of an ICMP error valid, which mutation alone would not.
void repair_icmp_error(const Frame& frame, const Packet& packet) {
  const MutableBytes icmp(frame.data + packet.transport_offset, packet.get_transport_length());
  const MutableBytes quote = icmp.subspan(kIcmpHeaderBytes);
  if (!quote.empty() && is_ipv4_header_start(quote[0]) &&
      get_ip_header_length(quote.data()) <= quote.size()) {
    fill_checksum(quote.first(get_ip_header_length(quote.data())), kIpChecksumOffset);
  }
  fill_checksum(icmp, kIcmpChecksumOffset);
}

void check_generated_frames(const Frame& frame, const Packet& packet) {
  ByteVector buffer(256);
  Packet output;
  for (std::size_t offset = 0; offset < packet.get_transport_length();) {
    Frame fragment = {buffer.data(), 0, static_cast<std::uint16_t>(buffer.size())};
    offset = build_fragment(frame, packet, offset, 128, fragment);
    FTNAT_ASSERT(fragment.length <= packet.ip_offset + 128);
    FTNAT_ASSERT(sum_ip_header(fragment, packet) == sum_ip_header(frame, packet));
  }
  Frame reply = {buffer.data(), 0, static_cast<std::uint16_t>(buffer.size())};
  build_icmp_error(frame, packet, kTtlExceeded, kTranslated.address, reply);
  FTNAT_ASSERT(parse_packet(reply, output) == DropReason::kNone && output.kind == PacketKind::kIcmpError);
}

void check_frame(ByteVector bytes, Side side) {
  Frame frame = {bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), side};
  Packet packet;
  if (parse_packet(frame, packet) != DropReason::kNone) return;
  check_generated_frames(frame, packet);
  const std::uint16_t header_sum = sum_ip_header(frame, packet);
  FlowKey key;
  if (packet.kind == PacketKind::kIcmpError) {
    repair_icmp_error(frame, packet);
    if (parse_icmp_error(frame, packet, key) != DropReason::kNone) return;
    rewrite_icmp_error(frame, packet, side, kTranslated);
    // Its checksums still verify.
    FTNAT_ASSERT(parse_icmp_error(frame, packet, key) == DropReason::kNone);
  } else if ((packet.kind == PacketKind::kFlow || packet.kind == PacketKind::kFirstFragment) &&
             packet.ttl > 0) {
    rewrite_local_endpoint(frame, packet, kTranslated);
    FTNAT_ASSERT(parse_packet(frame, packet) == DropReason::kNone);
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
