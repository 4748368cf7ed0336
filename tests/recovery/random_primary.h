// A primary that runs seeded random inputs of every kind on one thread. Each input goes to a random one of
// several streams, so a batch has the interleavings of concurrent workers, and the state after it is known.
#pragma once

#include <deque>
#include <random>

#include "base/errors.h"
#include "nat/translate/ipv6_route.h"
#include "nat/translate/pcp_server.h"
#include "tests/recovery/concurrent_nat.h"

namespace ftnat {

class RandomPrimary {
 public:
  static constexpr std::size_t kStreamCount = 4;
  // From this seed on, there are also IPv6 subscribers, in tables so small that their slots are reused.
  static constexpr std::uint64_t kFirstIpv6Seed = 1'000'000;

  // Its unlogged_settings are the defaults of every policy.
  static nat::NatLayout create_layout(std::uint32_t port_block_size, nat::Filtering filtering) {
    return {.max_connections = 2000,
            .unlogged_settings = {{{{Ipv4Address{kFirstInside}, 27}}, port_block_size, filtering}}};
  }

  // The log starts with the barrier of the first policy.
  RandomPrimary(const nat::NatLayout& layout, std::uint64_t seed)
      : state(layout, kStreamCount), random_(seed), has_ipv6_(seed >= kFirstIpv6Seed) {
    for (std::size_t index = 0; index < kStreamCount; ++index)
      executors_.emplace_back(state, sequencer_.get_stream(index), index);
    sequencer_.open_batch(1);
    append_policy(nat::derive_policy(state, draw_settings(), {1, 2, 3}));
  }

  // Appends a batch of records, and sometimes a reload or a recovery. Calls visit_batch after each batch.
  void run_step(const std::function<void(log::BatchView)>& visit_batch, bool may_log_policy = true) {
    now_ += draw(20) == 0 ? 1500 : draw(100);
    for (std::uint32_t count = draw(60); count > 0; --count) run_input();
    std::shared_ptr<nat::Policy> policy;
    if (may_log_policy && log.get_last_batch() > 10 && draw(10) == 0) {
      policy = draw_policy();
      try {
        FTNAT_ASSERT(nat::release_conflicting_spare_blocks(executors_[0], *policy, now_));
      } catch (const InputError& error) {
        if (std::string_view(error.what()).find("that the last recovery lost") == std::string_view::npos)
          throw;
        policy = nullptr;  // An added static mapping has a quarantined port.
      }
    }
    for (nat::Executor& executor : executors_) executor.flush_traffic();
    FTNAT_ASSERT(sequencer_.seal_batch(get_header(), log));
    visit_batch(log.get_batch(log.get_last_batch()));
    if (may_log_policy && !policy && draw(15) == 0)
      policy = nat::derive_recovery_policy(state, now_, /*has_unknown_ports=*/now_.get_value() % 3 == 0);
    if (policy && append_policy(policy)) visit_batch(log.get_batch(log.get_last_batch()));
    if (draw(3) != 0) {
      for (nat::Executor& executor : executors_) executor.set_durable_batch(log.get_last_batch());
    }
  }

  // The caller undoes the rows.
  void truncate_log(BatchIndex last_batch) {
    log.truncate_after(last_batch);
    sequencer_.open_batch(last_batch + 1);
    for (nat::Executor& executor : executors_)
      executor.set_durable_batch(std::min(executor.get_durable_batch(), last_batch));
  }

  nat::NatState state;
  log::BatchLog log{std::size_t{16} << 20};

 private:
  static constexpr std::uint32_t kFirstInside = 0x64400000;
  static constexpr std::uint32_t kFirstExternal = 0xC6120001;
  static constexpr std::uint32_t kFirstRemote = 0xC6130000;
  static constexpr Ipv4Address kStaticAddress{0xC6120100};
  static constexpr std::uint64_t kFirstHostBits = 0x2001'0DB8'0001'0000;

  std::uint32_t draw(std::size_t count) { return random_() % count; }
  [[nodiscard]] log::BatchHeader get_header() const {
    return {.position = {1, 0},
            .group_time_ms = now_,
            .wall_time_ms = WallTimeMs{now_.get_value()},
            .flags = nat::kRulesFlags};
  }

  // The first policy has a rate limit and a static mapping, so that every run uses them.
  nat::NatSettings draw_settings() {
    const bool is_first = state.share_policy() == nullptr;
    const nat::UnloggedSettings& defaults = state.layout.unlogged_settings.value();
    nat::NatSettings settings{.external_prefixes = {{{kFirstExternal + draw(2)}, 32}},
                              .exempt_destinations = {{{kFirstRemote + draw(8)}, 32}},
                              .port_block_size = defaults.port_block_size,
                              .filtering = is_first || draw(4) != 0 ? defaults.filtering : draw_filtering(),
                              .max_ports_per_subscriber = 10 + draw(200),
                              .max_connection_rate_per_subscriber = is_first ? 100 : draw(4) * 100,
                              .timeouts = {1200, 600, 200, 900, 100, 300, 200}};
    if (is_first || draw(2) == 0) {
      settings.static_mappings = {{packet::Protocol::kUdp,
                                   {draw_inside_address(), 0},
                                   {settings.external_prefixes[0].address, 5000}}};
    }
    if (draw(4) == 0) settings.firewall_rules = {{.protocol = packet::Protocol::kIcmp}};
    // The subscribers are numbered out of the order of their addresses.
    for (std::uint32_t offset = is_first ? 4 : 0; offset < 32; offset += 4) {
      if (is_first || draw(8) != 0) settings.inside_prefixes.push_back({{kFirstInside + offset}, 30});
    }
    settings.pcp = is_first || draw(4) != 0;
    if (draw(3) != 0) add_pool_and_classes(settings);
    if (has_ipv6_) add_nat64(settings);
    return settings;
  }

  // With a static address and a range of forwarded ports, sometimes. Half of the time it keeps those in
  // force, since their rows would refuse most changes.
  std::shared_ptr<nat::Policy> draw_policy() {
    nat::NatSettings settings = draw_settings();
    const std::vector<nat::StaticMapping>& old_mappings = state.get_policy().get_settings().static_mappings;
    const bool keeps_mappings = draw(2) == 0;
    const auto is_inside = [&](Ipv4Address address) {
      return AddressSet(settings.inside_prefixes).contains(AddressSet({{address, 32}}));
    };
    std::vector<Ipv4Prefix> default_prefixes = list_default_prefixes(settings);
    default_prefixes.push_back({kStaticAddress, 31});
    settings.excluded_addresses = {default_prefixes.back()};
    set_external_prefixes(settings, std::move(default_prefixes));
    if (is_inside({kFirstInside + 8}) && draw(3) != 0) add_deterministic_pool(settings);
    Ipv4Address inside = draw_inside_address();
    if (keeps_mappings && !old_mappings.empty() && old_mappings.back().is_static_address())
      inside = old_mappings.back().inside.address;
    if (is_inside(inside) &&
        (settings.static_mappings.empty() || settings.static_mappings[0].inside.address != inside))
      settings.static_mappings.push_back(nat::make_static_address(inside, kStaticAddress));
    std::vector<nat::StaticMapping> forwards = state.get_policy().get_data().port_forwards;
    if (!keeps_mappings || forwards.empty())
      forwards = {
          {packet::Protocol::kTcp, {draw_inside_address(), 4}, {{kStaticAddress.value + 1}, 1020}, 70}};
    if (forwards[0].inside.address == inside || !is_inside(forwards[0].inside.address)) forwards.clear();
    return nat::derive_policy(state, settings, {}, {}, nullptr, {}, 0, forwards);
  }

  void add_nat64(nat::NatSettings& settings) {
    settings.nat64 = {
        .prefix = {{kFirstHostBits - 1, 0}, 96},
        .inside_prefixes = {{{kFirstHostBits, 0}, static_cast<std::uint8_t>(draw(6) == 0 ? 60 : 59)}},
        .subscriber_prefix_length = static_cast<std::uint8_t>(draw(6) == 0 ? 63 : 64),
        .max_subscribers = 4 + draw(8),
        .max_hosts = 12 + draw(20)};
    for (nat::SubscriberClass& keys : settings.classes)
      keys.ipv6_subscribers = {{{kFirstHostBits + 8 * draw(4), 0}, 61}};
  }

  // One of two assignments of the same subscribers. The small blocks overflow.
  void add_deterministic_pool(nat::NatSettings& settings) {
    const std::uint32_t choice = draw(2);
    const std::vector<Ipv4Prefix> default_prefixes = list_default_prefixes(settings);
    nat::AddressPool& pool = settings.pools.emplace_back();
    pool = {.name = "fixed",
            .prefixes = {{{0xC6120200 + 2 * choice}, 31}},
            .port_block_size = choice == 0 ? 4 : nat::kDynamicPortCount / 3,
            .allocation = nat::Allocation::kDeterministic};
    if (draw(4) == 0) pool.excluded_addresses = {{pool.prefixes[0].address, 32}};
    set_external_prefixes(settings, default_prefixes);
    nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
    keys.name = keys.pool = pool.name;
    keys.subscribers = {{{kFirstInside + 8}, 31}, {{kFirstInside + 10}, 31}};
  }

  nat::Filtering draw_filtering() { return static_cast<nat::Filtering>(draw(3)); }

  // The pool's addresses may have one or two blocks, so that they fill up. One may come from the default
  // pool.
  void add_pool_and_classes(nat::NatSettings& settings) {
    constexpr std::array kBlockSizes = {64U, 100U, nat::kDynamicPortCount / 2, nat::kDynamicPortCount};
    nat::AddressPool pool{
        .name = "other",
        .prefixes = {{{kFirstExternal + 2 + draw(3)}, 32}, {{kFirstExternal + 5 + draw(3)}, 32}},
        .port_block_size = kBlockSizes[draw(kBlockSizes.size())],
        .pairing = static_cast<nat::Pairing>(draw(2))};
    if (draw(4) == 0) pool.prefixes.push_back({{settings.external_prefixes[0].address.value ^ 3}, 32});
    if (draw(4) == 0) pool.excluded_addresses = {pool.prefixes[0]};
    settings.pools = {pool};
    set_external_prefixes(settings, {settings.external_prefixes[0]});
    for (const std::uint8_t length : {28, 30}) {
      nat::SubscriberClass keys = make_class(settings);
      keys.name = fmt::format("class-{}-{}", length, draw(3));
      keys.subscribers = {{{(kFirstInside + draw(32)) >> (32 - length) << (32 - length)}, length}};
      if (draw(3) != 0) keys.pool = pool.name;
      keys.filtering = draw_filtering();
      keys.pcp = draw(4) != 0;
      keys.protocol_quotas[draw(3)] = {1 + draw(8), 1 + draw(16)};
      keys.timeouts.udp_ms = keys.timeouts.tcp_established_ms = 300 + draw(1500);
      settings.classes.push_back(keys);
    }
  }

  bool append_policy(const std::shared_ptr<nat::Policy>& policy) try {
    nat::check_policy_conflicts(state, *policy);
    return nat::append_policy(state, sequencer_, log, get_header(), policy,
                              nat::encode_policy(policy->get_data()));
  } catch (const InputError&) {
    return false;
  }

  // The active subscribers change over time, so that blocks fall idle and change hands.
  Ipv4Address draw_inside_address() {
    return {kFirstInside + static_cast<std::uint32_t>((now_ / 1000 + draw(6)).get_value()) % 32};
  }

  packet::FlowKey draw_new_key() {
    // The subscribers compete for two remote hosts.
    if (draw(12) == 0) return {draw_inside_address(), {kFirstRemote + draw(2)}, 0, 0, packet::Protocol::kGre};
    constexpr std::array kProtocols = {packet::Protocol::kTcp, packet::Protocol::kTcp, packet::Protocol::kUdp,
                                       packet::Protocol::kIcmp};
    return {draw_inside_address(),
            {draw(10) == 0 ? kFirstExternal : kFirstRemote + draw(8)},
            static_cast<std::uint16_t>(draw(12)),
            80,
            kProtocols[draw(kProtocols.size())]};
  }

  // Of a connection whose initial sequence numbers are 1000 on both sides.
  packet::TcpSegment draw_segment() {
    constexpr std::array<std::uint8_t, 5> kFlags = {packet::kTcpSyn, 0, 0, packet::kTcpFin, packet::kTcpRst};
    const std::uint8_t flags = kFlags[draw(kFlags.size())];
    return {.sequence = flags == packet::kTcpSyn ? 1000 : 1001 + draw(3) * 600'000,
            .acknowledgment = 1001,
            .flags = static_cast<std::uint8_t>(flags | packet::kTcpAck)};
  }

  void run_input() {
    nat::Executor& executor = executors_[draw(kStreamCount)];
    const std::uint32_t choice = draw(100);
    const nat::Connection connection = state.connections.load(draw(state.get_connection_end_slot())).row;
    if (choice < 5) {
      nat::Sweeper(executor, 0, 1, 0, true).sweep_all(now_);
    } else if (choice < 8) {
      executor.reserve_ports(draw(state.get_numbering().get_count()), now_);
    } else if (choice < 10) {
      for (const nat::StaticMapping& mapping : state.get_policy().get_static_mappings()) {
        const packet::FlowKey key = mapping.is_static_address()
                                        ? packet::make_flow_key(mapping.external, {{kFirstRemote + draw(8)}},
                                                                packet::Protocol::kEsp, Side::kOutside)
                                        : packet::make_flow_key(mapping.external, {{kFirstRemote}, 80},
                                                                mapping.protocol, Side::kOutside);
        send_packet(executor, key, {.sequence = 1000, .flags = packet::kTcpSyn});
      }
    } else if (has_ipv6_ && (connection.protocol == packet::Protocol::kNone || choice < 20) && draw(2) == 0) {
      nat::RouteRequest request{
          {draw_new_key()}, {}, nat::RouteRequest::kMayCreate | nat::RouteRequest::kHasHost};
      if (request.input.key.protocol == packet::Protocol::kTcp)
        request.input.tcp = {.sequence = 1000, .flags = packet::kTcpSyn};
      const Ipv6Address host{kFirstHostBits + draw_inside_address().value % 32, draw(4)};
      nat::decide_any_route(executor, identifications_, request, host, now_);
    } else if (connection.protocol == packet::Protocol::kNone || choice < 20) {
      send_packet(executor, draw_new_key(), {.sequence = 1000, .flags = packet::kTcpSyn});
    } else if (choice >= 94) {
      send_pcp_request(executor, connection);
    } else if (choice < 23) {
      executor.execute({.type = nat::RecordType::kTermination,
                        .subscriber = connection.subscriber,
                        .input = {connection.get_key(Side::kInside)},
                        .time_ms = now_});
    } else {
      for (int count = 0; count < 4; ++count) {
        packet::FlowKey key = connection.get_key(static_cast<Side>(draw(2)));
        key.remote_port += draw(8) == 0 && packet::is_translated_protocol(key.protocol) ? 1 : 0;
        send_packet(executor, key, draw_segment());
      }
    }
  }

  // A MAP, a deletion or a PEER, for the endpoint of `connection` or a new one. Then a remote host uses it.
  void send_pcp_request(nat::Executor& executor, const nat::Connection& connection) {
    const packet::FlowKey key = draw(2) == 0 ? connection.get_key(Side::kInside) : draw_new_key();
    packet::PcpRequest message{.opcode = draw(4) == 0 ? packet::PcpOpcode::kPeer : packet::PcpOpcode::kMap,
                               .lifetime_s = draw(3) * 1000,
                               .nonce = {static_cast<std::uint8_t>(draw(8) == 0 ? 1 : 0)},
                               .protocol = key.protocol,
                               .internal_port = key.local_port};
    if (message.opcode == packet::PcpOpcode::kPeer) message.remote = {key.remote_address, key.remote_port};
    nat::RouteRequest request{
        nat::make_pcp_input(message, key.local_address), {}, nat::RouteRequest::kMayCreate};
    // PcpInput::lifetime_s, below the minimum, so that a mapping also expires within a run.
    if (message.lifetime_s == 1000) request.input.tcp.payload_length = 1;
    if (const nat::Route route = nat::decide_pcp_route(executor, request, now_); route.outbound) {
      send_packet(executor,
                  packet::make_flow_key(route.outbound->translated, {{kFirstRemote + draw(8)}, 81},
                                        key.protocol, Side::kOutside),
                  {.sequence = 1000, .flags = packet::kTcpSyn});
    }
  }

  void send_packet(nat::Executor& executor, const packet::FlowKey& key,
                   const packet::TcpSegment& segment) const {
    if (!packet::has_valid_protocol(key)) return;  // No packet has the key of a remote host's rest.
    const bool is_tcp = key.protocol == packet::Protocol::kTcp;
    const nat::Decision decision =
        executor.process({key, is_tcp ? segment : packet::TcpSegment{}}, now_, true);
    if (decision.drop_reason == packet::DropReason::kNone)
      executor.count_traffic(decision.subscriber, key.side, 100);
  }

  std::mt19937_64 random_;
  bool has_ipv6_;
  nat::IdentificationTable identifications_{1, 0, 1024};
  GroupTimeMs now_ = 0;
  log::Sequencer sequencer_{kStreamCount, log::Stream::kMaxCapacityBytes};
  std::deque<nat::Executor> executors_;
};

}  // namespace ftnat
