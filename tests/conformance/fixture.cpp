#include "tests/conformance/fixture.h"

#include <sys/prctl.h>

#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "recovery/snapshot_loader.h"

namespace ftnat::test {
namespace {

testing::AssertionResult has_only_frame(const nat::TranslationResult& result, const ByteVector& expected,
                                        Side side) {
  if (result.frames.size() == 1 && result.frames[0].bytes == expected && result.frames[0].side == side) {
    return testing::AssertionSuccess();
  }
  auto failure = testing::AssertionFailure() << "\nexpected " << testing::PrintToString(expected);
  for (const nat::EmittedFrame& frame : result.frames)
    failure << "\nemitted  " << testing::PrintToString(frame.bytes);
  for (const packet::DropReason reason : result.drops) failure << "\ndropped  " << packet::get_name(reason);
  return failure;
}

ByteVector build_reply_frame(const PacketSpec& spec) {
  ByteVector frame = build_frame(spec);
  std::swap_ranges(&frame[0], &frame[6], &frame[6]);  // The MAC addresses.
  return frame;
}

// RFC 9293, section 3.10.7.1.
PacketSpec make_reset(const PacketSpec& segment) {
  PacketSpec reset{.protocol = packet::Protocol::kTcp,
                   .source = segment.destination,
                   .destination = segment.source,
                   .type_of_service = static_cast<std::uint8_t>(segment.type_of_service & 0xFC),
                   .identification = 0,
                   .dont_fragment = true,
                   .tcp_flags = packet::kTcpRst,
                   .sequence = segment.acknowledgment,
                   .tcp_window = 0,
                   .vlan_ether_types = segment.vlan_ether_types};
  if (segment.tcp_flags & packet::kTcpAck) return reset;
  reset.tcp_flags |= packet::kTcpAck;
  reset.sequence = 0;
  reset.acknowledgment = segment.sequence + segment.payload.size() +
                         (segment.tcp_flags & packet::kTcpSyn ? 1 : 0) +
                         (segment.tcp_flags & packet::kTcpFin ? 1 : 0);
  return reset;
}

bool is_reset_expected(const PacketSpec& spec, Side side, packet::DropReason reason) {
  return spec.protocol == packet::Protocol::kTcp && !(spec.tcp_flags & packet::kTcpRst) &&
         (reason == packet::DropReason::kFirewallRejected ||
          (reason == packet::DropReason::kTcpNoState && side == Side::kInside));
}

nat::TranslationResult translate_each(nat::OfflineTranslator& translator,
                                      const std::vector<TestFrame>& frames) {
  nat::TranslationResult total;
  for (const TestFrame& frame : frames) {
    nat::TranslationResult result = translator.translate(frame.bytes, frame.side);
    std::ranges::move(result.frames, std::back_inserter(total.frames));
    std::ranges::copy(result.drops, std::back_inserter(total.drops));
  }
  return total;
}

}  // namespace

FTNAT_INSTANTIATE_PATHS(Conformance);
FTNAT_INSTANTIATE_STATEFUL(Stateful);

void PrintTo(TestMode mode, std::ostream* stream) {
  *stream << std::array{"translator_", "primary_", "replica_"}[static_cast<std::size_t>(mode.path)]
          << std::array{"undisturbed", "replay", "snapshot"}[static_cast<std::size_t>(mode.takeover)];
}

std::vector<TestMode> list_modes(const std::vector<Takeover>& takeovers) {
  std::vector<TestMode> modes;
  for (const PacketPath path : {PacketPath::kTranslator, PacketPath::kPrimary, PacketPath::kReplica}) {
    for (const Takeover takeover : takeovers) modes.push_back({path, takeover});
  }
  return modes;
}

PacketSpec make_request(packet::Protocol protocol, Endpoint source, Endpoint destination) {
  if (protocol == packet::Protocol::kIcmp) destination.port = 0;
  if (!packet::is_translated_protocol(protocol)) source.port = destination.port = 0;
  return {.protocol = protocol,
          .source = source,
          .destination = destination,
          .payload = make_payload(protocol == packet::Protocol::kTcp ? 0 : 21)};
}

PacketSpec make_reply(const PacketSpec& request) {
  PacketSpec reply = request;
  std::swap(reply.source, reply.destination);
  reply.ttl = 64;
  reply.tcp_flags = kTcpSynAck;
  reply.sequence = 5000;
  reply.acknowledgment = request.sequence + 1;
  reply.icmp_type = request.icmp_type == 8 ? 0 : request.icmp_type + 1;
  return reply;
}

PacketSpec make_next_segment(PacketSpec syn, std::uint8_t flags, const PacketSpec& acknowledged) {
  syn.tcp_flags = flags;
  ++syn.sequence;
  syn.acknowledgment = acknowledged.sequence + 1;
  return syn;
}

// Each takeover creates an engine, whose sparse tables would each fault in a huge page.
Conformance::Conformance() { prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); }

void Conformance::start_nat(std::uint64_t seed) {
  nat_ = std::make_unique<nat::StandaloneNat>(layout, settings, seed);
  create_translators(*nat_, seed, 0);
  batches_.clear();
  folded_batch_count_ = 0;
}

void Conformance::create_translators(nat::StandaloneNat& nat, std::uint64_t seed, GroupTimeMs start_ms) {
  translator_ = std::make_unique<nat::OfflineTranslator>(nat, seed, start_ms, fragment_shard_count);
  if (GetParam().path != PacketPath::kTranslator)
    burst_translator_ = std::make_unique<BurstTranslator>(nat, seed, GetParam().path == PacketPath::kReplica,
                                                          fragment_shard_count);
}

void Conformance::reload_settings() { nat_->reload(settings); }

void Conformance::advance_seconds(double seconds) {
  translator_->advance_time(static_cast<GroupTimeMs>(seconds * 1000));
}

void Conformance::collect_batches() {
  nat_->seal_batch();
  while (batches_.size() < nat_->get_log().get_last_batch()) {
    const Bytes bytes = nat_->get_log().get_batch(BatchIndex{batches_.size() + 1}).get_bytes();
    batches_.emplace_back(bytes.begin(), bytes.end());
  }
}

std::vector<log::BatchView> Conformance::get_batches() const {
  std::vector<log::BatchView> views;
  views.reserve(batches_.size());
  for (const ByteVector& batch : batches_) views.emplace_back(batch.data());
  return views;
}

void Conformance::take_over() {
  if (nat_ == nullptr) start_nat();
  if (takeover == Takeover::kNone) return;
  if (burst_translator_) burst_translator_->flush_counts();
  collect_batches();
  const LogPosition position = nat_->get_log().get_position();
  auto successor = std::make_unique<nat::StandaloneNat>(layout);
  if (takeover == Takeover::kReplay) {
    ASSERT_TRUE(recovery::Replayer(successor->get_state()).replay(get_batches()));
    folded_batch_count_ = 0;
  } else {
    recovery::SnapshotScanner scanner(nat_->get_state(), 0, {.position = position});
    recovery::SnapshotLoader loader(successor->get_state());
    while (!loader.load_chunk(scanner.scan_chunk())) continue;
    ASSERT_TRUE(successor->get_state().rebuild_derived_state(1));
  }
  EXPECT_EQ(successor->get_state().compute_digest(), nat_->get_state().compute_digest());
  successor->resume(position);
  create_translators(*successor, (position.epoch + 1).get_value(), translator_->get_time());
  nat_ = std::move(successor);
}

void Conformance::end_connection(const packet::FlowKey& outbound_key) {
  EXPECT_NE(nat_->get_executor().execute(
                {.type = nat::RecordType::kTermination,
                 .subscriber = get_state().find_connection(outbound_key).version.row.subscriber,
                 .input = {outbound_key},
                 .time_ms = translator_->get_time()}),
            0U);
}

void Conformance::send_hint(packet::FlowInput input) {
  input.is_hint = true;
  nat_->get_executor().process(input, get_time(), /*may_create=*/true);
  take_over();
}

std::vector<nat::NatEvent> Conformance::get_events() {
  collect_batches();
  std::vector<nat::NatEvent> events;
  for (const log::BatchView batch : get_batches()) nat::extract_events(batch, events);
  return events;
}

std::vector<nat::ConnectionEvent> Conformance::get_connection_events() {
  collect_batches();
  std::vector<nat::ConnectionEvent> events;
  for (const log::BatchView batch : get_batches()) {
    ByteVector disk_batch;
    nat::append_disk_batch(batch, disk_batch);
    nat::extract_connection_events(log::BatchView(disk_batch.data()), {}, events);
  }
  return events;
}

nat::CounterRow Conformance::get_counter(std::uint32_t index) {
  if (burst_translator_) burst_translator_->flush_counts();
  collect_batches();
  const std::vector<log::BatchView> batches = get_batches();
  recovery::fold_counters(get_state().counters,
                          std::span(batches).subspan(std::exchange(folded_batch_count_, batches.size())));
  return get_state().counters.load(index);
}

Side Conformance::get_ingress(const PacketSpec& spec) const {
  return settings.inside_prefixes[0].contains(spec.source.address) ? Side::kInside : Side::kOutside;
}

void Conformance::send_burst(const std::vector<TestFrame>& frames) {
  if (nat_ == nullptr) start_nat();
  result = burst_translator_ ? burst_translator_->translate_burst(frames, get_time(), readable_batch)
                             : translate_each(*translator_, frames);
  collect_batches();
}

std::string Conformance::send(const PacketSpec& spec, Side side) {
  take_over();
  send_frame(build_frame(spec), side);
  if (result.drops.size() == 1 && is_reset_expected(spec, side, result.drops[0])) {
    const auto comparison = has_only_frame(result, build_reply_frame(make_reset(spec)), side);
    return comparison ? std::string(packet::get_name(result.drops[0])) : comparison.message();
  }
  if (result.drops.size() == 1) {
    return std::string(packet::get_name(result.drops[0])) + (result.frames.empty() ? "" : "+icmp");
  }
  if (result.frames.size() != 1 || !result.drops.empty()) return "not exactly one output";
  received = read_translation(spec, result.frames[0].bytes);
  const bool is_hairpin =
      side == Side::kInside && get_state().get_policy().is_external(spec.destination.address);
  const bool keeps_remote_end =
      side == Side::kInside ? received.destination == spec.destination : received.source == spec.source;
  if (!is_hairpin && !keeps_remote_end) return "remote endpoint changed";
  const auto comparison =
      has_only_frame(result, build_frame(received), is_hairpin ? side : get_opposite(side));
  return comparison ? "pass" : comparison.message();
}

PacketSpec Conformance::deliver(const PacketSpec& spec) {
  EXPECT_EQ(send(spec), "pass") << to_string(spec.source) << " -> " << to_string(spec.destination);
  return received;
}

testing::AssertionResult Conformance::is_translated_to(const PacketSpec& spec, const PacketSpec& expected,
                                                       std::optional<Side> ingress) {
  take_over();
  send_frame(build_frame(spec), ingress.value_or(get_ingress(spec)));
  const bool is_inbound = settings.inside_prefixes[0].contains(expected.destination.address);
  return has_only_frame(result, build_frame(expected.with(&PacketSpec::ttl, spec.ttl - 1)),
                        is_inbound ? Side::kInside : Side::kOutside);
}

testing::AssertionResult Conformance::has_sent_error(Ipv4Address reporter, packet::IcmpMessage message,
                                                     const PacketSpec& quoted) {
  PacketSpec error = make_icmp_error(reporter, message.type, message.code, quoted);
  error.icmp_sequence_or_mtu = message.next_hop_mtu;
  error.type_of_service = quoted.type_of_service & 0xFC;
  error.identification = 0;
  error.dont_fragment = true;
  return has_only_frame(result, build_reply_frame(error), get_ingress(quoted));
}

}  // namespace ftnat::test
