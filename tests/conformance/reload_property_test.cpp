// Random reloads of every reloadable key, between random packets, against a plain reference model.
//
// A round lasts 12 s and a few milliseconds. No multiple of that is within the slack of a timeout, so the
// model knows exactly which connections exist.
#include <map>
#include <random>
#include <set>

#include "base/errors.h"
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

class ReloadProperty : public Stateful {
 protected:
  static constexpr int kRoundS = 12;

  void run_seed(std::uint64_t seed) {
    random_.seed(seed);
    flows_.clear();
    blocks_.clear();
    settings = draw_settings();
    start_nat(seed);
    if (seed % 2 == 0) advance_seconds(4'294'800);  // The run passes 2^32 ms.
    for (round_ = 0; round_ < 30 && !HasFailure(); ++round_) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", round " << round_);
      takeover = GetParam().takeover;
      take_over();
      takeover = Takeover::kNone;
      opening_counts_.clear();
      for (int index = 0; index < 40 && !HasFailure(); ++index) check_packet();
      advance_seconds(kRoundS);
      get_nat().advance_time(get_time());
      check_expiry();
      check_reload();
    }
  }

  std::set<std::string> verdicts;

 private:
  using Timeout = std::uint32_t nat::Timeouts::*;
  struct Flow {
    PacketSpec request;
    PacketSpec reply;
    Endpoint external;
    Timeout timeout = nullptr;
    std::uint32_t last_round = 0;

    [[nodiscard]] bool is_translated() const { return external != request.source; }
    [[nodiscard]] bool is_dynamic() const {
      return is_translated() && external.port >= nat::kFirstDynamicPort;
    }
  };
  struct Block {
    std::uint32_t subscriber = 0;
    bool has_mapping = false;
    std::uint32_t last_round = 0;  // Of its quarantine.
  };

  template <class Value>
  Value choose_value(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }
  static std::uint32_t count_whole_rounds(std::uint32_t duration_ms) {
    return duration_ms / (kRoundS * 1000);
  }
  static bool contains_address(const std::vector<Ipv4Prefix>& prefixes, Ipv4Address address) {
    return std::ranges::any_of(prefixes, [&](const Ipv4Prefix& prefix) { return prefix.contains(address); });
  }

  nat::NatSettings draw_settings() {
    const auto draw_timeout = [&] { return choose_value({10'000U, 20'000U, 40'000U}); };
    const auto draw_servers = [&] {
      return std::vector<Ipv4Prefix>{{choose_value({kServer.address, kOtherServer.address, kRouter}), 32}};
    };
    nat::NatSettings next{
        .inside_prefixes = settings.inside_prefixes,
        .exempt_destinations = draw_servers(),
        .max_ports_per_subscriber = choose_value({2U, 5U, 100U}),
        .max_connections_per_subscriber = choose_value({6U, 100U}),
        .max_connection_rate_per_subscriber = choose_value({0U, 3U, 7U}),
        .inside_mtu = choose_value<std::uint16_t>({600, 1500}),
        .outside_mtu = choose_value<std::uint16_t>({600, 1500}),
        .timeouts = {draw_timeout(), draw_timeout(), draw_timeout(), draw_timeout(), draw_timeout(),
                     draw_timeout(), draw_timeout()},
        .firewall_rules = {{.protocol = kProtocols[random_() % 3], .destinations = draw_servers()}}};
    for (std::uint32_t index = 0, mask = 1 + random_() % 15; index < 4; ++index) {
      if ((mask >> index & 1) != 0) next.external_prefixes.push_back({{kFirstExternal.value + index}, 32});
    }
    if (choose_value({false, true})) {
      next.static_mappings = {
          {packet::Protocol::kUdp, {kSubscriberA.address, 1}, {next.external_prefixes[0].address, 9}}};
    }
    return next;
  }

  [[nodiscard]] std::optional<Endpoint> find_mapping(packet::Protocol protocol, Endpoint inside) const {
    for (const auto& [key, flow] : flows_) {
      if (flow.is_translated() && flow.request.protocol == protocol && flow.request.source == inside)
        return flow.external;
    }
    return std::nullopt;
  }

  // The external endpoint of a new connection that needs no new port.
  [[nodiscard]] std::optional<Endpoint> predict_endpoint(const PacketSpec& request) const {
    if (contains_address(settings.exempt_destinations, request.destination.address)) return request.source;
    for (const nat::StaticMapping& mapping : settings.static_mappings) {
      if (mapping.protocol == request.protocol && mapping.inside == request.source) return mapping.external;
    }
    return find_mapping(request.protocol, request.source);
  }

  [[nodiscard]] std::set<Endpoint> list_dynamic_ports(Ipv4Address subscriber) const {
    std::set<Endpoint> ports;
    for (const auto& [key, flow] : flows_) {
      if (flow.is_dynamic() && flow.request.source.address == subscriber) ports.insert(flow.external);
    }
    return ports;
  }

  std::string predict_opening(const PacketSpec& request) {
    const Ipv4Address subscriber = request.source.address;
    const nat::FirewallRule& rule = settings.firewall_rules[0];
    if (rule.protocol == request.protocol && contains_address(rule.destinations, request.destination.address))
      return "firewall_denied";
    const std::uint32_t rate = settings.max_connection_rate_per_subscriber;
    if (rate != 0 && opening_counts_[subscriber] >= rate) return "connection_rate+icmp";
    const auto is_own = [&](const auto& entry) { return entry.second.request.source.address == subscriber; };
    if (std::ranges::count_if(flows_, is_own) >= settings.max_connections_per_subscriber)
      return "connection_quota+icmp";
    if (!predict_endpoint(request) &&
        list_dynamic_ports(subscriber).size() >= settings.max_ports_per_subscriber)
      return "port_quota+icmp";
    return "pass";
  }

  void check_new_port(Ipv4Address subscriber, Endpoint external) {
    std::set<Ipv4Address> paired_addresses;
    for (const Endpoint port : list_dynamic_ports(subscriber)) {
      EXPECT_NE(port, external);
      if (contains_address(settings.external_prefixes, port.address)) paired_addresses.insert(port.address);
    }
    for (const nat::StaticMapping& mapping : settings.static_mappings) {
      if (paired_addresses.empty() && mapping.inside.address == subscriber)
        paired_addresses.insert(mapping.external.address);
    }
    EXPECT_TRUE(contains_address(settings.external_prefixes, external.address));
    EXPECT_TRUE(paired_addresses.empty() || paired_addresses.contains(external.address));
    external.port -= external.port % settings.port_block_size;
    Block& block = blocks_.emplace(external, Block{subscriber.value % 256}).first->second;
    EXPECT_EQ(block.subscriber, subscriber.value % 256);
    block.has_mapping = true;
  }

  // Returns whether the packet passed.
  bool check_verdict(PacketSpec spec, std::string expected) {
    advance_seconds(0.001);
    if (spec.protocol == packet::Protocol::kUdp && random_() % 4 == 0) {
      spec.payload.resize(1000);
      spec.dont_fragment = true;
      if ((get_ingress(spec) == Side::kInside ? settings.outside_mtu : settings.inside_mtu) < 1000)
        expected = "too_big+icmp";
    }
    const std::string verdict = *verdicts.insert(send(spec)).first;
    EXPECT_EQ(verdict, expected);
    return verdict == "pass";
  }

  std::optional<Flow> open_flow(const PacketSpec& request) {
    if (!check_verdict(request, predict_opening(request))) return std::nullopt;
    ++opening_counts_[request.source.address];
    Flow flow{request, make_reply(received.with(&PacketSpec::payload, request.payload)), received.source};
    if (const auto external = predict_endpoint(request)) {
      EXPECT_EQ(flow.external, *external);
    } else {
      check_new_port(request.source.address, flow.external);
    }
    if (request.protocol != packet::Protocol::kTcp) {
      flow.timeout = request.protocol == packet::Protocol::kIcmp ? &nat::Timeouts::icmp_ms
                     : request.destination.port == 53            ? &nat::Timeouts::dns_ms
                                                                 : &nat::Timeouts::udp_ms;
      return flow;
    }
    flow.timeout = choose_value({&nat::Timeouts::tcp_transitory_ms, &nat::Timeouts::tcp_established_ms,
                                 &nat::Timeouts::tcp_closed_ms});
    if (flow.timeout == &nat::Timeouts::tcp_transitory_ms) return flow;
    const PacketSpec syn_ack = flow.reply;
    deliver(syn_ack);
    flow.request = make_next_segment(request, packet::kTcpAck, syn_ack);
    flow.reply = make_next_segment(syn_ack, packet::kTcpAck, request);
    deliver(flow.request);
    if (flow.timeout == &nat::Timeouts::tcp_closed_ms)
      deliver(make_next_segment(request, packet::kTcpRst, syn_ack));
    return flow;
  }

  void check_packet() {
    const PacketSpec request =
        std::apply(make_request, std::tuple{kProtocols[random_() % 3],
                                            Endpoint{choose_value({kSubscriberA, kSubscriberB}).address,
                                                     choose_value<std::uint16_t>({1, 2, 3})},
                                            Endpoint{choose_value({kServer, kOtherServer}).address,
                                                     choose_value<std::uint16_t>({53, 443})}});
    const std::tuple key(request.protocol, request.source, request.destination);
    if (!flows_.contains(key)) {
      const std::optional<Flow> flow = open_flow(request);
      if (!flow) return;
      flows_[key] = *flow;
    } else {
      const bool is_tcp = request.protocol == packet::Protocol::kTcp;
      const bool is_inbound = choose_value({false, true});
      // Reload.EverySynIsJudgedByTheCurrentSettings covers reopenings.
      if (is_tcp && flows_[key].timeout != &nat::Timeouts::tcp_established_ms) return;
      if (!check_verdict(is_inbound ? flows_[key].reply : flows_[key].request, "pass")) return;
      if (is_inbound && !is_tcp) return;
    }
    std::uint32_t timeout_ms = settings.timeouts.*flows_[key].timeout;
    if (flows_[key].timeout == &nat::Timeouts::tcp_closed_ms)  // A RST extends no deadline.
      timeout_ms = std::min(timeout_ms, settings.timeouts.tcp_established_ms);
    flows_[key].last_round = round_ + count_whole_rounds(timeout_ms);
  }

  void check_expiry() {
    std::erase_if(flows_, [&](const auto& entry) {
      const auto& [protocol, inside, remote] = entry.first;
      const bool has_expired = entry.second.last_round == round_;
      const packet::FlowKey key = packet::make_flow_key(inside, remote, protocol, Side::kInside);
      EXPECT_EQ(get_state().find_connection(key).slot == nat::kNoSlot, has_expired);
      return has_expired;
    });
    const nat::PortPool& pool = get_state().pool;
    const auto is_released = [&](const Block& block) {
      return !block.has_mapping && block.last_round == round_;
    };
    for (auto& [first_port, block] : blocks_) {
      const std::set<Endpoint> ports =
          list_dynamic_ports(get_state().get_numbering().get_address(block.subscriber));
      const Endpoint last_port{first_port.address,
                               static_cast<std::uint16_t>(first_port.port + settings.port_block_size - 1)};
      if (block.has_mapping && ports.lower_bound(first_port) == ports.upper_bound(last_port)) {
        block.has_mapping = false;
        block.last_round = std::max(
            block.last_round, round_ + 1 + count_whole_rounds(settings.timeouts.port_block_quarantine_ms));
      }
      EXPECT_EQ(pool.get_owner(get_state().get_policy().find_block(first_port)),
                is_released(block) ? nat::kNoIndex : block.subscriber);
    }
    std::erase_if(blocks_, [&](const auto& entry) { return is_released(entry.second); });
  }

  void check_reload() {
    const nat::NatSettings next = draw_settings();
    bool has_conflict = false;
    for (const auto& mappings : {settings.static_mappings, next.static_mappings}) {
      for (const nat::StaticMapping& mapping : mappings)
        has_conflict |= find_mapping(mapping.protocol, mapping.inside).has_value();
    }
    if (has_conflict && next.static_mappings != settings.static_mappings) {
      EXPECT_THROW(get_nat().reload(next), InputError);
    } else {
      settings = next;
      reload_settings();
    }
  }

  std::mt19937_64 random_;
  std::uint32_t round_ = 0;
  std::map<std::tuple<packet::Protocol, Endpoint, Endpoint>, Flow> flows_;
  std::map<Endpoint, Block> blocks_;                     // The allocated ones, by first port.
  std::map<Ipv4Address, std::uint32_t> opening_counts_;  // In this round.
};
FTNAT_INSTANTIATE_STATEFUL(ReloadProperty);

TEST_P(ReloadProperty, EveryPacketFollowsTheSettingsInForce) {
  for (std::uint64_t seed = 1; seed <= (GetParam().takeover == Takeover::kNone ? 20 : 2); ++seed)
    run_seed(seed);
  EXPECT_EQ(verdicts, (std::set<std::string>{"pass", "firewall_denied", "connection_rate+icmp",
                                             "connection_quota+icmp", "port_quota+icmp", "too_big+icmp"}));
}

}  // namespace
}  // namespace ftnat::test
