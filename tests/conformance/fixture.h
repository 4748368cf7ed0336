// Sends built frames through the whole packet path and describes what comes out.
//
// Every test runs on each packet path. A Stateful test runs three times on each: undisturbed, and with a
// takeover before every packet, in which a fresh engine gets the state from the replayed log or from a
// snapshot.
#pragma once

#include <gtest/gtest.h>

#include "nat/connection_events.h"
#include "tests/conformance/burst_translator.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {

inline Ipv4Address make_address(std::string_view text) { return parse_address(text).value_or(Ipv4Address{}); }
inline Ipv4Prefix make_prefix(std::string_view text) { return parse_prefix(text).value_or(Ipv4Prefix{}); }

constexpr Endpoint kSubscriberA = {{0x64400001}, 40000};  // 100.64.0.1
constexpr Endpoint kSubscriberB = {{0x64400002}, 40000};
constexpr Endpoint kServer = {{0xC0000201}, 443};  // 192.0.2.1
constexpr Endpoint kServerOtherPort = {kServer.address, 8443};
constexpr Endpoint kOtherServer = {{0xC0000202}, 443};
constexpr Ipv4Address kRouter = {0xC00002FE};
constexpr Ipv4Address kFirstExternal = {0xCB007100};  // 203.0.113.0
inline constexpr std::array kProtocols = {packet::Protocol::kTcp, packet::Protocol::kUdp,
                                          packet::Protocol::kIcmp};
constexpr std::uint8_t kTcpSynAck = packet::kTcpSyn | packet::kTcpAck;

// A connection's first packet: a SYN, a UDP datagram or an echo request.
PacketSpec make_request(packet::Protocol protocol, Endpoint source, Endpoint destination);
inline PacketSpec make_udp(Endpoint source, Endpoint destination) {
  return make_request(packet::Protocol::kUdp, source, destination);
}
// The answer of the host that received `request`: a SYN-ACK, a UDP datagram or an echo reply.
PacketSpec make_reply(const PacketSpec& request);
// The segment that follows the SYN or SYN-ACK `syn`, and acknowledges one sequence number of `acknowledged`.
PacketSpec make_next_segment(PacketSpec syn, std::uint8_t flags, const PacketSpec& acknowledged);

enum class Takeover : std::uint8_t { kNone, kReplay, kSnapshot };
enum class PacketPath : std::uint8_t {
  kTranslator,  // nat::Translator alone, as in `ftnat translate`.
  kPrimary,     // A worker that runs its own requests.
  kReplica,     // A worker that sends its requests to another node.
};

struct TestMode {
  PacketPath path;
  Takeover takeover;
};

void PrintTo(TestMode mode, std::ostream* stream);
// Each of `takeovers` on each path.
std::vector<TestMode> list_modes(const std::vector<Takeover>& takeovers);

class Conformance : public testing::TestWithParam<TestMode> {
 protected:
  Conformance();

  // Starts an empty NAT from `layout` and `settings`. The first packet does so too.
  void start_nat(std::uint64_t seed = 1);
  void reload_settings();
  void advance_seconds(double seconds);
  [[nodiscard]] GroupTimeMs get_time() const { return translator_->get_time(); }
  // Replaces the engine now, as `takeover` says.
  void take_over();
  nat::NatState& get_state() { return nat_->get_state(); }
  nat::StandaloneNat& get_nat() { return *nat_; }
  // Whether a frame of the last burst left a worker before any commit.
  [[nodiscard]] bool has_unheld_frame() const {
    return burst_translator_ && burst_translator_->get_unheld_frame_count() > 0;
  }
  void end_connection(const packet::FlowKey& outbound_key);
  void send_hint(packet::FlowInput input);
  std::vector<nat::NatEvent> get_events();
  // From the batches as the disk stores them.
  std::vector<nat::ConnectionEvent> get_connection_events();
  // Returns the counter table's row after adding the whole log to it.
  nat::CounterRow get_counter(std::uint32_t index);

  // Leaves the outputs in `result`. Without a takeover first, since fragments do not survive one.
  void send_frame(const ByteVector& frame, Side side) { send_burst({{frame, side}}); }
  // The same for frames that arrive together.
  void send_burst(const std::vector<TestFrame>& frames);
  // "pass" if exactly `spec` came out on the right side, with only its translated endpoints and TTL changed;
  // `received` is then that packet. Otherwise the drop reason, followed by "+icmp" if an error was generated.
  // If the reason calls for a RST to the sender, exactly that must have come out.
  std::string send(const PacketSpec& spec, Side side);
  std::string send(const PacketSpec& spec) { return send(spec, get_ingress(spec)); }
  // Sends a packet that must pass, and returns it as received.
  PacketSpec deliver(const PacketSpec& spec);
  // Sends an ICMP error or any other packet, and compares the only output with `expected`.
  testing::AssertionResult is_translated_to(const PacketSpec& spec, const PacketSpec& expected,
                                            std::optional<Side> ingress = {});
  // Whether the last packet caused only this error from `reporter`, quoting `quoted` unchanged.
  testing::AssertionResult has_sent_error(Ipv4Address reporter, packet::IcmpMessage message,
                                          const PacketSpec& quoted);
  [[nodiscard]] Side get_ingress(const PacketSpec& spec) const;

  nat::NatLayout layout = {.max_connections = 1000};
  nat::NatSettings settings = {.inside_prefixes = {make_prefix("100.64.0.0/24")},
                               .external_prefixes = {make_prefix("203.0.113.0/30")}};
  std::size_t fragment_shard_count = 4;  // A node's cache takes 25 MB, which each takeover would initialize.
  Takeover takeover = GetParam().takeover;
  nat::TranslationResult result;
  PacketSpec received;
  BatchIndex readable_batch = kMaxBatchIndex;  // See BurstTranslator::translate_burst().

 private:
  void create_translators(nat::StandaloneNat& nat, std::uint64_t seed, GroupTimeMs start_ms);
  void collect_batches();
  [[nodiscard]] std::vector<log::BatchView> get_batches() const;

  std::unique_ptr<nat::StandaloneNat> nat_;
  std::unique_ptr<nat::OfflineTranslator> translator_;  // Also keeps the time on the other paths.
  std::unique_ptr<BurstTranslator> burst_translator_;   // Null on PacketPath::kTranslator.
  std::vector<ByteVector> batches_;                     // Of all epochs.
  std::size_t folded_batch_count_ = 0;
};

class Stateful : public Conformance {};

#define FTNAT_INSTANTIATE_MODES(Suite, ...)                                                  \
  INSTANTIATE_TEST_SUITE_P(Conformance, Suite, testing::ValuesIn(list_modes({__VA_ARGS__})), \
                           testing::PrintToStringParamName())
#define FTNAT_INSTANTIATE_PATHS(Suite) FTNAT_INSTANTIATE_MODES(Suite, Takeover::kNone)
#define FTNAT_INSTANTIATE_STATEFUL(Suite) \
  FTNAT_INSTANTIATE_MODES(Suite, Takeover::kNone, Takeover::kReplay, Takeover::kSnapshot)

}  // namespace ftnat::test
