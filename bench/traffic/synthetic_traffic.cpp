#include "bench/traffic/synthetic_traffic.h"

namespace ftnat::bench {
namespace {

// No connection uses this address (TEST-NET-1) or this server port.
constexpr std::uint32_t kStrangerAddress = 0xC0000201;
constexpr std::uint16_t kStrangerPort = 7;
constexpr std::uint32_t kUnmappedPortCount = 1023;  // The NAT's dynamic ports start above it.

constexpr unsigned get_mask(ConnectionKind kind) { return 1U << static_cast<unsigned>(kind); }
constexpr unsigned kUdpMask = get_mask(ConnectionKind::kUdp);
constexpr unsigned kTcpOrUdpMask = get_mask(ConnectionKind::kTcp) | kUdpMask;

enum class Extra : std::uint8_t { kUnsolicited, kIcmpError, kFragments, kMalformed };

RangeSampler create_frame_size_sampler(const Scenario& scenario) {
  std::vector<RangeSampler::Range> ranges;
  for (const auto& [bytes, weight] : scenario.workload.frame_sizes) {
    if (weight <= 0) continue;
    ranges.push_back(
        {weight, std::clamp(scenario.options.is_headers_only ? 0 : bytes, kMinFrameBytes, kMaxFrameBytes)});
  }
  return RangeSampler(ranges);
}

}  // namespace

SyntheticTraffic::SyntheticTraffic(const Scenario& scenario, std::size_t thread_index, PacketChecker& checker,
                                   Endpoints& endpoints, Random& random)
    : scenario_(scenario),
      workload_(scenario.workload),
      thread_index_(thread_index),
      checker_(checker),
      endpoints_(endpoints),
      slots_(endpoints.get_slots()),
      subscribers_(endpoints.get_subscribers()),
      random_(random),
      subscriber_sampler_(scenario.subscriber_samplers[thread_index]),
      slot_sampler_(scenario.slot_samplers[thread_index]),
      kind_sampler_(RangeSampler::create_from_weights(
          {workload_.mix.tcp, workload_.mix.udp, workload_.mix.dns, workload_.mix.icmp_echo})),
      live_kind_sampler_(RangeSampler::create_from_weights(
          {workload_.mix.tcp, workload_.mix.udp, 0, workload_.mix.icmp_echo})),
      frame_size_sampler_(create_frame_size_sampler(scenario)),
      extra_sampler_(RangeSampler::create_from_weights(
          {workload_.packet_extras.unsolicited, workload_.packet_extras.icmp_error,
           workload_.packet_extras.fragmented / 2, workload_.packet_extras.malformed})),
      rank_to_subscriber_(subscribers_.size(), random) {}

bool SyntheticTraffic::is_below_limit(std::uint32_t subscriber_index) const {
  return subscribers_[subscriber_index].live_count < workload_.max_connections_per_subscriber;
}

// Where the likely subscribers are all at their limit, any other will do.
std::optional<std::uint32_t> SyntheticTraffic::draw_subscriber() {
  constexpr int kAttemptCount = 32;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const Subscriber& subscriber = next_subscribers_.take(
        [this] { return &subscribers_[rank_to_subscriber_.apply(subscriber_sampler_.draw(random_))]; });
    const std::uint32_t index = &subscriber - &subscribers_[0];
    if (is_below_limit(index)) return index;
  }
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const std::uint32_t index = random_.draw_below(subscribers_.size());
    if (is_below_limit(index)) return index;
  }
  return std::nullopt;
}

Connection* SyntheticTraffic::draw_live_connection(unsigned kind_mask, MonotonicNs time_ns) {
  constexpr int kAttemptCount = 16;
  for (int attempt = 0; attempt < kAttemptCount && slots_.size() != 0; ++attempt) {
    Connection* slot =
        &next_uniform_slots_.take([this] { return &slots_[random_.draw_below(slots_.size())]; });
    if ((get_mask(slot->kind) & kind_mask) != 0 && endpoints_.is_usable(*slot, time_ns)) return slot;
  }
  return nullptr;
}

std::optional<Connection> SyntheticTraffic::try_create_extra_connection(MonotonicNs time_ns) {
  const ConnectionExtras& extras = workload_.connection_extras;
  if (!random_.draw_chance(extras.mapping_reuse + extras.hairpin)) return std::nullopt;
  const bool is_hairpin = random_.draw_chance(extras.hairpin / (extras.mapping_reuse + extras.hairpin));
  const Connection* live = draw_live_connection(is_hairpin ? kUdpMask : kTcpOrUdpMask, time_ns);
  if (live == nullptr || !is_below_limit(subscribers_.get_index(live->inside_address))) return std::nullopt;
  if (!is_hairpin) return endpoints_.create_reusing_connection(*live, draw_server(), time_ns);
  const Connection* other = draw_live_connection(kUdpMask, time_ns);
  if (other == nullptr || other->inside_address == live->inside_address) return std::nullopt;
  return endpoints_.create_hairpin(*live, *other);
}

void SyntheticTraffic::open_from(const Origin& origin, const RangeSampler& kind_sampler,
                                 MonotonicNs time_ns) {
  // The extras draw their own subscribers, and a trace owns all slots.
  const bool allows_extras = !origin.subscriber_index && !scenario_.is_trace();
  std::optional<Connection> connection = allows_extras ? try_create_extra_connection(time_ns) : std::nullopt;
  if (!connection) {
    const std::optional<std::uint32_t> subscriber =
        origin.subscriber_index ? origin.subscriber_index : draw_subscriber();
    if (!subscriber) return;
    const bool is_denied =
        &kind_sampler == &kind_sampler_ && random_.draw_chance(workload_.connection_extras.denied);
    const auto kind =
        is_denied ? ConnectionKind::kTcp : static_cast<ConnectionKind>(kind_sampler.draw(random_));
    connection =
        endpoints_.create_connection(*subscriber, kind, draw_server(), is_denied ? kDeniedTcpPort : 0);
  }
  connection->is_burst = origin.is_burst;
  connection->ends_when_open = scenario_.is_trace();
  if (connection->remote_port == kDeniedTcpPort) return endpoints_.send_denied(*connection, time_ns);
  endpoints_.open(*connection, time_ns);
}

void SyntheticTraffic::open_connection(MonotonicNs time_ns) { open_from({}, kind_sampler_, time_ns); }

void SyntheticTraffic::open_live_connection(MonotonicNs time_ns) {
  if (live_kind_sampler_.get_total_weight() > 0) open_from({}, live_kind_sampler_, time_ns);
}

void SyntheticTraffic::open_waiting_entry(WaitingKind kind, MonotonicNs time_ns) {
  // Indexed by WaitingKind.
  constexpr std::array kKinds = {ConnectionKind::kTcp, ConnectionKind::kUdp, ConnectionKind::kEcho,
                                 ConnectionKind::kTcp, ConnectionKind::kDns};
  const std::optional<std::uint32_t> subscriber = draw_subscriber();
  if (!subscriber) return;
  Connection connection =
      endpoints_.create_connection(*subscriber, kKinds[static_cast<std::size_t>(kind)], draw_server());
  connection.ends_when_open = true;
  if (kind != WaitingKind::kClosedTcp) {
    connection.ending = Ending::kSilent;
  } else if (connection.ending == Ending::kSilent) {
    connection.ending = Ending::kFin;
  }
  endpoints_.open(connection, time_ns);
}

void SyntheticTraffic::send_on_slot(Connection& slot, MonotonicNs time_ns) {
  endpoints_.send_data(slot, draw_direction(), frame_size_sampler_.draw(random_), time_ns);
}

void SyntheticTraffic::send_data_packet(MonotonicNs time_ns) {
  constexpr int kAttemptCount = 32;
  for (int attempt = 0; attempt < kAttemptCount && slots_.size() != 0; ++attempt) {
    Connection& slot = next_senders_.take([this] { return &slots_[slot_sampler_.draw(random_)]; });
    if (endpoints_.is_usable(slot, time_ns)) return send_on_slot(slot, time_ns);
  }
  // Refusals have left the top ranks vacant.
  if (Connection* slot = draw_live_connection(~0U, time_ns)) send_on_slot(*slot, time_ns);
}

std::uint32_t SyntheticTraffic::send_extra(MonotonicNs time_ns) {
  const auto extra = static_cast<Extra>(extra_sampler_.draw(random_));
  const Connection* live =
      draw_live_connection(extra == Extra::kFragments ? kUdpMask : kTcpOrUdpMask, time_ns);
  if (extra == Extra::kUnsolicited) {
    send_unsolicited(live, time_ns);
    return 1;
  }
  if (live == nullptr) return 0;
  if (extra == Extra::kFragments) {
    send_fragments(*live, time_ns);
    return 2;
  }
  PacketRecord& record = endpoints_.stage_packet(*live, draw_direction(), kMinWireBytes, time_ns);
  if (extra == Extra::kMalformed) {
    record.packet_class = PacketClass::kForbidden;
    record.malformation = 1 + random_.draw_below(kMalformationCount);
  } else {
    record.spec.form =
        live->kind == ConnectionKind::kTcp ? PacketForm::kErrorAboutTcp : PacketForm::kErrorAboutUdp;
    record.spec.length = kIcmpErrorFrameBytes;
  }
  return 1;
}

// Aims as close to `target` as the filtering mode must refuse: from its server's address, from another
// address, or at a port that has no mapping. With no target it is a scan of the pool.
void SyntheticTraffic::send_unsolicited(const Connection* target, MonotonicNs time_ns) {
  const FilteringMode filtering = workload_.nat.filtering;
  const bool is_filtered = filtering != FilteringMode::kEndpointIndependent;
  Tuple tuple{
      kStrangerAddress,
      scenario_.options.addresses.first_external.value +
          random_.draw_below(workload_.nat.external_address_count),
      kStrangerPort,
      static_cast<std::uint16_t>(1 + random_.draw_below(is_filtered ? UINT16_MAX : kUnmappedPortCount))};
  bool is_tcp = random_.draw_chance(0.5);
  if (target != nullptr && is_filtered && random_.draw_chance(0.5)) {
    is_tcp = target->kind == ConnectionKind::kTcp;
    tuple.destination_address = target->external_address;
    tuple.destination_port = target->external_port;
    if (filtering == FilteringMode::kAddressAndPortDependent && !scenario_.is_trace() &&
        random_.draw_chance(0.5)) {
      tuple.source_address = target->remote_address;
    }
  }
  PacketRecord& record = checker_.stage(time_ns);
  record.spec = {tuple,          static_cast<std::uint32_t>(random_.draw_bits()), 0,
                 kSynFrameBytes, is_tcp ? PacketForm::kTcp : PacketForm::kUdp,    kTcpSyn};
  record.packet_class = PacketClass::kForbidden;
  record.is_from_outside = 1;
}

void SyntheticTraffic::send_fragments(const Connection& connection, MonotonicNs time_ns) {
  const std::uint16_t data_bytes = scenario_.options.is_headers_only ? 32 : 1024;
  const std::uint8_t direction = draw_direction();
  // Threads share external addresses, so each uses its own identifications.
  const auto identification =
      static_cast<std::uint16_t>(datagram_count_++ * scenario_.options.thread_count + thread_index_);
  std::array forms = {PacketForm::kFirstFragment, PacketForm::kLastFragment};
  if (random_.draw_chance(0.5)) std::swap(forms[0], forms[1]);
  for (const PacketForm form : forms) {
    PacketRecord& record =
        endpoints_.stage_packet(connection, direction, kFragmentFrameBytes + data_bytes, time_ns);
    record.spec.form = form;
    record.spec.sequence = identification;
  }
}

BurstPart SyntheticTraffic::prepare_burst(std::size_t burst_index) {
  BurstPart part{.burst = workload_.bursts[burst_index]};
  const bool is_data = part.burst.kind == BurstKind::kPackets;
  const std::uint32_t total_count = workload_.subscriber_count;
  if (!part.burst.subscriber_count || part.burst.kind == BurstKind::kScan) {
    part.share =
        get_weight_share(is_data ? scenario_.slot_samplers : scenario_.subscriber_samplers, thread_index_);
    return part;
  }
  // Every thread draws the same subscribers and keeps its own.
  Random burst_random(workload_.seed, ~burst_index);
  const Permutation order(total_count, burst_random);
  const std::uint32_t count = std::min(*part.burst.subscriber_count, total_count);
  std::vector<bool> is_member(subscribers_.size());
  for (std::uint32_t position = 0; position < count; ++position) {
    const std::uint32_t subscriber = order.apply(position);
    if (subscriber % scenario_.options.thread_count != thread_index_) continue;
    part.subscriber_indexes.push_back(subscriber / scenario_.options.thread_count);
    is_member[part.subscriber_indexes.back()] = true;
  }
  part.share = static_cast<double>(part.subscriber_indexes.size()) / count;
  for (std::uint32_t index = 0; is_data && index < slots_.size(); ++index) {
    Connection& slot = slots_[index];
    if (slot.is_vacant() || !is_member[subscribers_.get_index(slot.inside_address)]) continue;
    slot.is_pinned = true;
    part.slot_indexes.push_back(index);
  }
  return part;
}

void SyntheticTraffic::send_burst_packet(BurstPart& part, MonotonicNs time_ns) {
  const auto draw_element = [this](std::vector<std::uint32_t>& elements) {
    return &elements[random_.draw_below(elements.size())];
  };
  const BurstKind kind = part.burst.kind;
  if (kind == BurstKind::kScan) return send_unsolicited(nullptr, time_ns);
  if (kind == BurstKind::kPackets && !part.burst.subscriber_count) return send_data_packet(time_ns);
  if (kind == BurstKind::kPackets && !part.slot_indexes.empty()) {
    Connection& slot = slots_[*draw_element(part.slot_indexes)];
    if (endpoints_.is_usable(slot, time_ns)) send_on_slot(slot, time_ns);
    return;
  }
  if (kind == BurstKind::kPackets) return;

  // A burst ignores max_connections_per_subscriber.
  const auto draw_index = [&] {
    if (part.subscriber_indexes.empty()) return rank_to_subscriber_.apply(subscriber_sampler_.draw(random_));
    if (part.subscriber_indexes.size() == subscribers_.size()) return random_.draw_below(subscribers_.size());
    return part.next_subscriber_indexes.take([&] { return draw_element(part.subscriber_indexes); });
  };
  const std::uint32_t subscriber =
      &part.next_subscribers.take([&] { return &subscribers_[draw_index()]; }) - &subscribers_[0];
  if (kind == BurstKind::kConnections) return open_from({subscriber, true}, kind_sampler_, time_ns);
  Connection connection = endpoints_.create_connection(subscriber, ConnectionKind::kTcp, draw_server());
  connection.step = Step::kFloodSyn;
  connection.is_burst = true;
  endpoints_.open(connection, time_ns);
}

}  // namespace ftnat::bench
