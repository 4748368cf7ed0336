// Random bursts through a worker give the frames, drops, state and counts that the Translator gives for
// the same packets, one at a time.
//
// Only the packets of one flow and direction keep their order in a burst. So the frames are compared by flow,
// and a burst has one direction of each connection. Hints are lost.
//
// Seeds from kFirstFeatureSeed on add port forwards, a static address, a deterministic pool, GRE, ESP, PCP,
// firewall rules, reloads and ends of connections.
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "nat/translate/record_group.h"
#include "recovery/counter_folder.h"
#include "tests/conformance/environment_number.h"
#include "tests/conformance/fixture.h"
#include "tests/packet/pcp_builder.h"

namespace ftnat::test {
namespace {

constexpr std::size_t kFlowCount = 120;
constexpr std::uint32_t kSubscriberCount = 6;
constexpr std::uint32_t kFirstServerAddress = 0xC6120000;  // 198.18.0.0
constexpr int kBurstCount = 400;
constexpr std::uint64_t kErrorIntervalMs = 1000 / nat::IcmpRateLimiter::kDestinationRate;
// Frames with one tag must keep their order. It is the end of the destination MAC address. A generated ICMP
// error takes that from the source MAC address of its cause.
constexpr std::size_t kTagOffset = 4;
constexpr std::size_t kErrorTagOffset = 10;
constexpr std::uint64_t kFirstFeatureSeed = 1000;
constexpr std::uint16_t kForwardedPortCount = 4;  // From 1 on, for TCP and UDP.
constexpr Endpoint kFirstForwardedPort = {kFirstExternal, 80};
constexpr Ipv4Address kStaticAddress = {kFirstExternal.value + 3};

struct Flow {
  PacketSpec request;
  std::optional<PacketSpec> reply;  // Known once a request has passed.
  bool has_reply_passed = false;
  std::optional<PcpSpec> pcp;  // The flow sends this instead, with random lifetimes.
  // In the current burst.
  bool is_replying = false;
  bool has_ended_burst = false;
  bool has_packet = false;
};

// For each tag, the frames in their order, with their sides.
using FramesByTag = std::map<std::uint32_t, std::vector<std::pair<ByteVector, Side>>>;

void group_frames(const nat::TranslationResult& result, FramesByTag& groups) {
  for (const nat::EmittedFrame& frame : result.frames)
    groups[read_be(frame.bytes, kTagOffset, 2)].emplace_back(frame.bytes, frame.side);
}

std::map<std::string, int> count_drops(const std::vector<packet::DropReason>& drops) {
  std::map<std::string, int> counts;
  for (const packet::DropReason reason : drops) ++counts[std::string(packet::get_name(reason))];
  return counts;
}

// Seals the log up to last_batch, folds the batches after folded_batch, and returns the packet and byte
// counts of each subscriber and direction.
std::vector<std::pair<std::uint64_t, std::uint64_t>> fold_counts(nat::StandaloneNat& nat,
                                                                 BatchIndex folded_batch,
                                                                 BatchIndex last_batch) {
  while (nat.get_log().get_last_batch() < last_batch) nat.seal_batch();
  nat::CounterTable& counters = nat.get_state().counters;
  while (folded_batch < last_batch)
    recovery::fold_counters(counters, std::array{nat.get_log().get_batch(++folded_batch)});
  std::vector<std::pair<std::uint64_t, std::uint64_t>> counts;
  for (std::uint32_t subscriber = 1; subscriber <= kSubscriberCount; ++subscriber) {
    for (const Side side : {Side::kInside, Side::kOutside}) {
      const nat::CounterRow row = counters.load(nat::get_traffic_counter(subscriber, side));
      counts.emplace_back(row.packet_count, row.byte_count);
    }
  }
  return counts;
}

// Node 0 owns epoch 3, and allocates the IP identifications that an OfflineTranslator does.
nat::StandaloneNat& resume_on_first_node(nat::StandaloneNat& nat) {
  nat.resume({2, nat.get_log().get_last_batch()});
  return nat;
}

nat::Connection find_outbound_row(nat::StandaloneNat& nat, const PacketSpec& spec) {
  const auto [slot, version] = nat.get_state().find_connection(
      packet::make_flow_key(spec.source, spec.destination, spec.protocol, Side::kInside));
  // After a miss, `version` has the row of any connection whose hash tag collided.
  return slot == nat::kNoSlot ? nat::Connection() : version.row;
}

std::vector<std::pair<std::uint32_t, nat::Connection>> list_rows_by_key(nat::StandaloneNat& nat,
                                                                        auto is_selected) {
  std::vector<std::pair<std::uint32_t, nat::Connection>> rows;
  for (std::uint32_t slot = 1; slot < nat.get_state().get_connection_end_slot(); ++slot) {
    const nat::Connection row = nat.get_state().connections.load(slot).row;
    if (row.protocol != packet::Protocol::kNone && is_selected(row)) rows.emplace_back(slot, row);
  }
  std::ranges::sort(rows, {}, [](const auto& entry) {
    const nat::Connection& row = entry.second;
    return std::tuple(row.get_local_endpoint(Side::kInside), row.protocol, row.remote_address,
                      row.remote_port);
  });
  return rows;
}

nat::StateRecord make_row_record(nat::RecordType type, const nat::Connection& row, GroupTimeMs time_ms) {
  return {
      .type = type, .subscriber = row.subscriber, .input = {row.get_key(Side::kInside)}, .time_ms = time_ms};
}

// The sweeper removes rows in the order of their slots, which depend on when batches were sealed. That order
// decides which freed port of a full block is reserved next, so both states get one order here.
void expire_rows_by_key(nat::StandaloneNat& nat, GroupTimeMs time_ms, bool uses_record_group) {
  nat::RecordGroup records(nat.get_executor());
  const auto is_expired = [&](const nat::Connection& row) { return row.deadline_ms <= time_ms; };
  for (const auto& [slot, row] : list_rows_by_key(nat, is_expired)) {
    if (uses_record_group && records.add_expiry(slot, row.subscriber, time_ms, kMaxBatchIndex)) continue;
    records.commit_records();
    EXPECT_NE(nat.get_executor().execute(make_row_record(nat::RecordType::kExpiry, row, time_ms)), 0U);
  }
  records.commit_records();
}

nat::NatSettings make_burst_settings(std::uint64_t seed) {
  nat::NatSettings settings = {.inside_prefixes = {make_prefix("100.64.0.0/24")},
                               .external_prefixes = {make_prefix("203.0.113.0/30")},
                               .filtering = static_cast<nat::Filtering>(seed % 3),
                               .max_connections_per_subscriber = seed % 2 == 0 ? 40U : 400U,
                               .inside_mtu = 1440,
                               .outside_mtu = 1400};
  if (seed < kFirstFeatureSeed) return settings;
  settings.pcp = true;
  settings.port_block_size = seed % 5 == 0 ? 8 : 64;
  settings.pools = {{.name = "fixed",
                     .prefixes = {make_prefix("198.51.100.0/31")},
                     .port_block_size = seed % 7 < 4 ? 6U : 32U,
                     .allocation = nat::Allocation::kDeterministic}};
  set_external_prefixes(settings, {make_prefix("203.0.113.0/30")});
  nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
  keys.name = keys.pool = "fixed";
  keys.subscribers = {make_prefix("100.64.0.4/30")};
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp})
    settings.static_mappings.push_back(
        {protocol, {kSubscriberA.address, 1}, kFirstForwardedPort, kForwardedPortCount - 1});
  settings.static_mappings.push_back(nat::make_static_address(kSubscriberB.address, kStaticAddress));
  return settings;
}

class BurstProperty : public testing::TestWithParam<std::uint64_t> {
 protected:
  BurstProperty() {
    for (Flow& flow : flows_) flow = draw_flow();
    bursts_.loses_hints = true;
    reference_nat_.seal_batch();
  }

  void check_burst() {
    const GroupTimeMs gap_ms{2 + random_() % (draw_chance(30) ? 400'000 : 1500)};
    advance_time(gap_ms);
    if (has_features_) run_operator_commands();
    for (Flow& flow : flows_) {
      if (draw_chance(40)) flow = draw_flow();
      flow.is_replying = flow.reply && draw_chance(2);
      flow.has_ended_burst = flow.has_packet = false;
    }
    const BatchIndex last_batch = reference_nat_.get_log().get_last_batch();
    const std::size_t burst_size = 1 + random_() % datapath::kMaxBurstSize;
    std::vector<TestFrame> inputs;
    FramesByTag expected_frames;
    std::vector<packet::DropReason> expected_drops;
    // Which errors exceed the rate limit would depend on the order among flows. The limit spans bursts.
    error_credit_ms_ = std::min<std::uint64_t>(error_credit_ms_ + gap_ms.get_value(), 1000);
    while (inputs.size() < burst_size && error_credit_ms_ >= kErrorIntervalMs) {
      const nat::TranslationResult expected = translate_random_packet(inputs.emplace_back());
      error_credit_ms_ -=
          kErrorIntervalMs * std::ranges::count_if(expected.frames, &nat::EmittedFrame::is_generated);
      group_frames(expected, expected_frames);
      expected_drops.insert(expected_drops.end(), expected.drops.begin(), expected.drops.end());
    }

    const nat::TranslationResult actual = bursts_.translate_burst(inputs, burst_clock_.get_time());
    FramesByTag actual_frames;
    group_frames(actual, actual_frames);
    ASSERT_EQ(count_drops(actual.drops), count_drops(expected_drops));
    for (const auto& [tag, frames] : expected_frames) ASSERT_EQ(actual_frames[tag], frames) << "tag " << tag;
    ASSERT_EQ(actual_frames.size(), expected_frames.size());
    bursts_.flush_counts();
    const BatchIndex end_batch = burst_nat_.get_log().get_last_batch() + 1;
    ASSERT_EQ(fold_counts(burst_nat_, last_batch, end_batch),
              fold_counts(reference_nat_, last_batch, end_batch));
    ASSERT_EQ(burst_nat_.get_state().compute_digest(/*covers_slots=*/false),
              reference_nat_.get_state().compute_digest(/*covers_slots=*/false));
    unheld_count += bursts_.get_unheld_frame_count();
    emitted_count += actual.frames.size();
    drop_reasons.insert(actual.drops.begin(), actual.drops.end());
  }

  std::size_t emitted_count = 0;
  std::size_t unheld_count = 0;
  std::set<packet::DropReason> drop_reasons;

 private:
  bool draw_chance(std::uint64_t denominator) { return random_() % denominator == 0; }

  // With features, the steps are those of OfflineTranslator::advance_time().
  void advance_time(GroupTimeMs duration_ms) {
    for (GroupTimeMs step_ms = 0; duration_ms > 0; duration_ms -= step_ms) {
      step_ms = has_features_ ? std::min<GroupTimeMs>(duration_ms, 1000) : duration_ms;
      const GroupTimeMs time_ms = reference_.get_time() + step_ms;
      // The sweeper sees no row before the end of its deadline's tick.
      const GroupTimeMs tick_start_ms = nat::kTickMs * std::uint64_t{nat::get_current_tick(time_ms)};
      if (has_features_) {
        expire_rows_by_key(reference_nat_, tick_start_ms, /*uses_record_group=*/false);
        expire_rows_by_key(burst_nat_, tick_start_ms, /*uses_record_group=*/true);
      }
      reference_.advance_time(step_ms);
      burst_clock_.advance_time(step_ms);
    }
  }

  void run_operator_commands() {
    const bool reloads = draw_chance(25);
    if (reloads) draw_reloaded_settings();
    const std::uint32_t ended_subscriber = draw_chance(15) ? 1 + random_() % kSubscriberCount : 0;
    const Ipv4Address closed_address = draw_chance(15) ? draw_subscriber() : Ipv4Address();
    const nat::StaticMapping closed_mapping =
        nat::make_static_address(closed_address, {kFirstExternal.value + 1});
    const GroupTimeMs now_ms = reference_.get_time();
    const auto is_ended = [&](const nat::Connection& row) { return row.subscriber == ended_subscriber; };
    for (nat::StandaloneNat* nat : {&reference_nat_, &burst_nat_}) {
      if (reloads) nat->reload(settings_);
      for (const auto& [slot, row] : list_rows_by_key(*nat, is_ended))
        nat->get_executor().execute(make_row_record(nat::RecordType::kTermination, row, now_ms));
      nat::ClosedMappings& closed = nat->get_state().closed_mappings;
      closed.reopen_mappings();
      if (closed_address != Ipv4Address())
        closed.close_mappings({.added = {closed_mapping}, .displacing = {closed_mapping}});
    }
  }

  void draw_reloaded_settings() {
    const auto draw_class_keys = [&](auto& keys) {
      keys.filtering = static_cast<nat::Filtering>(random_() % 3);
      keys.max_ports_per_subscriber = draw_chance(4) ? 15 : 4096;
      keys.max_connection_rate_per_subscriber = draw_chance(4) ? 5 : 0;
      keys.log_connections = draw_chance(2);
    };
    draw_class_keys(settings_);
    draw_class_keys(settings_.classes[0]);
    settings_.firewall_rules.assign(random_() % 2,
                                    {.direction = static_cast<nat::RuleDirection>(random_() % 3),
                                     .destinations = {{draw_subscriber(), 32}},
                                     .class_name = draw_chance(2) ? "fixed" : ""});
  }

  Ipv4Address draw_subscriber() {
    return {kSubscriberA.address.value + static_cast<std::uint32_t>(random_() % kSubscriberCount)};
  }

  Flow draw_feature_flow() {
    const Endpoint source{draw_subscriber(), ++last_port_};
    const Endpoint server{{kFirstServerAddress + last_port_}, kServer.port};
    const auto protocol = draw_chance(2) ? packet::Protocol::kTcp : packet::Protocol::kUdp;
    const auto portless_protocol = draw_chance(2) ? packet::Protocol::kGre : packet::Protocol::kEsp;
    const auto forward_index = static_cast<std::uint16_t>(random_() % kForwardedPortCount);
    const Endpoint forward{kFirstForwardedPort.address,
                           static_cast<std::uint16_t>(kFirstForwardedPort.port + forward_index)};
    const Flow& other = flows_[random_() % kFlowCount];
    const bool is_other_outbound = other.reply && is_inside(other.request.source);
    switch (random_() % 9) {
      case 0:
        return {make_request(portless_protocol, source, server)};
      case 1:
        return {make_request(protocol, {kSubscriberA.address, static_cast<std::uint16_t>(1 + forward_index)},
                             server)};
      case 2:
        return {make_request(protocol, draw_chance(2) ? source : server, forward)};
      case 3:
        return {make_request(draw_chance(2) ? protocol : portless_protocol, server, {kStaticAddress, 7})};
      case 4:
        return {.pcp =
                    PcpSpec{source, protocol, 0, 1, draw_chance(3) ? std::optional(server) : std::nullopt}};
      case 5:
        if (last_mapping_) return {make_request(last_mapping_->first, server, last_mapping_->second)};
        [[fallthrough]];
      case 6:  // The filtering decides.
        if (is_other_outbound)
          return {make_request(other.request.protocol, server, other.reply->destination)};
        [[fallthrough]];
      default:  // A second connection of a mapping.
        return {make_request(is_other_outbound ? other.request.protocol : protocol,
                             is_other_outbound ? other.request.source : source, server)};
    }
  }

  [[nodiscard]] bool is_inside(Endpoint endpoint) const {
    return settings_.inside_prefixes[0].contains(endpoint.address);
  }

  // One in five is a hairpin to the external endpoint of another flow.
  Flow draw_flow() {
    if (has_features_ && draw_chance(2)) return draw_feature_flow();
    const Endpoint source{draw_subscriber(), ++last_port_};
    const Flow& target = flows_[random_() % kFlowCount];
    if (target.reply && is_inside(target.request.source) && draw_chance(5))
      return {make_request(target.request.protocol, source, target.reply->destination)};
    // A server of its own, or a late reply to a reused port would be the other direction of a newer flow.
    const Endpoint server{{kFirstServerAddress + last_port_}, kServer.port};
    return {make_request(kProtocols[random_() % kProtocols.size()], source, server)};
  }

  PacketSpec draw_packet(const Flow& flow) {
    if (flow.pcp) {
      PcpSpec request = *flow.pcp;
      request.lifetime_s = random_() % 4 * 150;
      return make_pcp_request(request);
    }
    PacketSpec spec = flow.is_replying ? *flow.reply : flow.request;
    if (spec.protocol == packet::Protocol::kTcp && flow.has_reply_passed && !draw_chance(50)) {
      const std::uint8_t closing_flag = draw_chance(40)   ? packet::kTcpFin
                                        : draw_chance(40) ? packet::kTcpRst
                                                          : 0;
      spec = make_next_segment(spec, packet::kTcpAck | closing_flag,
                               flow.is_replying ? flow.request : *flow.reply);
      if (draw_chance(15)) spec.sequence += std::uint32_t{1} << random_() % 32;
    }
    spec.identification = random_();
    if (draw_chance(20)) spec.ttl = random_() % 3;
    if (!draw_chance(5)) spec.payload = make_payload(12);  // Shorter UDP frames avoid the vector path.
    if (draw_chance(10)) spec.payload = make_payload(1340 + random_() % 100);  // Around both MTUs.
    if (draw_chance(20)) spec.ip_options = {1, 1, 1, 0};
    if (draw_chance(20)) spec.vlan_ether_types = {0x8100};
    spec.dont_fragment = draw_chance(2);
    spec.has_udp_checksum = !draw_chance(10);
    return spec;
  }

  // An ICMP error about the other direction, a fragment, or a truncated frame.
  ByteVector draw_unusual_frame(const PacketSpec& spec, Flow& flow) {
    if (draw_chance(3)) return build_frame(make_icmp_error(spec.source.address, 3, 3, make_reply(spec)));
    if (draw_chance(3)) {
      ByteVector frame = build_frame(spec);
      frame.resize(12 + random_() % (frame.size() - 12));
      return frame;
    }
    const PacketSpec datagram =
        spec.with(&PacketSpec::payload, make_payload(64))
            .with(&PacketSpec::identification, spec.source.port ^ spec.destination.port);
    if (draw_chance(2) || (has_features_ && flow.has_packet)) return build_fragment_frame(datagram, 0, 40);
    // It is not ordered with its flow's whole packets, one of which may open its ended connection again.
    flow.has_ended_burst = has_features_;
    return build_fragment_frame(datagram, 40, SIZE_MAX);
  }

  // Draws `input`, and returns what the reference makes of it.
  nat::TranslationResult translate_random_packet(TestFrame& input) {
    std::size_t flow_index = random_() % kFlowCount;
    while (flows_[flow_index].has_ended_burst) flow_index = random_() % kFlowCount;
    Flow& flow = flows_[flow_index];
    const PacketSpec spec = draw_packet(flow);
    const bool is_unusual = draw_chance(8);
    input = {is_unusual ? draw_unusual_frame(spec, flow) : build_frame(spec),
             is_inside(spec.source) ? Side::kInside : Side::kOutside};
    flow.has_packet = true;
    const std::size_t unique_tag = kFlowCount + ++packet_count_ % (UINT16_MAX - kFlowCount);
    write_be16(input.bytes, kTagOffset, is_unusual ? unique_tag : flow_index);
    write_be16(input.bytes, kErrorTagOffset, unique_tag);
    nat::TranslationResult result = reference_.translate(input.bytes, input.side);
    // An inbound packet that the rows refuse overtakes the requests of its burst. This one may have changed
    // its verdict, or for a late reply to an earlier owner of the port its reason.
    const PacketSpec outbound =
        flow.pcp ? make_request(flow.pcp->protocol, flow.pcp->inside, flow.pcp->remote.value_or(Endpoint()))
                 : spec;
    const Endpoint external = find_outbound_row(reference_nat_, outbound).get_local_endpoint(Side::kOutside);
    for (Flow& other : flows_) {
      const PacketSpec& other_spec = other.is_replying ? *other.reply : other.request;
      other.has_ended_burst |=
          other_spec.destination == external && (other.is_replying || !is_inside(other_spec.source));
    }
    if (is_unusual || !result.drops.empty()) return result;
    if (flow.pcp) {
      if (external != Endpoint()) last_mapping_ = {flow.pcp->protocol, external};
      return result;
    }
    if (flow.is_replying) {
      flow.has_reply_passed = true;
    } else {
      const PacketSpec sent = read_translation(spec, result.frames.at(0).bytes);
      flow.reply = make_reply(make_request(sent.protocol, sent.source, sent.destination));
    }
    return result;
  }

  const std::uint64_t seed_ = GetParam();
  const nat::NatLayout layout_ = {.max_connections = 1000,
                                  .format_level = static_cast<nat::FormatLevel>(
                                      read_environment_number("FTNAT_FORMAT_LEVEL", seed_ % 4 == 3 ? 0 : 1))};
  const bool has_features_ = seed_ >= kFirstFeatureSeed;
  nat::NatSettings settings_ = make_burst_settings(seed_);
  std::mt19937_64 random_{seed_};
  std::array<Flow, kFlowCount> flows_;
  std::uint16_t last_port_ = 1024;
  std::optional<std::pair<packet::Protocol, Endpoint>> last_mapping_;  // Of a PCP request.
  std::size_t packet_count_ = 0;
  std::uint64_t error_credit_ms_ = 1000;  // What the token bucket of one destination has at least.
  nat::StandaloneNat reference_nat_{layout_, settings_, seed_};
  nat::StandaloneNat burst_nat_{layout_, settings_, seed_};
  nat::OfflineTranslator reference_{reference_nat_, seed_};
  nat::OfflineTranslator burst_clock_{burst_nat_, seed_};  // Expires state at the same times as reference_.
  BurstTranslator bursts_{resume_on_first_node(burst_nat_), seed_,
                          has_features_ ? seed_ / 6 % 2 != 0 : seed_ >= 6};
};

TEST_P(BurstProperty, ABurstEqualsItsPacketsOneAtATime) {
  for (int burst = 0; burst < kBurstCount; ++burst)
    ASSERT_NO_FATAL_FAILURE(check_burst()) << "burst " << burst;
  EXPECT_GT(emitted_count, 10'000U);
  EXPECT_GT(unheld_count, 2000U);
  EXPECT_GE(drop_reasons.size(), 6U);
}

std::vector<std::uint64_t> list_feature_seeds() {
  std::vector<std::uint64_t> seeds(read_environment_number("FTNAT_SEED_COUNT", 12));
  std::iota(seeds.begin(), seeds.end(), kFirstFeatureSeed + read_environment_number("FTNAT_FIRST_SEED", 0));
  return seeds;
}

INSTANTIATE_TEST_SUITE_P(Conformance, BurstProperty, testing::Range<std::uint64_t>(0, 12));
INSTANTIATE_TEST_SUITE_P(AllFeatures, BurstProperty, testing::ValuesIn(list_feature_seeds()));
// It has an inbound segment that only the segments before it in its burst bring into the window.
INSTANTIATE_TEST_SUITE_P(LateWindow, BurstProperty, testing::Values(308));

}  // namespace
}  // namespace ftnat::test
