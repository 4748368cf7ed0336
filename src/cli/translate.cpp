#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/command.h"
#include "config/config.h"
#include "nat/translate/frame_parser.h"
#include "nat/translate/ipv6_route.h"
#include "nat/translate/offline_translator.h"
#include "packet/rewrite.h"
#include "port/capture/capture_file.h"

namespace ftnat::cli {
namespace {

struct TranslateArguments {
  std::string config_path;
  std::string input_path;
  std::string output_path;
  std::uint64_t seed = 0;
  bool should_readdress_replies = false;
  bool is_json = false;
};

struct Summary {
  std::uint64_t read = 0;
  std::uint64_t emitted_outside = 0;
  std::uint64_t emitted_inside = 0;
  std::uint64_t generated_icmp = 0;
  std::uint64_t dropped = 0;
  std::map<std::string, std::uint64_t> drops;

  void count_drops(std::string_view reason, std::uint64_t count = 1) {
    dropped += count;
    if (count > 0) drops[std::string(reason)] += count;
  }
};

void to_json(nlohmann::json& output, const Summary& summary) {
  output = {{"read", summary.read},
            {"emitted_outside", summary.emitted_outside},
            {"emitted_inside", summary.emitted_inside},
            {"generated_icmp", summary.generated_icmp},
            {"dropped", summary.dropped},
            {"drops", summary.drops}};
}

class CaptureTranslator {
 public:
  CaptureTranslator(const TranslateArguments& options, const config::Config& config,
                    port::CaptureWriter& writer)
      : options_(options),
        writer_(writer),
        nat_(config.layout, config.nat, options.seed),
        translator_(nat_, options.seed) {}

  void translate_frame(port::CapturedFrame captured) {
    ++summary_.read;
    advance_clock(captured.time);
    if (captured.wire_length > UINT16_MAX) return summary_.count_drops("oversized_frame");
    // The NAT reads only headers, so zeros can stand in for a payload that was not captured.
    std::size_t captured_length = captured.bytes.size();
    const bool is_truncated = captured_length < captured.wire_length;
    captured.bytes.resize(captured.wire_length);
    Frame frame{.data = captured.bytes.data(),
                .length = static_cast<std::uint16_t>(captured.wire_length),
                .side = Side::kOutside};
    packet::Packet packet;
    packet::DropReason reason = packet::parse_packet(frame, packet);
    if (reason == packet::DropReason::kNone &&
        nat_.get_state().get_policy().is_inside(packet.flow.key.remote_address)) {
      frame.side = Side::kInside;
      reason = packet::parse_packet(frame, packet);
    }
    if (reason == packet::DropReason::kIpv6) {
      frame.side =
          options_.should_readdress_replies && convert_ipv6_reply(frame) ? Side::kOutside : Side::kInside;
      captured_length -= std::min<std::size_t>(captured_length, frame.data - captured.bytes.data());
      reason = nat::parse_frame(nat_.get_state().get_policy(), frame, packet);
    }
    if (is_truncated && !has_needed_bytes(reason, packet, captured_length))
      return summary_.count_drops("truncated_capture");
    if (reason == packet::DropReason::kNone && options_.should_readdress_replies)
      readdress_reply(frame, packet);

    const nat::TranslationResult result = translator_.translate({frame.data, frame.length}, frame.side);
    for (const packet::DropReason drop : result.drops) summary_.count_drops(packet::get_name(drop));
    std::size_t known_payload_bytes = captured_length - packet.transport_offset;
    for (const nat::EmittedFrame& emitted : result.frames) {
      ++(emitted.is_generated            ? summary_.generated_icmp
         : emitted.side == Side::kInside ? summary_.emitted_inside
                                         : summary_.emitted_outside);
      const Bytes bytes = emitted.bytes;
      const std::size_t known_length = is_truncated ? find_transport_offset(bytes, packet.ip_offset) +
                                                          std::exchange(known_payload_bytes, 0)
                                                    : SIZE_MAX;
      writer_.write_frame(captured.time, bytes.first(std::min(known_length, bytes.size())), bytes.size());
    }
  }

  const Summary& finish() {
    summary_.count_drops(packet::get_name(packet::DropReason::kFragmentTimeout),
                         translator_.flush_fragments());
    writer_.flush();
    return summary_;
  }

 private:
  static bool has_needed_bytes(packet::DropReason reason, const packet::Packet& packet,
                               std::size_t captured_length) {
    if (captured_length < packet::kEthernetHeaderBytes + packet::kIpHeaderBytes) return false;
    if (reason != packet::DropReason::kNone) return reason != packet::DropReason::kMalformed;
    const bool is_tcp = packet.flow.key.protocol == packet::Protocol::kTcp;
    const std::size_t header_length =
        is_tcp ? packet.get_transport_length() - packet.flow.tcp.payload_length : packet::kUdpHeaderBytes;
    return packet.kind == packet::PacketKind::kFlow &&
           captured_length >= packet.transport_offset + header_length;
  }

  static std::size_t find_transport_offset(Bytes emitted, std::size_t ip_offset) {
    const Bytes ip = emitted.subspan(ip_offset);
    if (!packet::is_ipv6_header_start(ip[0])) return ip_offset + packet::get_ip_header_length(ip.data());
    packet::Ipv6HeaderChain chain;
    packet::parse_header_chain(ip, chain);
    return ip_offset + chain.length;
  }

  // The clock stands still while timestamps go backward. A gap is cut to more than the longest timeout.
  void advance_clock(port::CaptureTime time) {
    constexpr GroupTimeMs kMaxGapMs{std::uint64_t{3} << 32};
    const GroupTimeMs time_ms = GroupTimeMs{time.seconds} * 1000 + time.nanoseconds / 1'000'000;
    if (latest_time_ms_ && time_ms <= *latest_time_ms_) return;
    translator_.advance_time(std::min(kMaxGapMs, time_ms - latest_time_ms_.value_or(time_ms)));
    latest_time_ms_ = time_ms;
  }

  // Makes an IPv6 reply that was captured on the inside an IPv4 packet to its host's ID, for
  // readdress_reply(). Returns false for another frame. Exchanging the addresses lets it pass as outbound,
  // and changes no checksum.
  bool convert_ipv6_reply(Frame& frame) {
    const nat::NatSettings& settings = nat_.get_state().get_policy().get_settings();
    packet::Packet packet;
    packet::parse_packet(frame, packet);  // Sets ip_offset.
    if (!settings.nat64.is_enabled() || frame.length < packet.ip_offset + packet::kIpv6HeaderBytes)
      return false;
    const auto swap_addresses = [&](std::size_t source_offset, std::size_t size_bytes) {
      std::uint8_t* source = frame.data + packet.ip_offset + source_offset;
      std::swap_ranges(source, source + size_bytes, source + size_bytes);
    };
    swap_addresses(packet::kIpv6SourceOffset, sizeof(Ipv6Address));
    frame.side = Side::kInside;
    if (packet::parse_ipv6_packet(frame, settings.nat64.prefix, packet) != packet::DropReason::kNone ||
        packet.kind == packet::PacketKind::kIcmpError || packet::is_fragmented(frame, packet)) {
      swap_addresses(packet::kIpv6SourceOffset, sizeof(Ipv6Address));
      return false;
    }
    const packet::FlowKey key =
        nat::resolve_host(nat_.get_state(), {}, packet::get_ipv6_source(frame, packet));
    packet::translate_to_ipv4(frame, packet, nat::get_nat64_parameters(settings), key.local_address, 0);
    swap_addresses(packet::kIpSourceOffset, sizeof(Ipv4Address));
    return true;
  }

  // Gives a reply that was captured on the inside the destination that it would have had on the outside.
  void readdress_reply(const Frame& frame, const packet::Packet& packet) {
    if (frame.side != Side::kOutside || packet.kind != packet::PacketKind::kFlow) return;
    packet::FlowKey key = packet.flow.key;
    key.side = Side::kInside;
    const nat::Decision decision = nat_.get_executor().find(key, translator_.get_time());
    if (decision.drop_reason != packet::DropReason::kNone) return;
    std::uint8_t* ip = frame.data + packet.ip_offset;
    packet::adjust_checksum(ip + packet::kIpChecksumOffset,
                            packet::replace_endpoint(ip, frame.data + packet.transport_offset, key.protocol,
                                                     packet::PacketEnd::kDestination, decision.translated));
  }

  const TranslateArguments& options_;
  port::CaptureWriter& writer_;
  nat::StandaloneNat nat_;
  nat::OfflineTranslator translator_;
  std::optional<GroupTimeMs> latest_time_ms_;
  Summary summary_;
};

void print_summary(const Summary& summary) {
  const auto print_row = [](std::string_view label, std::uint64_t count) {
    fmt::print("{:<32}{:>12}\n", label, count);
  };
  print_row("read", summary.read);
  print_row("emitted to the outside", summary.emitted_outside);
  print_row("emitted to the inside", summary.emitted_inside);
  print_row("generated ICMP errors", summary.generated_icmp);
  print_row("dropped", summary.dropped);
  for (const auto& [reason, count] : summary.drops) print_row("  " + reason, count);
}

void run_translate(const TranslateArguments& options) {
  const config::Config config = config::load_nat_config(options.config_path);
  port::CaptureReader reader(options.input_path);
  std::error_code error;
  if (options.output_path == "-" ||
      std::filesystem::equivalent(options.input_path, options.output_path, error)) {
    throw InputError(fmt::format("OUTPUT is {}; expected a file other than INPUT and standard output",
                                 options.output_path));
  }
  port::CaptureWriter writer(options.output_path, reader.has_nanoseconds());
  CaptureTranslator translator(options, config, writer);
  while (auto frame = reader.read_frame()) translator.translate_frame(std::move(*frame));
  const Summary& summary = translator.finish();
  if (options.is_json) return fmt::print("{}\n", nlohmann::json(summary).dump(2));
  print_summary(summary);
}

const CommandRegistration registration([](CLI::App& app) {
  CLI::App* command = app.add_subcommand("translate", "Run a capture through the NAT offline");
  const auto options = std::make_shared<TranslateArguments>();
  command->add_option("--config", options->config_path, "The configuration file; only [nat] is needed")
      ->required();
  command->add_option("--seed", options->seed, "Chooses the external ports")->capture_default_str();
  command->add_flag(
      "--readdress-replies", options->should_readdress_replies,
      "INPUT was captured on the inside: address each reply to its connection's external endpoint");
  command->add_flag("--json", options->is_json, "Print the summary as JSON");
  command->add_option("INPUT", options->input_path, "A pcap or pcapng file, or - for standard input")
      ->required();
  command->add_option("OUTPUT", options->output_path, "The Ethernet pcap to write")->required();
  command->callback([options] { run_translate(*options); });
});

}  // namespace
}  // namespace ftnat::cli
