#include "bench/traffic/endpoints.h"

#include "base/clock.h"
#include "bench/traffic/ipv6_plan.h"
#include "bench/traffic/tuple_plan.h"

namespace ftnat::bench {
namespace {

constexpr std::uint8_t kMaxAttemptCount = 4;
// The warm-up overloads the NAT, which then refuses connections without an ICMP answer.
constexpr std::uint8_t kMaxWarmUpAttemptCount = 15;
constexpr MonotonicNs kRetryIntervalNs = kSecondNs;
constexpr MonotonicNs kAttemptWindowNs = (kMaxAttemptCount + 1) * kRetryIntervalNs;
constexpr std::size_t kMaxStagedCount = 4 * PacketChecker::kBatchSize;  // Timers wait from this count on.
// A quarter of the advertised window.
constexpr std::uint32_t kMaxUndeliveredBytes = (0xFFFF << kTcpWindowScale) / 4;

enum class Outcome : std::uint8_t { kNextStep, kEstablished, kEnded };

struct StepRule {
  std::uint8_t direction;
  std::uint8_t tcp_flags;
  Outcome outcome;            // Of the packet's emission.
  std::optional<Step> retry;  // Where to resume if it is lost.
};

// Indexed by Step.
constexpr std::array<StepRule, 15> kSteps = {{
    {},                                                                // kEstablished
    {kOutbound, kTcpSyn, Outcome::kNextStep, Step::kSyn},              // kSyn
    {kInbound, kTcpSyn | kTcpAck, Outcome::kNextStep, Step::kSyn},     // kSynAck
    {kOutbound, kTcpAck, Outcome::kEstablished, Step::kHandshakeAck},  // kHandshakeAck
    {kOutbound, kTcpSyn, Outcome::kEnded},                             // kFloodSyn
    {kOutbound, 0, Outcome::kEstablished, Step::kFirstDatagram},       // kFirstDatagram
    {kOutbound, 0, Outcome::kNextStep, Step::kQuery},                  // kQuery
    {kInbound, 0, Outcome::kEnded, Step::kQuery},                      // kReply
    {kOutbound, 0, Outcome::kNextStep},                                // kPunch: a timer advances it.
    {kInbound, 0, Outcome::kNextStep, Step::kPunch},                   // kPunchReply
    {kOutbound, 0, Outcome::kEstablished, Step::kPunch},               // kPunchConfirmation
    {kOutbound, kTcpFin | kTcpAck, Outcome::kNextStep},                // kFin
    {kInbound, kTcpFin | kTcpAck, Outcome::kNextStep},                 // kFinAck
    {kOutbound, kTcpAck, Outcome::kEnded},                             // kLastAck
    {kOutbound, kTcpRst | kTcpAck, Outcome::kEnded},                   // kRst
}};

const StepRule& get_rule(Step step) { return kSteps[static_cast<std::size_t>(step)]; }
bool is_closing(Step step) { return step >= Step::kFin; }

// The NAT's clock may run 1% fast, and it counts whole milliseconds.
std::int32_t get_guaranteed_ms(double timeout_s) {
  constexpr double kMaxMs = 1e9;
  return static_cast<std::int32_t>(std::min(timeout_s * 990 - 10, kMaxMs));
}

std::array<std::int32_t, 5> get_guaranteed_timeouts(const WorkloadTimeouts& timeouts) {
  return {get_guaranteed_ms(timeouts.tcp_established), get_guaranteed_ms(timeouts.udp),
          get_guaranteed_ms(timeouts.dns), get_guaranteed_ms(timeouts.icmp), get_guaranteed_ms(timeouts.udp)};
}

WrappingMs get_earlier(WrappingMs left, WrappingMs right) {
  return subtract_times(left, right) < 0 ? left : right;
}

void raise_to(std::uint32_t& wrapping_value, std::uint32_t candidate) {
  wrapping_value += std::max(static_cast<std::int32_t>(candidate - wrapping_value), 0);
}

Connection* find_connection(const PacketRecord& record) {
  Connection* connection = record.connection;
  const bool is_current = connection != nullptr && connection->id == record.connection_id &&
                          static_cast<std::uint8_t>(connection->step) == record.step;
  return is_current ? connection : nullptr;
}

void set_tuple(Connection& connection, const Tuple& tuple) {
  connection.inside_address = tuple.source_address;
  connection.inside_port = tuple.source_port;
  connection.peer_address = connection.remote_address = tuple.destination_address;
  connection.peer_port = connection.remote_port = tuple.destination_port;
}

// A hash of a hairpin's two inside endpoints, whichever of them opened it.
std::uint64_t get_hairpin_key(const Connection& hairpin) {
  return mix_bits(std::uint64_t{hairpin.inside_address} << 16 | hairpin.inside_port) +
         mix_bits(std::uint64_t{hairpin.peer_address} << 16 | hairpin.peer_port);
}

void attach_connection(PacketRecord& record, Connection& connection) {
  record.connection = &connection;
  record.connection_id = connection.id;
  record.step = static_cast<std::uint8_t>(connection.step);
}

}  // namespace

Endpoints::Endpoints(Scenario& scenario, std::size_t thread_index, PacketChecker& checker, Random& random)
    : scenario_(scenario),
      checker_(checker),
      random_(random),
      subscribers_(scenario, thread_index, checker),
      slots_(scenario.slot_counts[thread_index], random),
      ending_sampler_(
          RangeSampler::create_from_weights({scenario.workload.tcp_close.fin, scenario.workload.tcp_close.rst,
                                             scenario.workload.tcp_close.silent})),
      timeouts_ms_(get_guaranteed_timeouts(scenario.workload.nat.timeouts)),
      opening_timeout_ms_(
          std::min(get_guaranteed_ms(scenario.workload.nat.timeouts.tcp_transitory), timeouts_ms_[0])),
      closing_timeout_ms_(
          std::min(get_guaranteed_ms(scenario.workload.nat.timeouts.tcp_closed), opening_timeout_ms_)),
      shortest_timeout_ms_(std::max(1, std::min({timeouts_ms_[0], timeouts_ms_[1], timeouts_ms_[3],
                                                 timeouts_ms_[scenario.is_trace() ? 2 : 0]}))),
      transients_(estimate_transient_count(scenario.workload) / scenario.options.thread_count) {}

Connection Endpoints::create_blank_connection(ConnectionKind kind) {
  constexpr std::array kFirstSteps = {Step::kSyn, Step::kFirstDatagram, Step::kQuery, Step::kFirstDatagram,
                                      Step::kPunch};
  Connection connection{};
  if (++last_connection_id_ == 0) ++last_connection_id_;
  connection.id = last_connection_id_;
  connection.kind = kind;
  connection.step = kFirstSteps[static_cast<std::size_t>(kind)];
  connection.target_slot = kNoSlot;
  connection.ending = Ending::kSilent;
  if (kind == ConnectionKind::kTcp) {
    const std::uint64_t bits = random_.draw_bits();
    connection.next_sequences = {static_cast<std::uint32_t>(bits), static_cast<std::uint32_t>(bits >> 32)};
    connection.delivered_sequences = connection.next_sequences;
    connection.ending = static_cast<Ending>(ending_sampler_.draw(random_));
    connection.is_closed_by_peer = (bits & 3) == 0;
  }
  return connection;
}

Connection Endpoints::create_connection(std::uint32_t subscriber_index, ConnectionKind kind,
                                        std::uint32_t server_index, std::uint16_t server_port) {
  if (server_port == 0) server_port = kUsualServerPort;
  if (kind == ConnectionKind::kDns) server_port = 53;
  if (kind == ConnectionKind::kEcho) server_port = 0;
  Connection connection = create_blank_connection(kind);
  set_tuple(connection,
            plan_fresh_tuple({subscribers_.get_address(subscriber_index),
                              scenario_.options.addresses.first_server.value + server_index, 0, server_port},
                             subscribers_[subscriber_index].opened_count++));
  return connection;
}

Connection Endpoints::create_reusing_connection(const Connection& live, std::uint32_t server_index,
                                                MonotonicNs time_ns) {
  Connection connection = create_blank_connection(live.kind);
  Subscriber& subscriber = subscribers_[subscribers_.get_index(live.inside_address)];
  set_tuple(connection, plan_reusing_tuple(
                            {live.inside_address,
                             scenario_.options.addresses.first_server.value + server_index, live.inside_port},
                            subscriber.opened_count++));
  // RFC 4787 REQ-1: the mapping is the same, for as long as `live` keeps it even if it closes at once.
  connection.external_address = live.external_address;
  connection.external_port = live.external_port;
  connection.expiry_ms[0] = get_earlier(live.expiry_ms[0], to_wrapping_ms(time_ns) + closing_timeout_ms_);
  return connection;
}

std::optional<Connection> Endpoints::create_hairpin(const Connection& live, const Connection& other_live) {
  Connection connection = create_blank_connection(ConnectionKind::kHairpin);
  connection.inside_address = live.inside_address;
  connection.inside_port = live.inside_port;
  connection.external_address = live.external_address;
  connection.external_port = live.external_port;
  connection.remote_address = other_live.external_address;
  connection.remote_port = other_live.external_port;
  connection.peer_address = other_live.inside_address;
  connection.peer_port = other_live.inside_port;
  connection.expiry_ms = {live.expiry_ms[0], other_live.expiry_ms[0]};
  if (hairpin_keys_.contains(get_hairpin_key(connection))) return std::nullopt;
  return connection;
}

void Endpoints::open(const Connection& connection, MonotonicNs time_ns) {
  ++subscribers_[subscribers_.get_index(connection.inside_address)].live_count;
  opened_count_.add();
  if (connection.kind == ConnectionKind::kHairpin) hairpin_keys_.insert(get_hairpin_key(connection));
  send_step(transients_.add_connection(connection), time_ns);
}

void Endpoints::send_denied(const Connection& connection, MonotonicNs time_ns) {
  PacketRecord& record = stage_packet(connection, kOutbound, kSynFrameBytes, time_ns);
  record.spec.tcp_flags = kTcpSyn;
  record.spec.acknowledgment = 0;
  record.packet_class = PacketClass::kForbidden;
  control_packet_count_ += !connection.is_burst;
}

PacketRecord& Endpoints::stage_packet(const Connection& connection, std::uint8_t direction,
                                      std::uint16_t frame_bytes, MonotonicNs time_ns) {
  // Indexed by ConnectionKind and direction.
  static constexpr std::array<std::array<PacketForm, 2>, 5> kForms = {
      {{PacketForm::kTcp, PacketForm::kTcp},
       {PacketForm::kUdp, PacketForm::kUdp},
       {PacketForm::kUdp, PacketForm::kUdp},
       {PacketForm::kEchoRequest, PacketForm::kEchoReply},
       {PacketForm::kUdp, PacketForm::kUdp}}};
  const bool is_hairpin = connection.kind == ConnectionKind::kHairpin;
  PacketRecord& record = checker_.stage(time_ns);
  record.spec = {connection.get_sent_tuple(direction),
                 connection.next_sequences[direction],
                 connection.delivered_sequences[direction ^ 1],
                 frame_bytes,
                 kForms[static_cast<std::size_t>(connection.kind)][direction],
                 kTcpAck};
  record.expected = connection.get_emitted_tuple(direction);
  record.direction = direction;
  record.is_from_outside = !is_hairpin & (direction == kInbound);
  record.is_to_outside = !is_hairpin & (direction == kOutbound);
  return record;
}

// A TCP sender that is too far ahead of what was delivered goes back and retransmits.
void Endpoints::send_data(Connection& slot, std::uint8_t direction, std::uint16_t frame_bytes,
                          MonotonicNs time_ns) {
  std::uint32_t& sequence = slot.next_sequences[direction];
  if (sequence - slot.delivered_sequences[direction] > kMaxUndeliveredBytes) {
    sequence = slot.delivered_sequences[direction];
  }
  attach_connection(stage_packet(slot, direction, frame_bytes, time_ns), slot);
  sequence += frame_bytes - kTcpHeadersBytes;
  slot.unconfirmed_directions |= 1 << direction;
}

void Endpoints::send_step(Connection& connection, MonotonicNs time_ns) {
  // The first packet of hole punching is usually filtered, so nothing shows when the NAT has processed it.
  constexpr MonotonicNs kMinPunchIntervalNs = 20 * kMillisecondNs;
  const StepRule& rule = get_rule(connection.step);
  const std::uint8_t direction =
      rule.direction ^ (is_closing(connection.step) && connection.is_closed_by_peer);
  const bool is_syn = (rule.tcp_flags & kTcpSyn) != 0;
  const std::uint16_t frame_bytes = is_syn                ? kSynFrameBytes
                                    : rule.tcp_flags != 0 ? kTcpHeadersBytes
                                                          : kMinWireBytes;
  PacketRecord& record = stage_packet(connection, direction, frame_bytes, time_ns);
  record.spec.tcp_flags = rule.tcp_flags;
  record.is_opening = !is_closing(connection.step);
  record.spec.sequence -= is_syn;
  if ((rule.tcp_flags & kTcpAck) == 0) record.spec.acknowledgment = 0;
  if ((rule.tcp_flags & kTcpFin) != 0)
    connection.delivered_sequences[direction] = ++connection.next_sequences[direction];
  control_packet_count_ += !connection.is_burst;
  if (connection.step == Step::kPunch) {
    record.packet_class = PacketClass::kOptional;
    connection.step = Step::kPunchReply;
    retry_timers_.push({time_ns + std::max(round_trip_ns_, kMinPunchIntervalNs), &connection});
    return;
  }
  // A retry is a first packet again once the entry may have timed out.
  const bool has_entry = connection.has_emitted && (connection.is_bound || is_closing(connection.step) ||
                                                    get_remaining_ms(connection, time_ns) > 0);
  if (!has_entry) record.packet_class = PacketClass::kFirst;
  if (connection.step == Step::kPunchReply) record.packet_class = PacketClass::kPunchReply;
  attach_connection(record, connection);
}

void Endpoints::close(Connection& slot, MonotonicNs time_ns) {
  if (slot.ending != Ending::kSilent) {
    slot.expiry_ms[0] = get_earlier(slot.expiry_ms[0], to_wrapping_ms(time_ns) + closing_timeout_ms_);
    Connection& closing = transients_.add_connection(slot);
    closing.step = slot.ending == Ending::kFin ? Step::kFin : Step::kRst;
    closing.next_sequences = closing.delivered_sequences;
    send_step(closing, time_ns);
  }
  end_life(slot);
  slot = {};
  --live_count_;
}

void Endpoints::process_events(MonotonicNs now_ns) {
  const std::span<const Delivery> deliveries = checker_.receive(now_ns);
  if (!deliveries.empty()) now_ns = get_monotonic_ns();  // No earlier than the NAT's own time for them.
  if (const Epoch epoch = scenario_.network.get_fence_epoch(); std::exchange(epoch_, epoch) != epoch)
    slots_.suspect_recent_connections();
  for (const auto& [record, source, sequence] : deliveries) {
    if (record->packet_class != PacketClass::kFirst) continue;
    Binding binding = record->connection->get_binding(kOutbound);
    binding.external = source;
    subscribers_.prefetch_binding(binding);
  }
  prefetch_due_connections(answer_timers_, now_ns);
  prefetch_due_connections(ordered_retry_timers_, now_ns);
  subscribers_.maintain(to_wrapping_ms(now_ns));
  for (const Delivery& delivery : deliveries) handle_delivery(delivery, now_ns);
  for (const PacketRecord& record : checker_.take_reset_segments()) handle_reset(record, now_ns);
  for (const PacketRecord& record : checker_.take_losses(now_ns)) handle_loss(record, now_ns);
  run_timers(now_ns);
}

void Endpoints::add_retry(Connection& connection, MonotonicNs due_ns) {
  constexpr MonotonicNs kMaxPostponementNs = 2 * kMillisecondNs;
  const MonotonicNs last_ns = ordered_retry_timers_.empty() ? 0 : ordered_retry_timers_.back().due_ns;
  if (connection.step == Step::kPunch || due_ns < last_ns - kMaxPostponementNs)
    return retry_timers_.push({due_ns, &connection});
  ordered_retry_timers_.push_back({std::max(due_ns, last_ns), &connection});
}

void Endpoints::prefetch_due_connections(const std::deque<Timer>& timers, MonotonicNs now_ns) {
  auto timer = timers.begin();
  for (std::size_t count = std::min(timers.size(), kMaxStagedCount); count > 0 && timer->due_ns <= now_ns;
       --count, ++timer)
    prefetch_for_write(timer->connection);
}

void Endpoints::run_timers(MonotonicNs now_ns) {
  const auto is_due = [&](const Timer& timer) {
    return timer.due_ns <= now_ns && checker_.get_staged_count() < kMaxStagedCount;
  };
  for (std::deque<Timer>* timers : {&answer_timers_, &ordered_retry_timers_}) {
    for (; !timers->empty() && is_due(timers->front()); timers->pop_front())
      send_step(*timers->front().connection, timers->front().due_ns);
  }
  while (!retry_timers_.empty() && is_due(retry_timers_.top())) {
    const Timer timer = retry_timers_.top();
    retry_timers_.pop();
    Connection& connection = *timer.connection;
    if (connection.step == Step::kPunch &&
        get_remaining_ms(connection, timer.due_ns) < get_timeout_ms(connection) / 8) {
      abandon_opening(connection, now_ns);  // The mappings that it joins may be gone.
    } else {
      send_step(connection, timer.due_ns);
    }
  }
}

void Endpoints::handle_delivery(const Delivery& delivery, MonotonicNs now_ns) {
  const PacketRecord& record = *delivery.record;
  // A step that was emitted after its timeout has been handled as lost.
  Connection* connection = record.was_lost && record.step != 0 ? nullptr : find_connection(record);
  if (delivery.source != record.expected.get_source() && !check_translation(delivery, connection, now_ns))
    return;
  if (connection == nullptr) return;
  if (connection->step != Step::kEstablished) return advance_step(*connection, record, now_ns);
  checker_.check_order(delivery, connection->last_emitted_sequences[record.direction]);
  connection->unconfirmed_directions &= ~((1 | 1 << kProbeShift) << record.direction);
  raise_to(connection->delivered_sequences[record.direction],
           record.spec.sequence + record.spec.length - kTcpHeadersBytes);
  // Element kInbound is only read in a hairpin, so inbound packets refresh nothing else.
  raise_to(connection->expiry_ms[record.direction],
           to_wrapping_ms(record.scheduled_ns) + get_timeout_ms(*connection));
}

// The source differs from the expected one. Returns true if it is the connection's new, legitimate
// translation.
bool Endpoints::check_translation(const Delivery& delivery, Connection* connection, MonotonicNs now_ns) {
  const PacketRecord& record = *delivery.record;
  const auto step = static_cast<Step>(record.step);
  const bool is_opening = connection != nullptr && step != Step::kEstablished && !is_closing(step);
  bool may_have_expired = true;
  if (is_opening) {
    may_have_expired = connection->external_address == 0 || get_remaining_ms(*connection, now_ns) <= 0;
  } else if (step == Step::kEstablished || is_closing(step)) {  // See is_usable().
    may_have_expired = (now_ns - record.scheduled_ns) / kMillisecondNs > shortest_timeout_ms_ / 8;
  }
  if (!may_have_expired) {
    checker_.report_violation(Violation::kChangedTranslations, [&] {
      return fmt::format("{} was emitted from {}, before from {}", to_string(record.spec),
                         to_string(delivery.source), to_string(record.expected.get_source()));
    });
  }
  if (is_opening && may_have_expired && connection->kind != ConnectionKind::kHairpin) {
    release_bindings(*connection);
    connection->external_address = delivery.source.address.value;
    connection->external_port = delivery.source.port;
    return true;
  }
  if (connection == nullptr || step == Step::kEstablished) return false;
  if (is_opening && connection->has_emitted && !may_have_expired)
    report_broken(*connection, "changed while opening");
  if (is_opening) end_life(*connection);
  transients_.remove_connection(*connection);
  return false;
}

void Endpoints::record_first_emission(Connection& connection, MonotonicNs now_ns) {
  if (is_warming_up_ && !connection.has_emitted) connection.attempt_count = connection.lost_reply_count = 0;
  const bool is_repeated = connection.has_emitted;  // Its reply was lost.
  connection.has_emitted = connection.is_bound = true;
  for (std::uint8_t direction = 0; direction < connection.get_entry_count(); ++direction) {
    subscribers_.acquire_binding(connection.get_binding(direction), to_wrapping_ms(now_ns));
  }
  if (port_sample_limit_ == 0 || is_repeated) return;
  // Reservoir sampling.
  std::vector<PortSample>& samples = checker_.get_totals().port_samples;
  const std::size_t index = samples.size() < port_sample_limit_
                                ? samples.size()
                                : random_.draw_bits() % (port_sample_candidate_count_ + 1);
  ++port_sample_candidate_count_;
  if (index >= port_sample_limit_) return;
  samples.resize(std::max(samples.size(), index + 1));
  samples[index] = {connection.get_binding(kOutbound).external, get_wall_time_ms(),
                    Ipv6Plan(scenario_.workload.ipv6_share).format_subscriber({connection.inside_address})};
}

void Endpoints::advance_step(Connection& connection, const PacketRecord& record, MonotonicNs now_ns) {
  const Step step = connection.step;
  if (!is_closing(step)) {
    if (!connection.is_bound) record_first_emission(connection, now_ns);
    const bool is_half_open = (record.spec.tcp_flags & kTcpSyn) != 0;
    connection.expiry_ms[record.direction] =
        to_wrapping_ms(record.scheduled_ns) +
        (is_half_open ? opening_timeout_ms_ : get_timeout_ms(connection));
  }
  switch (get_rule(step).outcome) {
    case Outcome::kNextStep:
      connection.step = static_cast<Step>(static_cast<std::uint8_t>(step) + 1);
      answer_timers_.push_back({now_ns + round_trip_ns_, &connection});
      return;
    case Outcome::kEstablished:
      establish(connection, now_ns);
      break;
    case Outcome::kEnded:
      if (!is_closing(step)) end_life(connection);
      break;
  }
  transients_.remove_connection(connection);
}

void Endpoints::establish(Connection& connection, MonotonicNs now_ns) {
  ++live_count_;
  connection.step = Step::kEstablished;
  if (connection.ends_when_open || slots_.size() == 0) return close(connection, now_ns);
  if (connection.kind != ConnectionKind::kHairpin)
    connection.expiry_ms[kInbound] = connection.expiry_ms[kOutbound];
  Connection& slot =
      connection.target_slot == kNoSlot ? slots_.choose_slot() : slots_[connection.target_slot];
  if (!slot.is_vacant()) {
    slot.is_burst = connection.is_burst;
    close(slot, now_ns);
  }
  slot = connection;
  slot.is_burst = false;
  slot.last_emitted_sequences = {};
  slots_.add_recent(slot);
}

// A host ends its connection at the RST, so no later probe can make up for it.
void Endpoints::handle_reset(const PacketRecord& record, MonotonicNs now_ns) {
  constexpr const char* kReason = "the NAT answered a segment with a RST";
  Connection* connection = find_connection(record);
  if (connection == nullptr || get_remaining_ms(*connection, now_ns) <= 0) return;
  if (connection->step == Step::kEstablished) return end_broken(*connection, kReason);
  report_broken(*connection, kReason);
  // Its loss has been handled, and a timer refers to it.
  if (record.was_lost) return;
  if (!is_closing(connection->step)) end_life(*connection);
  transients_.remove_connection(*connection);
}

void Endpoints::handle_loss(const PacketRecord& record, MonotonicNs now_ns) {
  Connection* connection = find_connection(record);
  if (static_cast<Step>(record.step) == Step::kEstablished && record.period_number != 0)
    last_data_loss_ns_ = now_ns;
  if (connection == nullptr || connection->step == Step::kEstablished) return;
  if (is_closing(connection->step)) return transients_.remove_connection(*connection);
  const std::optional<Step> retry = get_rule(connection->step).retry;
  connection->lost_reply_count += connection->step != Step::kSyn && connection->step != Step::kQuery;
  if (!retry) return abandon_opening(*connection, now_ns);
  const bool may_be_shed = is_warming_up_ && !connection->has_emitted && !checker_.has_seen_unreachable();
  if (++connection->attempt_count >= (may_be_shed ? kMaxWarmUpAttemptCount : kMaxAttemptCount)) {
    const bool was_served = now_ns - checker_.get_last_disruption_ns() > kAttemptWindowNs;
    if (!connection->has_emitted || connection->lost_reply_count != kMaxAttemptCount || !was_served ||
        get_remaining_ms(*connection, now_ns) <= 0)
      return abandon_opening(*connection, now_ns);
    if (now_ns - last_data_loss_ns_ > kAttemptWindowNs) {
      report_broken(*connection, "its first packet passes, but never the answer");
      return abandon_opening(*connection, now_ns);
    }
    // Data packets are lost too, so this may be chance. The attempts continue, at most until
    // kAttemptWindowNs after the period's last loss.
    connection->lost_reply_count = --connection->attempt_count;
  }
  // The entry may time out before the retry. If the retry passes, a close may end it sooner than it would
  // now.
  if (connection->kind == ConnectionKind::kTcp) {
    connection->expiry_ms[0] =
        get_earlier(connection->expiry_ms[0], to_wrapping_ms(now_ns) + closing_timeout_ms_);
  }
  release_bindings(*connection);
  connection->step = *retry;
  add_retry(*connection, std::max(now_ns, record.scheduled_ns + kRetryIntervalNs));
}

void Endpoints::abandon_opening(Connection& connection, MonotonicNs now_ns) {
  if (!connection.has_emitted) {
    RunResult& totals = checker_.get_totals();
    ++totals.refused_connections;
    if (!checker_.has_seen_unreachable(std::max<MonotonicNs>(0, now_ns - kAttemptWindowNs)))
      ++(is_warming_up_ ? totals.silent_warm_up_refusals : totals.silent_period_refusals);
  }
  end_life(connection);
  transients_.remove_connection(connection);
}

// One sweep over the slots takes a twelfth of the shortest timeout. It sends on a connection that has been
// idle outbound for a quarter of its timeout, or whose last packet in some direction was not emitted.
bool Endpoints::send_keepalives(MonotonicNs now_ns) {
  const MonotonicNs sweep_ns = shortest_timeout_ms_ * kMillisecondNs / 12;
  if (keepalive_slot_ == slots_.size() && now_ns - keepalive_sweep_start_ns_ >= sweep_ns) {
    keepalive_slot_ = 0;
    keepalive_sweep_start_ns_ = now_ns;
  }
  const double progress = static_cast<double>((now_ns - keepalive_sweep_start_ns_).get_value()) /
                          static_cast<double>(sweep_ns.get_value());
  const auto due_end = static_cast<std::uint32_t>(std::min(progress, 1.0) * slots_.size());
  const auto end = std::min<std::uint32_t>(due_end, keepalive_slot_ + 4 * PacketChecker::kBatchSize);
  for (; keepalive_slot_ < end && checker_.get_staged_count() < 2 * PacketChecker::kBatchSize;
       ++keepalive_slot_) {
    Connection& slot = slots_[keepalive_slot_];
    prefetch_for_read(&slot + 16);
    if (!is_usable(slot, now_ns)) continue;
    std::uint8_t directions = slot.unconfirmed_directions;
    if (get_remaining_ms(slot, now_ns) < get_timeout_ms(slot) / 4 * 3)
      directions |= (1 << slot.get_entry_count()) - 1;
    for (const std::uint8_t direction : {kOutbound, kInbound}) {
      if ((directions >> direction & 1) == 0) continue;
      send_data(slot, direction, kMinWireBytes, now_ns);
      ++control_packet_count_;
    }
  }
  return keepalive_slot_ >= due_end || keepalive_slot_ < end;
}

// No keepalive has passed for most of a timeout. That is the connection's fault only if the NAT was serving.
void Endpoints::end_timed_out(Connection& slot, MonotonicNs time_ns) {
  const bool was_served =
      (time_ns - checker_.get_last_disruption_ns()) / kMillisecondNs > get_timeout_ms(slot);
  // A loss is known only after kLossTimeoutNs, so a short timeout leaves too little evidence.
  if (was_served && slot.unconfirmed_directions != 0 &&
      get_timeout_ms(slot) * kMillisecondNs > 3 * kLossTimeoutNs) {
    report_broken(slot, "no keepalive passed for a whole timeout");
  }
  vacate(slot);
}

void Endpoints::end_broken(Connection& slot, const char* reason) {
  report_broken(slot, reason);
  vacate(slot);
}

void Endpoints::vacate(Connection& slot) {
  slot.ending = Ending::kSilent;
  close(slot, 0);
  slots_.add_vacancy(slot);
}

void Endpoints::report_broken(const Connection& connection, const char* reason) {
  checker_.report_violation(Violation::kBrokenConnections, [&] {
    constexpr std::array kKindNames = {"TCP", "UDP", "DNS", "echo", "hairpin"};
    const Binding binding = connection.get_binding(kOutbound);
    return fmt::format("{} {} as {} to {}: {}", kKindNames.at(static_cast<std::size_t>(connection.kind)),
                       to_string(binding.inside), to_string(binding.external),
                       to_string(Endpoint{{connection.remote_address}, connection.remote_port}), reason);
  });
}

void Endpoints::release_bindings(Connection& connection) {
  if (!connection.is_bound) return;
  connection.is_bound = false;
  for (std::uint8_t direction = 0; direction < connection.get_entry_count(); ++direction) {
    subscribers_.release_binding(connection.get_binding(direction), connection.expiry_ms[direction]);
  }
}

void Endpoints::end_life(Connection& connection) {
  release_bindings(connection);
  if (connection.kind == ConnectionKind::kHairpin) hairpin_keys_.erase(get_hairpin_key(connection));
  subscribers_.end_connection(connection.inside_address);
}

}  // namespace ftnat::bench
