// No sequence of packets, reloads, ends and expiries opens a connection that the policy in force denies.
//
// The rows say only which connections are live. The verdicts come from the settings, and from what the test
// has seen each connection do. A refusal must leave every live connection live.
#include <map>
#include <random>
#include <set>

#include "base/errors.h"
#include "tests/conformance/environment_number.h"
#include "tests/conformance/fixture.h"
#include "tests/packet/pcp_builder.h"

namespace ftnat::test {
namespace {

class AdmissionProperty : public Stateful {
 protected:
  void run_seed(std::uint64_t seed) {
    random_.seed(seed);
    histories_.clear();
    closed_cones_.clear();
    recent_packets_.clear();
    externals_ = {kForward, kSecondForward};
    layout.max_connections = 400;
    layout.format_level = read_environment_number("FTNAT_FORMAT_LEVEL", seed % 4 == 3 ? 0 : 1);
    draw_settings();
    start_nat(seed);
    for (int round = 0; round < 40 && !HasFailure(); ++round) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", round " << round);
      takeover = round % 8 == 0 ? GetParam().takeover : Takeover::kNone;
      take_over();
      takeover = Takeover::kNone;
      for (int count = 0; count < 30 && !HasFailure(); ++count) {
        if (draw_chance(8)) end_random_connections();
        if (draw_chance(20)) send_pcp_request();
        // Rows outlast their deadlines by up to a tick.
        if (draw_chance(4)) advance_seconds(choose_value({0.01, 0.06, 0.06, 0.5}));
        check_packet(draw_packet());
      }
      reload_random_settings();
    }
  }

  std::set<std::string> covered_cases;

 private:
  using Protocol = packet::Protocol;
  using Filtering = nat::Filtering;
  using RowKey = std::tuple<Protocol, Endpoint, Endpoint>;  // With the inside and the remote endpoint.
  using Rows = std::map<RowKey, nat::Connection>;
  struct History {
    Side opener = Side::kInside;
    Filtering filtering{};  // Of its subscriber's class at its last opening.
  };

  static constexpr std::uint32_t kSubscriberCount = 4;
  static constexpr Endpoint kForward = {kFirstExternal, 80};
  static constexpr Endpoint kSecondForward = {{kFirstExternal.value + 1}, 80};
  static constexpr Ipv4Prefix kAssignedPool{{0xC6336400}, 32};  // 198.51.100.0

  template <class Value>
  Value choose_value(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }
  bool draw_chance(std::uint64_t denominator) { return random_() % denominator == 0; }
  static Ipv4Address get_subscriber(std::uint64_t index) {
    return {kSubscriberA.address.value + static_cast<std::uint32_t>(index % kSubscriberCount)};
  }
  Endpoint draw_inside() { return {get_subscriber(random_()), choose_value<std::uint16_t>({1, 2, 3})}; }
  Endpoint draw_server() { return choose_value({kServer, kServerOtherPort, kOtherServer}); }

  std::vector<Ipv4Prefix> draw_rule_addresses() {
    if (draw_chance(3)) return {};
    return {choose_value<Ipv4Prefix>(
        {settings.inside_prefixes[0], {get_subscriber(random_()), 32}, {draw_server().address, 32}})};
  }

  void draw_class_keys(auto& keys) {
    keys.filtering = static_cast<Filtering>(random_() % 3);
    keys.max_ports_per_subscriber = choose_value({2U, 100U, 100U});
    keys.max_connections_per_subscriber = choose_value({3U, 100U, 100U});
    keys.timeouts.udp_ms = keys.timeouts.icmp_ms = keys.timeouts.tcp_transitory_ms =
        choose_value({1000U, 4000U, 16'000U});
    keys.timeouts.tcp_closed_ms = 4000;
    keys.pcp = !draw_chance(4);
  }

  // The last subscriber has a deterministic pool.
  void draw_settings() {
    settings.pools = {{.name = "fixed",
                       .prefixes = {kAssignedPool},
                       .port_block_size = 4,
                       .allocation = nat::Allocation::kDeterministic}};
    set_external_prefixes(settings, {{kFirstExternal, 31}});
    settings.timeouts.port_block_quarantine_ms = 1000;
    draw_class_keys(settings);
    settings.classes = {
        {.name = "guest", .subscribers = {{get_subscriber(random_() % (kSubscriberCount - 1)), 32}}},
        {.name = "fixed", .subscribers = {{get_subscriber(kSubscriberCount - 1), 32}}, .pool = "fixed"}};
    for (nat::SubscriberClass& keys : settings.classes) draw_class_keys(keys);
    settings.exempt_destinations.assign(draw_chance(5) ? 1 : 0, {kOtherServer.address, 32});
    settings.firewall_rules.resize(random_() % 4);
    for (nat::FirewallRule& rule : settings.firewall_rules) {
      rule = {.is_allowed = draw_chance(4),
              .direction = static_cast<nat::RuleDirection>(random_() % 3),
              .protocol = choose_value({Protocol::kNone, Protocol::kNone, Protocol::kUdp, Protocol::kGre}),
              .sources = draw_rule_addresses(),
              .destinations = draw_rule_addresses(),
              .class_name = choose_value({"", "guest", "fixed"})};
      if (rule.protocol == Protocol::kUdp) rule.destination_ports.assign(random_() % 2, {1, 2});
    }
  }

  void reload_random_settings() {
    const nat::NatSettings previous = settings;
    if (draw_chance(2)) draw_settings();
    if (draw_chance(3)) {
      settings.static_mappings.clear();
      for (const Endpoint external : {kForward, kSecondForward}) {
        const Endpoint inside{get_subscriber(random_()),
                              external == kForward ? std::uint16_t{1} : std::uint16_t{2}};
        if (draw_chance(2))
          settings.static_mappings.push_back(
              {choose_value({Protocol::kUdp, Protocol::kTcp}), inside, external});
      }
      end_connections([&](const nat::Connection& row) {
        const auto has_row = [&](const nat::StaticMapping& mapping) {
          return mapping.contains(Side::kInside, row.protocol, row.get_local_endpoint(Side::kInside));
        };
        return std::ranges::any_of(previous.static_mappings, has_row) ||
               std::ranges::any_of(settings.static_mappings, has_row);
      });
      advance_seconds(0.25);
    }
    try {
      reload_settings();
    } catch (const InputError&) {
      settings = previous;
    }
    for (std::uint32_t index = 0; index < kSubscriberCount; ++index) {
      const Filtering filtering = get_class(get_subscriber(index)).filtering;
      if (filtering == Filtering::kAddressAndPortDependent && layout.format_level >= 1)
        closed_cones_.insert(get_subscriber(index));
      if (filtering == Filtering::kEndpointIndependent) closed_cones_.erase(get_subscriber(index));
    }
  }

  Rows list_rows() {
    Rows rows;
    for (std::uint32_t slot = 1; slot < get_state().get_connection_end_slot(); ++slot) {
      const nat::Connection row = get_state().connections.load(slot).row;
      if (row.protocol == Protocol::kNone) continue;
      rows[{row.protocol, row.get_local_endpoint(Side::kInside), {row.remote_address, row.remote_port}}] =
          row;
    }
    return rows;
  }

  template <class Predicate>
  void end_connections(Predicate is_selected) {
    for (const auto& [key, row] : list_rows()) {
      if (row.is_live(get_time()) && is_selected(row)) end_connection(row.get_key(Side::kInside));
    }
  }

  void end_random_connections() {
    const Endpoint inside = draw_inside();
    const bool ends_all_ports = draw_chance(4);
    end_connections([&](const nat::Connection& row) {
      const Endpoint own = row.get_local_endpoint(Side::kInside);
      return ends_all_ports ? own.address == inside.address : own == inside;
    });
  }

  void send_pcp_request() {
    const PcpSpec spec{draw_inside(), Protocol::kUdp, choose_value({0U, 120U})};
    if (!get_class(spec.inside.address).pcp) return;
    send_frame(build_frame(make_pcp_request(spec)), Side::kInside);
    ASSERT_EQ(result.frames.size(), 1U);
    if (const PcpReply reply = read_pcp_reply(result.frames[0].bytes);
        reply.result == 0 && spec.lifetime_s != 0)
      externals_.push_back(reply.external);
  }

  // Every TCP segment is a SYN of a new connection. Most packets repeat or answer a recent one.
  PacketSpec draw_packet() {
    PacketSpec spec;
    const Protocol protocol = choose_value({Protocol::kUdp, Protocol::kUdp, Protocol::kUdp, Protocol::kTcp,
                                            Protocol::kIcmp, Protocol::kGre, Protocol::kEsp});
    const Endpoint external =
        draw_chance(4)
            ? choose_value({kForward, kSecondForward})
            : externals_[externals_.size() - 1 - random_() % std::min<std::size_t>(externals_.size(), 12)];
    if (!recent_packets_.empty() && !draw_chance(3)) {
      spec = recent_packets_[recent_packets_.size() - 1 -
                             random_() % std::min<std::size_t>(recent_packets_.size(), 30)];
    } else if (protocol == Protocol::kIcmp) {
      spec = make_request(protocol, {draw_inside().address, 0}, draw_server());
    } else {
      spec = draw_chance(3)
                 ? make_request(protocol, draw_server(), external)
                 : make_request(protocol, draw_inside(), draw_chance(2) ? draw_server() : external);
    }
    spec.sequence = next_sequence_ += 1'000'000;
    recent_packets_.push_back(spec);
    return spec;
  }

  [[nodiscard]] nat::SubscriberClass get_class(Ipv4Address subscriber) const {
    for (const nat::SubscriberClass& keys : settings.classes) {
      if (keys.subscribers[0].contains(subscriber)) return keys;
    }
    return make_class(settings);
  }

  // `remotes` has the remote endpoint, and for a hairpin also the peer's inside endpoint.
  [[nodiscard]] bool is_allowed(Protocol protocol, Side opener, Endpoint inside,
                                const std::vector<Endpoint>& remotes) const {
    const auto has_address = [](const std::vector<Ipv4Prefix>& prefixes, Endpoint endpoint) {
      return prefixes.empty() || prefixes[0].contains(endpoint.address);
    };
    const auto direction =
        opener == Side::kInside ? nat::RuleDirection::kOutbound : nat::RuleDirection::kInbound;
    for (const nat::FirewallRule& rule : settings.firewall_rules) {
      for (const Endpoint remote : remotes) {
        const auto [source, destination] =
            opener == Side::kInside ? std::pair(inside, remote) : std::pair(remote, inside);
        if ((rule.direction == nat::RuleDirection::kBoth || rule.direction == direction) &&
            (rule.protocol == Protocol::kNone || rule.protocol == protocol) &&
            (rule.class_name.empty() || rule.class_name == get_class(inside.address).name) &&
            has_address(rule.sources, source) && has_address(rule.destinations, destination) &&
            (rule.destination_ports.empty() || destination.port <= rule.destination_ports[0].last))
          return rule.is_allowed;
      }
    }
    return true;
  }

  // Whether a forward, a MAP or the filtering admits the new inbound connection `key`.
  bool is_solicited(const RowKey& key, const Rows& rows) {
    const auto& [protocol, inside, remote] = key;
    for (const nat::StaticMapping& mapping : settings.static_mappings) {
      if (mapping.contains(Side::kInside, protocol, inside)) return covered_cases.insert("forward"), true;
    }
    const nat::SubscriberClass keys = get_class(inside.address);
    for (const auto& [other_key, row] : rows) {
      if (row.protocol != protocol || row.get_local_endpoint(Side::kInside) != inside ||
          row.has_flag(nat::Connection::kTerminated | nat::Connection::kExempt))
        continue;
      if (row.kind == nat::ConnectionKind::kPcpMapping) {
        if (keys.pcp) return covered_cases.insert("MAP"), true;
        continue;
      }
      const Filtering filtering = histories_.at(other_key).filtering;
      if (keys.filtering == Filtering::kAddressAndPortDependent ||
          !row.has_flag(nat::Connection::kHasOutbound))
        continue;
      if (filtering == Filtering::kEndpointIndependent && !closed_cones_.contains(inside.address))
        return covered_cases.insert("full cone"), true;
      if (filtering == Filtering::kAddressDependent && row.remote_address == remote.address)
        return covered_cases.insert("contacted address"), true;
    }
    return false;
  }

  void check_quotas(const RowKey& key, Side opener, const Rows& before, const Rows& after) {
    const auto& [protocol, inside, remote] = key;
    const nat::SubscriberClass keys = get_class(inside.address);
    std::uint32_t connection_count = 0;
    std::set<std::pair<Protocol, Endpoint>> mappings;
    bool has_used_mapping = false;
    for (const auto& [other_key, row] : before) {
      if (std::get<1>(other_key).address != inside.address || other_key == key ||
          row.has_flag(nat::Connection::kTerminated))
        continue;
      connection_count += opener == Side::kOutside || !row.has_flag(nat::Connection::kUnverified) ? 1 : 0;
      if (!row.get_links().binds_port) continue;
      mappings.emplace(row.protocol, std::get<1>(other_key));
      has_used_mapping |= row.protocol == protocol && std::get<1>(other_key) == inside;
    }
    EXPECT_LT(connection_count, keys.max_connections_per_subscriber);
    EXPECT_TRUE(has_used_mapping || !after.at(key).get_links().binds_port ||
                mappings.size() < keys.max_ports_per_subscriber);
  }

  // Returns whether the packet from `side` has opened the row `key`, and checks all but the firewall then.
  bool check_row(const RowKey& key, Side side, const Rows& before, const Rows& after) {
    const auto& [protocol, inside, remote] = key;
    const auto old_row = before.find(key);
    const auto row = after.find(key);
    if (row == after.end() || !row->second.is_live(get_time())) return false;
    const bool was_live = old_row != before.end() && old_row->second.is_live(get_time());
    const bool is_reuse = was_live && protocol == Protocol::kTcp && side == Side::kInside &&
                          histories_.at(key).opener == side && row->second.tcp != old_row->second.tcp;
    if (was_live && !is_reuse) return false;
    const nat::SubscriberClass keys = get_class(inside.address);
    covered_cases.insert(is_reuse                                                 ? "reused tuple"
                         : old_row == before.end()                                ? "new row"
                         : old_row->second.has_flag(nat::Connection::kTerminated) ? "ended row"
                                                                                  : "expired row");
    EXPECT_TRUE(side == Side::kInside || is_solicited(key, before));
    check_quotas(key, side, before, after);
    const std::int64_t remaining_ms = row->second.get_remaining_ms(get_time());
    EXPECT_GE(remaining_ms, keys.timeouts.udp_ms);
    EXPECT_LE(remaining_ms, keys.timeouts.udp_ms * 9 / 8 + 100);
    if (side == Side::kInside) {
      const bool is_exempt = !settings.exempt_destinations.empty() && remote.address == kOtherServer.address;
      EXPECT_EQ(row->second.get_local_endpoint(Side::kOutside) == inside, is_exempt);
    }
    // A known issue of format level 0, where these keep their filtering: a TCP connection that is not closed,
    // which none here is, and an expired row that an inbound packet opens.
    const bool keeps_filtering =
        layout.format_level == 0 && (is_reuse || (side == Side::kOutside && old_row != before.end() &&
                                                  !old_row->second.has_flag(nat::Connection::kTerminated)));
    histories_[key] = {side, keeps_filtering ? histories_.at(key).filtering : keys.filtering};
    return true;
  }

  void check_packet(const PacketSpec& spec) {
    SCOPED_TRACE(testing::Message() << packet::get_name(spec.protocol) << " " << to_string(spec.source)
                                    << " -> " << to_string(spec.destination));
    get_nat().advance_time(get_time());
    const Rows before = list_rows();
    const Side side = get_ingress(spec);
    send_frame(build_frame(spec), side);
    const Rows after = list_rows();
    const bool has_passed = result.drops.empty();
    for (const packet::DropReason reason : result.drops) covered_cases.emplace(packet::get_name(reason));
    const PacketSpec output = has_passed ? read_translation(spec, result.frames.at(0).bytes) : spec;
    const RowKey sender_key{spec.protocol, spec.source, spec.destination};
    const RowKey receiver_key{spec.protocol, output.destination, output.source};
    // Only the subscriber's own SYN ends a row that the policy has made obsolete.
    for (const auto& [key, row] : before) {
      EXPECT_TRUE(!row.is_live(get_time()) || after.at(key).is_live(get_time()) ||
                  (key == sender_key && spec.protocol == Protocol::kTcp));
    }
    const bool opens_sender = side == Side::kInside && check_row(sender_key, side, before, after);
    if (!has_passed) return;
    const bool has_receiver = result.frames[0].side == Side::kInside && receiver_key != sender_key;
    const bool opens_receiver = has_receiver && check_row(receiver_key, Side::kOutside, before, after);
    if (side == Side::kInside && output.source != spec.source) externals_.push_back(output.source);
    if (spec.protocol != Protocol::kIcmp)
      recent_packets_.push_back(make_request(spec.protocol, output.destination, output.source));
    if (!opens_sender && !opens_receiver) return;
    const bool is_hairpin = side == Side::kInside && has_receiver;
    if (is_hairpin)
      covered_cases.insert(!opens_sender ? "old sender" : opens_receiver ? "hairpin" : "old receiver");
    std::vector destinations{spec.destination};
    std::vector sources{output.source};
    if (result.frames[0].side == side) {
      destinations.push_back(output.destination);
      sources.push_back(spec.source);
    }
    EXPECT_TRUE(side == Side::kOutside ||
                is_allowed(spec.protocol, Side::kInside, spec.source, destinations));
    // A further SYN on the receiver's row may be an opening or a simultaneous open.
    if (has_receiver && (opens_receiver || spec.protocol != Protocol::kTcp)) {
      EXPECT_TRUE(is_allowed(spec.protocol, histories_.at(receiver_key).opener, output.destination, sources));
    }
  }

  std::mt19937_64 random_;
  std::map<RowKey, History> histories_;
  std::set<Ipv4Address> closed_cones_;  // Their subscribers.
  std::vector<Endpoint> externals_;
  std::vector<PacketSpec> recent_packets_;
  std::uint32_t next_sequence_ = 0;
};
FTNAT_INSTANTIATE_STATEFUL(AdmissionProperty);

TEST_P(AdmissionProperty, NoConnectionOpensAgainstThePolicyInForce) {
  constexpr std::uint32_t kDefaultSeedCount = 20;
  // Each mode has seeds of its own.
  const std::uint32_t seed_count = read_environment_number("FTNAT_SEED_COUNT", kDefaultSeedCount);
  const std::uint32_t mode_index =
      static_cast<unsigned>(GetParam().path) * 3 + static_cast<unsigned>(GetParam().takeover);
  const std::uint32_t first_seed = read_environment_number("FTNAT_FIRST_SEED", 0) + mode_index * seed_count;
  for (std::uint32_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed)
    run_seed(seed);
  for (const char* expected : {"new row", "ended row", "expired row", "reused tuple", "hairpin", "old sender",
                               "old receiver", "forward", "MAP", "full cone", "contacted address",
                               "firewall_denied", "connection_quota", "port_quota"})
    EXPECT_TRUE(HasFailure() || covered_cases.contains(expected)) << expected;
  // Only level 0 refuses a row for its old filtering.
  EXPECT_TRUE(HasFailure() || covered_cases.contains("mapping_removed") ||
              read_environment_number("FTNAT_FORMAT_LEVEL", 0) != 0);
}

}  // namespace
}  // namespace ftnat::test
