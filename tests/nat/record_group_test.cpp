#include "nat/translate/record_group.h"

#include <gtest/gtest.h>

#include <random>

#include "nat/translate/host_binder.h"
#include "nat/translate/ipv6_route.h"
#include "nat/translate/standalone.h"

namespace ftnat::nat {
namespace {

// Two equal states get the same random requests and expiries. One tries a RecordGroup first, and the other
// has only the Executor. Their answers, logs and states must be equal. The parameter is the seed, which also
// chooses the layout.
class RecordGroupTest : public testing::TestWithParam<int> {
 protected:
  struct Answer {
    packet::DropReason drop_reason = packet::DropReason::kNone;
    Endpoint translated;
    std::uint32_t subscriber = 0;
    Ipv6Address host;
    bool operator==(const Answer&) const = default;
  };

  static constexpr std::uint32_t kSubscriberCount = 32;
  static constexpr std::uint32_t kFirstInside = 0x64400000;
  static constexpr std::uint32_t kFirstExternal = 0xC6120000;
  static constexpr std::uint32_t kFirstRemote = 0xC6130000;
  static constexpr std::uint64_t kFirstHostBits = 0x2001'0DB8'0001'0000;
  static constexpr int kFirstIpv6Seed = 100;
  // An exempt, an own, a denied and a counted address, and those that no connection may have.
  static constexpr std::array<std::uint32_t, 8> kUnusualRemotes = {
      kFirstRemote + 8, kFirstRemote + 9, kFirstRemote + 10, kFirstRemote + 11,
      kFirstExternal,   kFirstInside,     0xA9FE0001,        0xE0000001};

  std::uint32_t draw_below(std::uint32_t limit) { return random_() % limit; }

  NatSettings draw_settings() {
    NatSettings settings{
        .external_prefixes = {{{kFirstExternal}, static_cast<std::uint8_t>(draw_below(3) == 0 ? 32 : 31)}}};
    settings.inside_prefixes = {{{kFirstInside}, 30}, {{kFirstInside + 8}, 29}, {{kFirstInside + 16}, 28}};
    if (draw_below(4) != 0) settings.inside_prefixes.push_back({{kFirstInside + 4}, 30});
    settings.port_block_size = std::array{8U, 64U, 2048U}[GetParam() % 3];
    settings.filtering = static_cast<Filtering>(GetParam() / 3 % 3);
    if (draw_below(2) == 0) settings.exempt_destinations = {{{kFirstRemote + 8}, 32}};
    settings.max_ports_per_subscriber = draw_below(2) == 0 ? 20 : 1000;
    settings.max_connections_per_subscriber = draw_below(2) == 0 ? 30 : 1000;
    settings.max_connection_rate_per_subscriber = draw_below(3) == 0 ? 20 : 0;
    settings.timeouts = {.tcp_established_ms = 2000,
                         .tcp_transitory_ms = 1000,
                         .tcp_closed_ms = 300,
                         .udp_ms = 1000,
                         .icmp_ms = 500,
                         .port_block_quarantine_ms = 3000};
    settings.static_mappings = {{packet::Protocol::kUdp, {{kFirstInside + 1}, 1000}, {{kFirstExternal}, 53}}};
    for (const bool is_allowed : {false, true}) {
      if (draw_below(2) != 0) continue;
      FirewallRule& rule = settings.firewall_rules.emplace_back();
      rule.is_allowed = is_allowed;
      rule.destinations = {{{kFirstRemote + (is_allowed ? 11 : 10)}, 32}};
    }
    if (GetParam() >= kFirstIpv6Seed) {
      settings.nat64 = {
          .prefix = {{kFirstHostBits - 1, 0}, 96},
          .inside_prefixes = {{{kFirstHostBits, 0}, static_cast<std::uint8_t>(62 + draw_below(2))}},
          .max_subscribers = 4};
    }
    if (draw_below(2) == 0) return settings;
    settings.pools = {{.name = "other", .prefixes = {{{kFirstExternal + 4}, 31}}, .port_block_size = 100}};
    set_external_prefixes(settings, settings.external_prefixes);
    SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
    keys.name = keys.pool = "other";
    keys.subscribers = {{{kFirstInside + 2 * draw_below(4)}, 31}};
    if (GetParam() >= kFirstIpv6Seed) keys.ipv6_subscribers = {{{kFirstHostBits + 1, 0}, 64}};
    keys.filtering = static_cast<Filtering>(draw_below(3));
    keys.log_connections = keys.filtering != Filtering::kAddressDependent;
    keys.max_connection_rate_per_subscriber = 20 - keys.max_connection_rate_per_subscriber;
    keys.protocol_quotas[draw_below(3)] = {1 + draw_below(8), 1 + draw_below(16)};
    keys.timeouts.udp_ms = keys.timeouts.tcp_transitory_ms = 1500;
    return settings;
  }

  packet::TcpSegment draw_segment(bool has_row) {
    using packet::kTcpAck, packet::kTcpFin, packet::kTcpRst, packet::kTcpSyn;
    constexpr std::array<std::uint8_t, 8> kFlags = {
        kTcpSyn, kTcpSyn | kTcpAck, kTcpSyn | kTcpAck, kTcpFin | kTcpAck, kTcpRst, kTcpAck, kTcpAck, kTcpAck};
    constexpr std::array<std::uint32_t, 8> kNumbers = {0, 0, 1, 1, 1, 2, 60'000, 1U << 31};
    return {kNumbers[draw_below(8)], kNumbers[draw_below(8)], 0,
            has_row || draw_below(8) == 0 ? kFlags[draw_below(8)] : kTcpSyn};
  }

  // Subscribers with a low index are busy, and the others are often without a mapping.
  RouteRequest draw_request() {
    using enum packet::Protocol;
    RouteRequest request{.flags = draw_below(32) == 0 ? 0 : RouteRequest::kMayCreate};
    packet::FlowInput& input = request.input;
    const Connection row = state_.connections.load(draw_below(state_.get_connection_end_slot())).row;
    const bool has_row = row.protocol != kNone && draw_below(4) != 0;
    if (has_row) {
      input.key = row.get_key(static_cast<Side>(draw_below(2)));
      if (draw_below(16) == 0) ++input.key.remote_port;
    } else {
      input.key = {{kFirstInside + draw_below(1 + draw_below(draw_below(4) == 0 ? kSubscriberCount + 1 : 4))},
                   {draw_below(8) == 0 ? kUnusualRemotes[draw_below(8)] : kFirstRemote + draw_below(2)},
                   static_cast<std::uint16_t>(1000 + draw_below(1 + draw_below(100))),
                   80,
                   std::array{kTcp, kTcp, kTcp, kUdp, kIcmp}[draw_below(5)]};
    }
    if (input.key.protocol == kTcp) input.tcp = draw_segment(has_row);
    if (draw_below(8) == 0) request.flags = RouteRequest::kIsHint;
    if (draw_below(32) == 0) request.flags |= RouteRequest::kIsReadOnly;
    input.is_hint = request.has_flag(RouteRequest::kIsHint);
    return request;
  }

  Answer run_request(StandaloneNat& nat, const RouteRequest& request) {
    const Route route = decide_route(nat.get_executor(), identifications_, request, time_ms_);
    const Route::Leg leg = route.inbound.value_or(route.outbound.value_or(Route::Leg{}));
    return {route.drop_reason, leg.translated, leg.subscriber, route.host};
  }

  // Makes some outbound requests those of an IPv6 host, and pins it in both states as a RequestServer does.
  void substitute_host(RouteRequest& request, std::vector<HostPin>& pins) {
    Ipv4Address& address = request.input.key.local_address;
    if (GetParam() < kFirstIpv6Seed || request.input.key.side != Side::kInside) return;
    if (!is_host_id(address) && draw_below(2) == 0) return;
    const Ipv6Address host = is_host_id(address)
                                 ? state_.bindings.hosts.load(get_host_slot(address)).row.address
                                 : Ipv6Address{kFirstHostBits + draw_below(4), draw_below(3)};
    for (StandaloneNat* nat : {&nat_, &reference_}) {
      HostPin& pin = pins.emplace_back(nat->get_state().bindings, host);
      if (pin || bind_host(nat->get_executor(), host, time_ms_, pin) == packet::DropReason::kNone)
        address = pin.get_id();
    }
  }

  void run_requests() {
    std::vector<RouteRequest> requests(1 + draw_below(kPrefetchGroupSize));
    std::vector<HostPin> pins;
    for (std::size_t index = 0; index < requests.size(); ++index) {
      requests[index] = index > 0 && draw_below(16) == 0 ? requests[draw_below(index)] : draw_request();
      substitute_host(requests[index], pins);
      const std::array<std::uint32_t, 3> wrong_slots{kNoSlot, draw_below(16), UINT32_MAX};
      prefetcher_.add_input(requests[index].input,
                            draw_below(4) == 0 ? wrong_slots[draw_below(3)]
                                               : state_.find_connection(requests[index].input.key).slot);
    }
    prefetcher_.prefetch_inputs();
    for (std::size_t index = 0; index < requests.size(); ++index) {
      Route::Leg leg;
      const bool is_added =
          records_.add_request(requests[index], prefetcher_.get_input(index), time_ms_, leg);
      if (is_added) ++(prefetcher_.get_input(index).slot == kNoSlot ? opening_count_ : update_count_);
      if (!is_added) records_.commit_records();
      const Ipv6Address host =
          is_added && is_host_id(leg.translated.address) ? records_.get_last_host() : Ipv6Address();
      host_request_count_ += is_added && is_host_id(requests[index].input.key.local_address) ? 1 : 0;
      const Answer answer =
          is_added ? Answer{{}, leg.translated, leg.subscriber, host} : run_request(nat_, requests[index]);
      ASSERT_EQ(answer, run_request(reference_, requests[index])) << "request " << index;
    }
    records_.commit_records();
  }

  // Tries every slot, also with the wrong subscriber. Ends a few connections too.
  void expire_connections() {
    const BatchIndex reclaimable_batch = nat_.get_log().get_last_batch() - draw_below(4);
    for (std::uint32_t slot = 1; slot < state_.get_connection_end_slot(); ++slot) {
      const auto [row, batch] = reference_.get_state().connections.load(slot);
      const StateRecord record{.type = draw_below(100) == 0 ? RecordType::kTermination : RecordType::kExpiry,
                               .subscriber = row.subscriber ^ (draw_below(16) == 0 ? 1 : 0),
                               .input = {row.get_key(Side::kInside)},
                               .time_ms = time_ms_};
      if (record.type == RecordType::kExpiry &&
          records_.add_expiry(slot, record.subscriber, time_ms_, reclaimable_batch)) {
        ++expiry_count_;
        ASSERT_LE(batch, reclaimable_batch);
        ASSERT_NE(reference_.get_executor().execute(record), 0U);
      } else if (batch <= reclaimable_batch &&
                 (row.deadline_ms <= time_ms_ || record.type != RecordType::kExpiry)) {
        records_.commit_records();
        nat_.get_executor().execute(record);
        reference_.get_executor().execute(record);
      }
    }
    records_.commit_records();
  }

  // The same for both states: seals the batch, and sometimes changes the policy or what the disks have.
  void end_step(std::uint64_t step) {
    const NatSettings settings = draw_settings();
    const std::uint32_t disk_lag = step / 100 % 4 == 0 ? draw_below(8) : 0;
    for (StandaloneNat* nat : {&nat_, &reference_}) {
      if (step % 8 == 0) nat->advance_time(time_ms_);
      if (step % 150 == 149) nat->reload(settings);
      if ((step == 3000 || (step > 5000 && step % 50 == 48)) && GetParam() % 2 == 0)
        nat->start_recovery_quarantine(GetParam() % 4 == 0);
      if (step % 200 == 20) {
        nat->get_state().closed_mappings.close_mappings(
            {.added = {{packet::Protocol::kTcp, {{kFirstInside}, 1001}}},
             .displacing = {make_static_address({kFirstInside + 1}, {})}});
      }
      if (step % 200 == 40) nat->get_state().closed_mappings.reopen_mappings();
      nat->seal_batch();
      nat->get_executor().set_durable_batch(nat->get_log().get_last_batch() + 1 - disk_lag);
    }
  }

  static std::vector<std::uint8_t> seal_records(StandaloneNat& nat) {
    nat.seal_batch();
    const Bytes body = nat.get_log().get_batch(nat.get_log().get_last_batch()).get_body();
    return {body.begin(), body.end()};
  }

  static NatLayout create_layout() {
    NatLayout layout{.max_connections = GetParam() % kFirstIpv6Seed < 8 ? 1000U : 100U};
    layout.own_addresses = {{kFirstRemote + 9}};
    return layout;
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
  const NatSettings first_settings_ = draw_settings();
  StandaloneNat nat_{create_layout(), first_settings_, 1};
  StandaloneNat reference_{create_layout(), first_settings_, 1};
  NatState& state_ = nat_.get_state();
  IdentificationTable identifications_{1, 0, 16};
  TransactionPrefetcher prefetcher_{state_, 0};
  RecordGroup records_{nat_.get_executor()};
  GroupTimeMs time_ms_ = 1;
  std::size_t opening_count_ = 0;
  std::size_t update_count_ = 0;
  std::size_t expiry_count_ = 0;
  std::size_t host_request_count_ = 0;
};

TEST_P(RecordGroupTest, HasTheAnswersTheRecordsAndTheRowsOfTheExecutor) {
#if defined(__has_feature)
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "It has one thread. ConcurrentNat runs record groups on several.";
#endif
#endif
  for (int count = 0; count < 8; ++count) end_step(1);  // The batches that the disks lag behind.
  for (std::uint64_t step = 0; step < 8000; ++step) {
    SCOPED_TRACE(step);
    // The long pauses outlast the recovery quarantines.
    time_ms_ += GroupTimeMs{step >= 5000 && step % 50 == 0 ? 1'000'000
                            : draw_below(100) == 0         ? draw_below(3000)
                                                           : draw_below(60)};
    ASSERT_NO_FATAL_FAILURE(run_requests());
    if (step % 2 == 0) {
      ASSERT_NO_FATAL_FAILURE(expire_connections());
    }
    ASSERT_EQ(seal_records(nat_), seal_records(reference_));
    end_step(step);
    if (step % 16 != 0) continue;
    ASSERT_EQ(state_.compute_digest(), reference_.get_state().compute_digest());
  }
  EXPECT_EQ(nat_.get_executor().get_created_count(), reference_.get_executor().get_created_count());
  EXPECT_GT(opening_count_, 3000U);
  EXPECT_GT(update_count_, 1000U);
  EXPECT_GT(expiry_count_, 3000U);
  EXPECT_EQ(host_request_count_ > 1000, GetParam() >= kFirstIpv6Seed) << host_request_count_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecordGroupTest, testing::Range(0, 10));
INSTANTIATE_TEST_SUITE_P(Ipv6Seeds, RecordGroupTest, testing::Values(100, 103, 105));

}  // namespace
}  // namespace ftnat::nat
