#include "port/capture/pcapng_writer.h"

namespace ftnat::port {
namespace {

// From draft-ietf-opsawg-pcapng.
constexpr std::uint32_t kSectionHeaderBlock = 0x0A0D0D0A;
constexpr std::uint32_t kInterfaceBlock = 1;
constexpr std::uint32_t kEnhancedPacketBlock = 6;
constexpr std::uint32_t kByteOrderMagic = 0x1A2B3C4D;
constexpr std::uint16_t kEthernetLinkType = 1;
constexpr std::uint16_t kCommentOption = 1;
constexpr std::uint16_t kInterfaceNameOption = 2;
constexpr std::uint16_t kPacketFlagsOption = 2;
constexpr std::uint16_t kApplicationOption = 4;

template <class... Fields>
std::string pack_fields(Fields... fields) {
  std::string text;
  (text.append(reinterpret_cast<const char*>(&fields), sizeof fields), ...);
  return text;
}

std::string pad_value(std::string value) {
  value.resize((value.size() + 3) / 4 * 4);
  return value;
}

std::string pack_option(std::uint16_t code, const std::string& value) {
  return pack_fields(code, static_cast<std::uint16_t>(value.size())) + pad_value(value);
}

}  // namespace

PcapngWriter::PcapngWriter(std::ostream& output) : output_(output) {
  write_block(kSectionHeaderBlock,
              pack_fields(kByteOrderMagic, std::uint16_t{1}, std::uint16_t{0}, std::int64_t{-1}) +
                  pack_option(kApplicationOption, "ftnat " FTNAT_VERSION));
}

void PcapngWriter::write_frame(const AnnotatedFrame& frame) {
  const auto [interface, is_new] = interface_ids_.emplace(frame.interface_name, interface_ids_.size());
  if (is_new) {
    write_block(kInterfaceBlock, pack_fields(kEthernetLinkType, std::uint16_t{0}, std::uint32_t{0}) +
                                     pack_option(kInterfaceNameOption, frame.interface_name));
  }
  write_block(kEnhancedPacketBlock,
              pack_fields(interface->second, static_cast<std::uint32_t>(frame.time_us >> 32),
                          static_cast<std::uint32_t>(frame.time_us),
                          static_cast<std::uint32_t>(frame.bytes.size()), frame.wire_length) +
                  pad_value({frame.bytes.begin(), frame.bytes.end()}) +
                  pack_option(kPacketFlagsOption, pack_fields(frame.is_outgoing ? 2U : 1U)) +
                  (frame.comment.empty() ? "" : pack_option(kCommentOption, frame.comment)));
}

// `body` ends with options, which a zero word terminates.
void PcapngWriter::write_block(std::uint32_t type, const std::string& body) {
  const auto size_bytes = static_cast<std::uint32_t>(body.size() + 4 * sizeof type);
  output_ << pack_fields(type, size_bytes) << body << pack_fields(std::uint32_t{0}, size_bytes);
}

}  // namespace ftnat::port
