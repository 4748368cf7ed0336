// Random packets, PCP requests and changes of port forwards, against a plain reference model. The packets are
// TCP, UDP, GRE and ESP from both sides, and half of the subscribers have a deterministic pool.
//
// The clock advances only between rounds, by 100 s. No multiple of that is within the slack of a timeout or a
// lifetime, so the model knows exactly which connections and mappings exist.
#include <map>
#include <random>
#include <set>

#include "base/errors.h"
#include "nat/policy/port_forwards.h"
#include "tests/conformance/fixture.h"
#include "tests/packet/pcp_builder.h"

namespace ftnat::test {
namespace {

class MappingProperty : public Stateful {
 protected:
  void run_seed(std::uint64_t seed) {
    random_.seed(seed);
    flows_.clear();
    resting_flows_.clear();
    pcp_mappings_.clear();
    forwards_.clear();
    previous_records_.clear();
    known_externals_ = {{kFirstExternal, kFirstForwardedPort}};
    draw_settings();
    start_nat(seed);
    for (round_ = 0; round_ < 30 && !HasFailure(); ++round_) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", round " << round_);
      takeover = GetParam().takeover;
      take_over();
      takeover = Takeover::kNone;
      for (std::uint64_t count = 1 + random_() % 80; count > 0 && !HasFailure(); --count) {
        (this->*choose_value({&MappingProperty::check_outbound, &MappingProperty::check_inbound,
                              &MappingProperty::check_inbound, &MappingProperty::check_pcp_request}))();
      }
      check_audit_trail();
      advance_seconds(kRoundS);
      get_nat().advance_time(get_time());
      check_expiry();
      for (int count = 0; count < 3; ++count) check_forward_change();
      draw_settings();
      reload_settings();
    }
  }

  std::set<std::string> covered_cases;

 private:
  using Protocol = packet::Protocol;
  using MappingKey = std::pair<Protocol, Endpoint>;          // With the inside endpoint.
  using FlowKey = std::tuple<Protocol, Endpoint, Endpoint>;  // With the inside and the remote endpoint.
  struct Flow {
    Endpoint external;
    std::uint32_t last_round = 0;
    bool has_outbound = false;
    nat::Filtering filtering{};  // At its opening.
  };
  struct PcpMapping {
    Endpoint external;
    std::uint32_t last_round = 0;
    std::uint8_t nonce = 0;  // 0 after its deletion. It then keeps the port until the round ends.
  };

  static constexpr std::uint32_t kRoundS = 100;
  static constexpr std::uint32_t kTimeoutMs = 150'000;
  static constexpr std::uint16_t kFirstForwardedPort = 80;
  // The first four of the eight subscribers share the two addresses of the deterministic pool.
  static constexpr Ipv4Prefix kAssignedSubscribers{{0x64400000}, 30};
  static constexpr Ipv4Prefix kAssignedPool{{0xC6336400}, 31};  // 198.51.100.0
  static constexpr Ipv4Prefix kDynamicPool{kFirstExternal, 31};
  static constexpr std::uint16_t kAssignedPortCount = 3;
  static constexpr std::uint16_t kFirstOverflowPort = 1024 + 2 * kAssignedPortCount;

  template <class Value>
  Value choose_value(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }
  static bool has_ports(Protocol protocol) {
    return protocol == Protocol::kTcp || protocol == Protocol::kUdp;
  }
  static Ipv4Prefix get_pool(Ipv4Address subscriber) {
    return kAssignedSubscribers.contains(subscriber) ? kAssignedPool : kDynamicPool;
  }
  // The formula of docs/operate/deterministic.md.
  static Endpoint get_first_assigned_endpoint(Ipv4Address subscriber) {
    const std::uint32_t index = subscriber.value - kAssignedSubscribers.address.value;
    return {{kAssignedPool.address.value + index / 2},
            static_cast<std::uint16_t>(1024 + index % 2 * kAssignedPortCount)};
  }

  void draw_settings() {
    settings.pcp = random_() % 5 != 0;
    settings.filtering = static_cast<nat::Filtering>(random_() % 3);
    if (settings.filtering != nat::Filtering::kAddressDependent)
      are_cones_closed_ = settings.filtering == nat::Filtering::kAddressAndPortDependent;
    settings.timeouts.udp_ms = settings.timeouts.tcp_transitory_ms = kTimeoutMs;
    settings.pools = {{.name = "fixed",
                       .prefixes = {kAssignedPool},
                       .port_block_size = kAssignedPortCount,
                       .allocation = nat::Allocation::kDeterministic}};
    set_external_prefixes(settings, {kDynamicPool});
    nat::SubscriberClass keys = make_class(settings);
    keys.name = keys.pool = "fixed";
    keys.subscribers = {kAssignedSubscribers};
    settings.classes = {keys};
  }
  Protocol draw_protocol() {
    return choose_value({Protocol::kUdp, Protocol::kUdp, Protocol::kTcp, Protocol::kGre, Protocol::kEsp});
  }
  Endpoint draw_inside() {
    return {{kAssignedSubscribers.address.value + static_cast<std::uint32_t>(random_() % 8)},
            choose_value<std::uint16_t>({1, 2, 3})};
  }
  Endpoint draw_remote() { return choose_value({kServer, kServerOtherPort, kOtherServer}); }

  // The endpoint that a forward has on the other side, if `endpoint` is one of its endpoints on `side`.
  [[nodiscard]] std::optional<Endpoint> follow_forward(Side side, Protocol protocol,
                                                       Endpoint endpoint) const {
    for (const nat::StaticMapping& forward : forwards_) {
      const Endpoint first = forward.get_endpoint(side);
      const int offset = endpoint.port - first.port;
      if (forward.protocol != protocol || first.address != endpoint.address || offset < 0 ||
          offset > forward.extra_port_count)
        continue;
      Endpoint other = forward.get_endpoint(get_opposite(side));
      other.port += offset;
      return other;
    }
    return std::nullopt;
  }

  // Those that a connection or a PCP mapping uses, with their external endpoints.
  [[nodiscard]] std::map<MappingKey, Endpoint> list_used_mappings() const {
    std::map<MappingKey, Endpoint> mappings;
    for (const auto& [key, mapping] : pcp_mappings_) mappings[key] = mapping.external;
    for (const auto& [key, flow] : flows_) {
      if (const auto& [protocol, inside, remote] = key; has_ports(protocol))
        mappings[{protocol, inside}] = flow.external;
    }
    return mappings;
  }

  [[nodiscard]] std::set<Endpoint> list_dynamic_endpoints(Ipv4Address subscriber) const {
    std::set<Endpoint> externals;
    for (const auto& [key, external] : list_used_mappings()) {
      if (key.second.address == subscriber && !follow_forward(Side::kInside, key.first, key.second))
        externals.insert(external);
    }
    return externals;
  }

  [[nodiscard]] bool may_use_address(Ipv4Address subscriber, Ipv4Address address) const {
    if (kAssignedSubscribers.contains(subscriber))
      return address == get_first_assigned_endpoint(subscriber).address;
    const std::set<Endpoint> externals = list_dynamic_endpoints(subscriber);
    return externals.empty() ? kDynamicPool.contains(address) : address == externals.begin()->address;
  }

  // Checks the external endpoint that a new connection or PCP mapping has got, before the model has it.
  void check_external(Protocol protocol, Endpoint inside, Endpoint external) {
    known_externals_.push_back(external);
    const std::map<MappingKey, Endpoint> mappings = list_used_mappings();
    if (const auto forwarded = follow_forward(Side::kInside, protocol, inside)) {
      covered_cases.insert("outbound through a forward");
      EXPECT_EQ(external, *forwarded);
    } else if (const auto mapping = mappings.find({protocol, inside}); mapping != mappings.end()) {
      EXPECT_EQ(external, mapping->second);
    } else {
      EXPECT_TRUE(may_use_address(inside.address, external.address)) << to_string(external);
      EXPECT_GE(external.port, 1024);
      for (const auto& [key, used_external] : mappings) EXPECT_NE(used_external, external);
      for (const Protocol any_protocol : {Protocol::kTcp, Protocol::kUdp})
        EXPECT_FALSE(follow_forward(Side::kOutside, any_protocol, external));
      if (kAssignedSubscribers.contains(inside.address)) check_assigned_port(inside.address, external.port);
    }
  }

  void check_assigned_port(Ipv4Address subscriber, std::uint16_t port) {
    if (port < kFirstOverflowPort) {
      covered_cases.insert("assigned port");
      EXPECT_EQ(port - (port - 1024) % kAssignedPortCount, get_first_assigned_endpoint(subscriber).port);
      return;
    }
    covered_cases.insert("overflow port");
    // Ports that were reserved while the subscriber had an overflow block come before its own.
    const auto is_overflow_block = [&](const nat::NatEvent& record) {
      return record.inside_address == subscriber && record.first_port >= kFirstOverflowPort &&
             record.protocol == Protocol::kNone;
    };
    EXPECT_TRUE(list_dynamic_endpoints(subscriber).size() >= kAssignedPortCount ||
                std::ranges::any_of(previous_records_, is_overflow_block));
  }

  [[nodiscard]] std::optional<FlowKey> find_flow(Protocol protocol, Endpoint external,
                                                 Endpoint remote) const {
    for (const auto& [key, flow] : flows_) {
      if (std::get<0>(key) == protocol && flow.external == external && std::get<2>(key) == remote) return key;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_remote_host_taken(const PacketSpec& request, Ipv4Address address) const {
    const Protocol protocol = request.protocol;
    const Endpoint remote = request.destination;
    return find_flow(protocol, {address}, remote) ||
           std::ranges::any_of(resting_flows_, [&](const auto& entry) {
             const auto& [key, flow] = entry;
             return std::get<0>(key) == protocol && flow.external.address == address &&
                    std::get<1>(key) != request.source && std::get<2>(key) == remote;
           });
  }

  // Returns whether the first GRE or ESP packet `request` passed.
  bool check_portless_opening(const PacketSpec& request) {
    const Ipv4Address subscriber = request.source.address;
    std::set<std::string> allowed_verdicts;
    for (const std::uint32_t index : {0, 1}) {
      const Ipv4Address address{get_pool(subscriber).address.value + index};
      if (!may_use_address(subscriber, address)) continue;
      allowed_verdicts.insert(is_remote_host_taken(request, address) ? "remote_in_use" : "pass");
    }
    const std::string verdict = send(request);
    EXPECT_TRUE(allowed_verdicts.contains(verdict)) << verdict;
    covered_cases.insert("GRE or ESP: " + verdict);
    if (verdict != "pass") return false;
    EXPECT_TRUE(may_use_address(subscriber, received.source.address));
    EXPECT_FALSE(is_remote_host_taken(request, received.source.address));
    known_externals_.push_back(received.source);
    return true;
  }

  void check_outbound() {
    const PacketSpec request =
        std::apply(make_request, std::tuple{draw_protocol(), draw_inside(), draw_remote()});
    const FlowKey key{request.protocol, request.source, request.destination};
    if (const auto flow = flows_.find(key); flow != flows_.end()) {
      if (request.protocol == Protocol::kTcp) return;  // tcp_property_test.cpp covers later segments.
      EXPECT_EQ(deliver(request).source, flow->second.external);
    } else if (has_ports(request.protocol)) {
      check_external(request.protocol, request.source, deliver(request).source);
    } else if (!check_portless_opening(request)) {
      return;
    } else if (resting_flows_.contains(key) && resting_flows_[key].external == received.source) {
      covered_cases.insert("GRE or ESP to a resting host");
    }
    flows_[key] = {received.source, round_ + 1, true,
                   flows_.contains(key) ? flows_[key].filtering : settings.filtering};
  }

  // The inside endpoint of a new inbound connection, if anything admits it.
  std::optional<Endpoint> predict_admission(Protocol protocol, Endpoint external, Endpoint remote) {
    if (!has_ports(protocol)) return std::nullopt;
    if (const auto inside = follow_forward(Side::kOutside, protocol, external)) {
      covered_cases.insert("inbound through a forward");
      return inside;
    }
    for (const auto& [key, flow] : flows_) {
      const auto& [flow_protocol, inside, flow_remote] = key;
      const bool is_permitted =
          settings.filtering != nat::Filtering::kAddressAndPortDependent &&
          ((flow.filtering == nat::Filtering::kEndpointIndependent && !are_cones_closed_) ||
           (flow.filtering == nat::Filtering::kAddressDependent && flow_remote.address == remote.address));
      if (flow_protocol == protocol && flow.external == external && flow.has_outbound && is_permitted)
        return inside;
    }
    for (const auto& [key, mapping] : pcp_mappings_) {
      if (key.first != protocol || mapping.external != external) continue;
      const bool is_admitted = mapping.nonce != 0 && settings.pcp;
      covered_cases.insert(is_admitted ? "inbound through a MAP" : "inbound to a deleted or disabled MAP");
      if (is_admitted) return key.second;
    }
    return std::nullopt;
  }

  void check_inbound() {
    const std::size_t age = random_() % std::min<std::size_t>(known_externals_.size(), 40);
    const Endpoint external = known_externals_.rbegin()[static_cast<std::ptrdiff_t>(age)];
    const PacketSpec request = std::apply(make_request, std::tuple{draw_protocol(), draw_remote(), external});
    if (has_ports(request.protocol) && external.port == 0) return;
    if (const auto key = find_flow(request.protocol, request.destination, request.source)) {
      if (request.protocol == Protocol::kTcp) return;
      if (!has_ports(request.protocol)) covered_cases.insert("inbound GRE or ESP");
      EXPECT_EQ(deliver(request).destination, std::get<1>(*key));  // It refreshes nothing.
    } else if (const auto inside = predict_admission(request.protocol, request.destination, request.source)) {
      EXPECT_EQ(deliver(request).destination, *inside);
      flows_[{request.protocol, *inside, request.source}] = {request.destination, round_ + 1, false,
                                                             settings.filtering};
    } else {
      EXPECT_EQ(send(request), "unsolicited") << to_string(request.destination);
    }
  }

  // Returns the reply if it is a success, which it must be unless is_refused.
  std::optional<PcpReply> exchange_pcp_message(const PcpSpec& spec, bool is_refused) {
    constexpr std::uint32_t kNotAuthorized = 2;
    send_frame(build_frame(make_pcp_request(spec)), Side::kInside);
    EXPECT_EQ(result.frames.size(), 1);
    const PcpReply reply = read_pcp_reply(result.frames.at(0).bytes);
    EXPECT_EQ(reply.result, is_refused ? kNotAuthorized : 0);
    return reply.result == 0 ? std::optional(reply) : std::nullopt;
  }

  void check_pcp_peer(const PcpSpec& spec, Endpoint remote) {
    if (flows_.contains({spec.protocol, spec.inside, remote})) return;
    const auto reply = exchange_pcp_message({spec.inside, spec.protocol, 600, spec.last_nonce_byte, remote},
                                            /*is_refused=*/false);
    if (!reply) return;
    covered_cases.insert("PEER");
    check_external(spec.protocol, spec.inside, reply->external);
    flows_[{spec.protocol, spec.inside, remote}] = {reply->external, round_ + 1, true, settings.filtering};
  }

  void check_pcp_request() {
    const PcpSpec spec{draw_inside(), choose_value({Protocol::kUdp, Protocol::kTcp}),
                       choose_value({0U, 30U, 250U, 450U}), choose_value<std::uint8_t>({1, 2})};
    if (!settings.pcp) return;  // The request would be forwarded like any datagram.
    if (random_() % 5 == 0) return check_pcp_peer(spec, draw_remote());
    const MappingKey key{spec.protocol, spec.inside};
    const auto mapping = pcp_mappings_.find(key);
    const std::uint8_t nonce = mapping == pcp_mappings_.end() ? 0 : mapping->second.nonce;
    const bool is_forwarded = follow_forward(Side::kInside, spec.protocol, spec.inside).has_value();
    const bool is_refused = is_forwarded ? spec.lifetime_s == 0 : nonce != 0 && nonce != spec.last_nonce_byte;
    const auto reply = exchange_pcp_message(spec, is_refused);
    if (is_forwarded || nonce != 0) {
      covered_cases.insert(fmt::format("{} of a {}{}", spec.lifetime_s == 0 ? "deletion" : "renewal",
                                       is_forwarded ? "forward" : "MAP", is_refused ? ": refused" : ""));
    }
    if (!reply) return;
    if (spec.lifetime_s == 0) {
      if (nonce != 0) mapping->second = {mapping->second.external, round_, 0};
      return;
    }
    EXPECT_EQ(reply->lifetime_s, std::max(spec.lifetime_s, 120U));
    check_external(spec.protocol, spec.inside, reply->external);
    if (!is_forwarded)
      pcp_mappings_[key] = {reply->external, round_ + reply->lifetime_s / kRoundS, spec.last_nonce_byte};
  }

  // The allocations of the audit trail that have no release.
  std::vector<nat::NatEvent> list_open_records() {
    std::map<std::tuple<Ipv4Address, std::uint16_t, Protocol, Ipv4Address>, nat::NatEvent> records;
    for (const nat::NatEvent& event : get_events()) {
      const std::tuple key(event.external_address, event.first_port, event.protocol, event.remote_address);
      if (event.kind == nat::NatEventKind::kPortsAllocated) {
        EXPECT_TRUE(records.emplace(key, event).second) << "a second allocation without a release";
      } else if (event.kind == nat::NatEventKind::kPortsReleased) {
        EXPECT_EQ(records.erase(key), 1) << "a release without an allocation";
      }
    }
    std::vector<nat::NatEvent> events;
    events.reserve(records.size());
    for (const auto& [key, event] : records) events.push_back(event);
    return events;
  }

  // The trail names exactly one subscriber for each external endpoint in use, and it is the right one.
  void check_audit_trail() {
    const std::vector<nat::NatEvent> records = list_open_records();
    const auto list_holders = [&](Protocol protocol, Endpoint external, Ipv4Address remote) {
      std::vector<Ipv4Address> holders;
      for (const nat::NatEvent& record : records) {
        if (record.external_address != external.address || record.remote_address != remote ||
            (record.protocol != Protocol::kNone && record.protocol != protocol) ||
            external.port < record.first_port || external.port > record.last_port)
          continue;
        const std::uint32_t offset =
            record.assigned_block_size == 0 ? 0 : (external.port - record.first_port) / kAssignedPortCount;
        holders.push_back({record.inside_address.value + offset});
      }
      return holders;
    };
    for (const auto& [key, external] : list_used_mappings())
      EXPECT_EQ(list_holders(key.first, external, {}), std::vector{key.second.address});
    std::ptrdiff_t portless_count = 0;
    for (const auto& [key, flow] : flows_) {
      const auto& [protocol, inside, remote] = key;
      if (has_ports(protocol)) continue;
      ++portless_count;
      EXPECT_EQ(list_holders(protocol, flow.external, remote.address), std::vector{inside.address});
    }
    EXPECT_EQ(std::ranges::count_if(records, &nat::NatEvent::has_remote), portless_count);
  }

  void check_expiry() {
    const auto has_expired = [this](const auto& entry) { return entry.second.last_round == round_; };
    resting_flows_ = flows_;
    std::erase_if(resting_flows_, [&](const auto& entry) {
      return !has_expired(entry) || has_ports(std::get<0>(entry.first));
    });
    std::erase_if(flows_, has_expired);
    std::erase_if(pcp_mappings_, has_expired);
    EXPECT_EQ(get_state().slots.get_used_count(),
              flows_.size() + resting_flows_.size() + pcp_mappings_.size());
    previous_records_ = list_open_records();
  }

  // Its external port is one of a few below 1024, an assigned one, or the NAT's choice.
  nat::StaticMapping draw_forward() {
    const Endpoint inside = draw_inside();
    const Ipv4Address address{get_pool(inside.address).address.value + choose_value({0U, 1U})};
    auto port = choose_value<std::uint16_t>({0, kFirstForwardedPort, kFirstForwardedPort + 1, 1024});
    if (port == 1024 && !kAssignedPool.contains(address)) port = 0;
    const nat::StaticMapping requested{choose_value({Protocol::kUdp, Protocol::kTcp}),
                                       inside,
                                       {address, port},
                                       choose_value<std::uint16_t>({0, 1})};
    return nat::choose_external_endpoint(get_state(), requested, get_time());
  }

  // Adds or removes one. StandaloneNat ends no connection for that, so it refuses both while there is one.
  void check_forward_change() {
    std::vector<nat::StaticMapping> next = forwards_;
    const std::size_t index = random_() % 12;
    const bool is_added = index >= next.size();
    const nat::StaticMapping forward = is_added ? next.emplace_back(draw_forward()) : next[index];
    if (!is_added) std::erase(next, forward);
    bool has_conflict = is_added && forward.external.port == 1024;
    for (std::uint16_t offset = 0; offset <= forward.extra_port_count; ++offset) {
      for (const Side side : {Side::kInside, Side::kOutside}) {
        Endpoint endpoint = forward.get_endpoint(side);
        endpoint.port += offset;
        has_conflict |= is_added && follow_forward(side, forward.protocol, endpoint);
        if (side == Side::kInside) {
          has_conflict |= list_used_mappings().contains({forward.protocol, endpoint});
        } else {
          known_externals_.push_back(endpoint);
        }
      }
    }
    covered_cases.insert(fmt::format("{}{}", is_added ? "add" : "remove", has_conflict ? ": refused" : ""));
    if (has_conflict) {
      EXPECT_THROW(get_nat().reload(settings, next), InputError) << nat::describe_mapping(forward);
    } else {
      EXPECT_NO_THROW(get_nat().reload(settings, next)) << nat::describe_mapping(forward);
      forwards_ = next;
    }
  }

  std::mt19937_64 random_;
  std::uint32_t round_ = 0;
  bool are_cones_closed_ = false;
  std::map<FlowKey, Flow> flows_;
  std::map<FlowKey, Flow>
      resting_flows_;  // Of GRE or ESP. port_block_quarantine covers one round after the expiry.
  std::map<MappingKey, PcpMapping> pcp_mappings_;
  std::vector<nat::StaticMapping> forwards_;
  std::vector<Endpoint> known_externals_;        // The targets of inbound packets, also after they are freed.
  std::vector<nat::NatEvent> previous_records_;  // list_open_records() at the start of this round.
};
FTNAT_INSTANTIATE_STATEFUL(MappingProperty);

TEST_P(MappingProperty, EveryPacketAndAuditRecordFollowsTheMappings) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  constexpr std::uint64_t kSeedCount = 6;  // Twenty cost a CPU-minute.
#else
  constexpr std::uint64_t kSeedCount = 20;
#endif
  for (std::uint64_t seed = 1; seed <= (GetParam().takeover == Takeover::kNone ? kSeedCount : 2); ++seed)
    run_seed(seed);
  EXPECT_EQ(covered_cases, (std::set<std::string>{"add",
                                                  "add: refused",
                                                  "remove",
                                                  "remove: refused",
                                                  "outbound through a forward",
                                                  "inbound through a forward",
                                                  "assigned port",
                                                  "overflow port",
                                                  "GRE or ESP: pass",
                                                  "GRE or ESP: remote_in_use",
                                                  "GRE or ESP to a resting host",
                                                  "inbound GRE or ESP",
                                                  "inbound through a MAP",
                                                  "inbound to a deleted or disabled MAP",
                                                  "renewal of a MAP",
                                                  "renewal of a MAP: refused",
                                                  "deletion of a MAP",
                                                  "deletion of a MAP: refused",
                                                  "renewal of a forward",
                                                  "deletion of a forward: refused",
                                                  "PEER"}));
}

}  // namespace
}  // namespace ftnat::test
