// Runs a program of packets, clock steps and reloads through the parser, the translator and the state
// machine. Packets are built valid, often from an earlier output, and then optionally corrupted.
#include <sys/prctl.h>

#include "base/errors.h"
#include "nat/translate/offline_translator.h"
#include "recovery/replayer.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

constexpr std::array<Ipv4Address, 8> kAddresses = {{{0x64400000},
                                                    {0x64400001},
                                                    {0x64400002},
                                                    {0xC0000201},
                                                    {0xC0000202},
                                                    {0xCB007100},
                                                    {0xCB007101},
                                                    {0xE0000001}}};
constexpr Ipv4Prefix kInside = {kAddresses[0], 30};
constexpr Ipv4Address kExempt = kAddresses[4];
constexpr std::array kProtocols = {packet::Protocol::kUdp, packet::Protocol::kTcp, packet::Protocol::kIcmp};

class Program {
 public:
  explicit Program(Bytes input)
      : input_(input),
        layout_{.max_connections = 4 + draw(32)},
        nat_(layout_, draw_settings(), 1),
        translator_(nat_, 1, 0, /*fragment_shard_count=*/2) {}

  void run() {
    while (!input_.empty()) run_step();
    nat_.seal_batch();
    std::vector<log::BatchView> batches;
    for (BatchIndex index = 1; index <= nat_.get_log().get_last_batch(); ++index)
      batches.push_back(nat_.get_log().get_batch(index));
    nat::NatState replica(layout_, 1);
    FTNAT_ASSERT(recovery::Replayer(replica).replay(batches));
    FTNAT_ASSERT(replica.compute_digest() == nat_.get_state().compute_digest());
  }

 private:
  // A value below `count`; 0 once the input is used up.
  std::uint32_t draw(std::uint64_t count) {
    std::uint64_t value = 0;
    for (std::uint64_t range = 1; range < count && !input_.empty(); range <<= 8) {
      value = value << 8 | input_.front();
      input_ = input_.subspan(1);
    }
    return value % count;
  }

  Endpoint draw_endpoint() {
    return {kAddresses[draw(kAddresses.size())], static_cast<std::uint16_t>(52 + draw(3))};
  }

  nat::NatSettings draw_settings() {
    nat::NatSettings settings = {
        .inside_prefixes = {kInside},
        .external_prefixes = {{kAddresses[5], static_cast<std::uint8_t>(32 - draw(2))}},
        .max_ports_per_subscriber = 8 - draw(8),
        .max_connection_rate_per_subscriber = draw(8),
        .inside_mtu = static_cast<std::uint16_t>(576 + draw(1000)),
        .outside_mtu = static_cast<std::uint16_t>(576 + draw(1000)),
        .timeouts = {8000, 4000, 2000, 4000, 1000, 1000 + 1000 * draw(4), 2000}};
    settings.port_block_size = nat::kDynamicPortCount / (1 + draw(2));
    settings.filtering = static_cast<nat::Filtering>(draw(3));
    if (draw(2) == 1) settings.exempt_destinations = {{kExempt, 32}};
    if (draw(2) == 1)
      settings.static_mappings = {{kProtocols[draw(2)], {kAddresses[0], 53}, {kAddresses[5], 53}}};
    if (draw(4) == 1) settings.firewall_rules = {{.protocol = kProtocols[draw(3)]}};
    return settings;
  }

  void run_step() {
    switch (draw(8)) {
      case 0:
        spec_ = {.protocol = kProtocols[draw(3)], .source = draw_endpoint(), .destination = draw_endpoint()};
        break;
      case 1:  // The receiver's answer.
        spec_ = received_;
        std::swap(spec_.source, spec_.destination);
        spec_.acknowledgment = std::exchange(spec_.sequence, spec_.acknowledgment) + 1;
        spec_.tcp_flags |= packet::kTcpAck;
        spec_.icmp_type ^= 8;
        break;
      case 2:
        return send(make_icmp_error(kAddresses[draw(kAddresses.size())], 3, 4, received_, 20 + draw(256)));
      case 3:
        spec_.tcp_flags = draw(32);
        spec_.sequence += draw(256) << draw(25);
        spec_.tcp_options = {3, static_cast<std::uint8_t>(3 + draw(2)), static_cast<std::uint8_t>(draw(16)),
                             0};
        break;
      case 4:
        spec_.ttl = 64 >> draw(8);
        spec_.dont_fragment = draw(2) == 1;
        spec_.payload = make_payload(draw(256) * 8);
        spec_.vlan_ether_types.assign(draw(3), 0x8100);
        spec_.ip_options.assign(draw(11) * 4, draw(256));
        break;
      case 5:
        return translator_.advance_time(GroupTimeMs{draw(32) * 100});
      case 6:
        try {
          nat_.reload(draw_settings());
        } catch (const InputError&) {  // A static mapping is in use.
        }
        return;
      default:
        spec_.destination = received_.source;  // From a subscriber, a hairpin.
    }
    send(spec_);
  }

  void send(const PacketSpec& spec) {
    const std::uint32_t variant = draw(8);
    const std::size_t begin = variant == 5 ? std::min<std::size_t>(draw(4) * 24, spec.payload.size()) : 0;
    ByteVector frame = build_fragment_frame(spec, begin, variant == 5 ? begin + draw(256) * 24 : SIZE_MAX);
    if (variant == 6) {
      for (std::uint32_t count = 1 + draw(4); count > 0; --count) frame[draw(256) % frame.size()] = draw(256);
      if (draw(4) == 1) frame.resize(draw(frame.size()));
    }
    const Side side =
        kInside.contains(spec.source.address) != (variant == 7) ? Side::kInside : Side::kOutside;
    check_fast_path(frame, side);
    nat::TranslationResult result = translator_.translate(frame, side);
    for (nat::EmittedFrame& emitted : result.frames) {
      const packet::Packet packet = check_output(emitted);
      if (variant >= 5 || emitted.is_generated || packet.kind != packet::PacketKind::kFlow ||
          emitted.bytes.size() != frame.size())
        continue;
      received_ = read_translation(spec, emitted.bytes);
      FTNAT_ASSERT(emitted.bytes == build_frame(received_));
    }
  }

  // The burst loop's shortcut must agree with the full state machine.
  void check_fast_path(ByteVector& bytes, Side side) {
    packet::Packet packet;
    if (packet::parse_packet({bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), side}, packet) !=
        packet::DropReason::kNone)
      return;
    const nat::FoundConnection found = nat_.get_state().find_connection(packet.flow.key);
    const nat::TimeoutTable& timeouts = nat_.get_state().get_policy().get_class_timeouts()[0];
    nat::Connection connection = found.version.row;
    if (found.slot == nat::kNoSlot || !connection.is_steady(packet.flow, translator_.get_time(), timeouts))
      return;
    FTNAT_ASSERT(connection.advance(packet.flow, translator_.get_time(), timeouts) ==
                 packet::DropReason::kNone);
    FTNAT_ASSERT(connection == found.version.row);
  }

  // Every output is well-formed and fits the MTU, and no inside address leaves unless exempt.
  packet::Packet check_output(nat::EmittedFrame& emitted) {
    const bool is_inbound = emitted.side == Side::kInside;
    packet::Packet packet;
    FTNAT_ASSERT(
        packet::parse_packet({emitted.bytes.data(), 0, static_cast<std::uint16_t>(emitted.bytes.size()),
                              get_opposite(emitted.side)},
                             packet) == packet::DropReason::kNone);
    const nat::NatSettings& settings = nat_.get_state().get_policy().get_settings();
    const packet::FlowKey& key = packet.flow.key;
    FTNAT_ASSERT(packet.ttl > 0 &&
                 packet.ip_length <= (is_inbound ? settings.inside_mtu : settings.outside_mtu));
    FTNAT_ASSERT(kInside.contains(key.local_address) == is_inbound || key.remote_address == kExempt);
    return packet;
  }

  Bytes input_;
  nat::NatLayout layout_;
  nat::StandaloneNat nat_;
  nat::OfflineTranslator translator_;
  PacketSpec spec_ = {.source = {kAddresses[0], 53}, .destination = {kAddresses[3], 54}};
  PacketSpec received_ = spec_;
};

}  // namespace
}  // namespace ftnat::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);  // Each sparse table would fault in a huge page.
  ftnat::test::Program({data, size}).run();
  return 0;
}
