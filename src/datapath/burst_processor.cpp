#include "datapath/burst_processor.h"

#include "datapath/emitted_frame.h"
#include "nat/translate/ipv6_route.h"
#include "nat/translate/pcp_server.h"
#include "packet/rewrite.h"
#include "packet/tcp_segment.h"

namespace ftnat::datapath {
namespace {

// Its drop causes no ICMP error and concerns no other fragment, so it needs no buffer.
bool is_refused_copy(const HeldFrame& held) {
  return held.is_copy() && held.route.drop_reason == packet::DropReason::kOverload &&
         held.packet.kind == packet::PacketKind::kFlow;
}

}  // namespace

using VerdictKind = nat::LocalVerdict::Kind;

BurstProcessor::BurstProcessor(const nat::NatState& state, const EmitPermission& permission,
                               nat::FragmentCache& fragments, ResetTimeTable& emitted_resets,
                               HoldQueue& held_frames, RequestClient& client, OpeningQueue& openings,
                               OutputQueue& output, MessageQueue& outbox, std::uint64_t seed,
                               nat::Translator::Partition partition)
    : state_(state),
      permission_(permission),
      held_frames_(held_frames),
      client_(client),
      openings_(openings),
      output_(output),
      translator_(state, fragments, output, seed, partition),
      exchange_(fragments, outbox),
      emitted_resets_(emitted_resets),
      verifier_(state, emitted_resets, client) {}

bool BurstProcessor::begin_burst(MonotonicNs now_ns, MonotonicNs lease_end_ns) {
  const nat::Policy& policy = state_.get_policy();
  const MonotonicNs barrier_ns = permission_.get_barrier_ns();
  if (std::exchange(barrier_ns_, barrier_ns) != barrier_ns || policy.get_batch() > readable_batch_)
    readable_batch_ = permission_.get_readable_batch();
  writable_epoch_ = permission_.get_writable_epoch();
  policy_ = &policy;
  now_ns_ = now_ns;
  lease_end_ns_ = lease_end_ns;
  verdict_end_ns_ = std::min(output_.has_frames() ? verdict_end_ns_ : lease_end_ns, copy_verdict_end_ns_);
  now_ms_ = permission_.estimate_group_time(now_ns);
  client_.set_arrival_time(now_ms_);
  timeouts_ = &policy.get_class_timeouts();
  egress_mtus_ = policy.get_egress_mtus();
  replaced_limits_ = {};
  if (policy.get_batch() <= readable_batch_) return true;
  const auto replaced_limits = policy.find_limits_replaced_after(readable_batch_);
  if (!replaced_limits || policy.get_batch() > permission_.get_enforced_batch()) return false;
  replaced_limits_ = *replaced_limits;
  // The fast path takes only the packets that pass under all of them.
  const auto select_min = [](auto first, auto second) { return std::min(first, second); };
  const auto select_max = [](auto first, auto second) { return std::max(first, second); };
  for (const nat::ReplacedLimits& limits : replaced_limits_)
    std::ranges::transform(egress_mtus_, limits.egress_mtus, egress_mtus_.begin(), select_min);
  for (std::size_t index = 0; index <= policy.get_data().class_names.size(); ++index) {
    auto& margins_ms = (merged_timeouts_[index] = (*timeouts_)[index]).hint_margins_ms;
    for (const nat::ReplacedLimits& limits : replaced_limits_)
      std::ranges::transform(margins_ms, limits.get_timeouts(index).hint_margins_ms, margins_ms.begin(),
                             select_max);
  }
  timeouts_ = &merged_timeouts_;
  return true;
}

nat::LocalVerdict BurstProcessor::judge_packet(const packet::Packet& packet, const nat::RouteRequest& request,
                                               Ipv6Address host, BatchIndex readable_batch,
                                               std::uint32_t predicted_slot) const {
  const nat::LocalVerdict verdict =
      request.has_flag(nat::RouteRequest::kHasHost)
          ? nat::judge_ipv6_locally(state_, request, host, now_ms_, readable_batch, predicted_slot)
          : nat::judge_locally(state_, request, now_ms_, readable_batch, predicted_slot);
  if (replaced_limits_.empty() || verdict.kind != VerdictKind::kDecided ||
      verdict.drop_reason != packet::DropReason::kNone)
    return verdict;
  const nat::Connection connection = state_.find_connection(request.input.key, predicted_slot).version.row;
  const std::size_t side_index = to_index(request.input.key.side);
  const std::uint16_t mtu = policy_->get_egress_mtus()[side_index];
  const std::size_t length =
      packet.ip_length + (connection.has_flag(nat::Connection::kExtended) ? kFrameHeadroomBytes : 0);
  for (const nat::ReplacedLimits& limits : replaced_limits_) {
    const std::uint16_t replaced_mtu = limits.egress_mtus[side_index];
    if ((replaced_mtu != mtu && length > std::min(replaced_mtu, mtu)) ||
        !connection.is_steady(request.input, now_ms_, limits.get_timeouts(connection.class_index)))
      return {.subscriber = verdict.subscriber};
  }
  return verdict;
}

[[gnu::always_inline]] inline void BurstProcessor::emit_plain_packet(Frame frame,
                                                                     const packet::Packet& packet,
                                                                     const nat::Route::Leg& leg) {
  const Side side = std::exchange(frame.side, get_opposite(frame.side));
  // A SYN is never steady, so each one passes here or through the Translator.
  if (packet::is_syn(packet)) packet::clamp_mss(frame, packet, get_max_tcp_mss(policy_->get_settings()));
  packet::rewrite_local_endpoint(frame, packet, leg.translated);
  output_.emit(frame);
  output_.count_traffic(leg.subscriber, side, packet.ip_length);
}

void BurstProcessor::begin_segments() {
  verifier_.begin_burst(kMaxBurstSize, now_ns_, permission_.estimate_group_time_ns(now_ns_),
                        permission_.get_writable_epoch());
}

std::size_t BurstProcessor::judge_frames(std::span<const Frame> frames, std::size_t max_opening_count,
                                         bool defers_openings) {
  remaining_opening_count_ = max_opening_count;
  defers_openings_ = defers_openings;
  begin_segments();
  output_.record_arrival(now_ns_);
  const GroupContext context{state_, *policy_, *timeouts_, egress_mtus_, now_ms_, readable_batch_};
  // Under an unreleased policy, the general path compares an IPv6 host's packets with the replaced limits.
  if (policy_->get_settings().nat64.is_enabled() && policy_->get_batch() <= readable_batch_) {
    judge_mixed_frames(context, frames);
    return max_opening_count - remaining_opening_count_;
  }
  constexpr std::size_t kGroupSize = PacketGroup::kMaxSize;
  const std::size_t group_count = (frames.size() + kGroupSize - 1) / kGroupSize;
  const auto prefetch_headers = [&](std::size_t index) {
    PacketGroup& group = groups_[index % groups_.size()];
    group.frames =
        frames.subspan(index * kGroupSize, std::min(kGroupSize, frames.size() - index * kGroupSize));
#pragma GCC unroll 4
    for (const Frame& frame : group.frames) prefetch_for_write(frame.data);
  };
  // A software pipeline, in which work on other groups follows each stage's prefetches. The index of a stage
  // that has no group yet wraps.
  const auto run_stage = [&](GroupStages::Stage stage, std::size_t index) {
    if (index < group_count) stage(context, groups_[index % groups_.size()]);
  };
  if (group_count > 0) prefetch_headers(0);
  for (std::size_t index = 0; index < group_count + 2; ++index) {
    if (index + 1 < group_count) prefetch_headers(index + 1);
    run_stage(stages_.find_spilled_slots, index - 2);
    run_stage(stages_.parse_frames, index);
    run_stage(stages_.find_steady_packets, index - 2);
    if (index >= 2) prefetch_hold_buckets(groups_[(index - 2) % groups_.size()]);
    run_stage(stages_.find_slots, index - 1);
    if (index >= 2) finish_group(groups_[(index - 2) % groups_.size()]);
  }
  return max_opening_count - remaining_opening_count_;
}

void BurstProcessor::prefetch_hold_buckets(const PacketGroup& group) const {
  for (std::uint64_t mask = ~(group.steady_mask | group.host_mask) & group.common_mask; mask != 0;
       mask &= mask - 1)
    held_frames_.prefetch_bucket(group.hashes[std::countr_zero(mask)]);
}

std::size_t BurstProcessor::emit_steady_packets(const PacketGroup& group, std::size_t position) {
  const std::size_t first = position;
  const std::size_t end = first + std::countr_one(group.steady_mask >> first);
  for (; position < end && !held_frames_.has_flow(group.hashes[position]); ++position)
    group.translations[position].apply_to(const_cast<std::uint8_t*>(group.ip_headers[position]));
  if (position == first) return position;
  verifier_.add_packets(std::span(group.segments).subspan(first, position - first));
  output_.emit_frames(group.frames.subspan(first, position - first), &group.translations[first]);
  return position;
}

void BurstProcessor::finish_group(const PacketGroup& group) {
  Item item{};
  for (std::size_t position = 0; position < group.frames.size(); ++position) {
    if ((group.steady_mask >> position & 1) != 0) position = emit_steady_packets(group, position);
    if (position == group.frames.size()) break;
    judge_frame(group.frames[position], group, position, item);
  }
}

template <bool kIsIpv6>
[[gnu::noinline, gnu::flatten]] bool BurstProcessor::request_item(const Frame& frame, const Item& item,
                                                                  Ipv4Address host_id) {
  const packet::Packet& packet = item.packet;
  std::conditional_t<kIsIpv6, packet::FlowInput, const packet::FlowInput&> input = packet.flow;
  if constexpr (kIsIpv6) input.key.local_address = host_id;
  if (item.parse_error != packet::DropReason::kNone || !is_plain_packet(packet, frame.side) ||
      held_frames_.has_flow(item.hash) || policy_->is_external(input.key.remote_address))
    return false;
  // Also if it has a connection, which was opened before PCP was enabled and must not be refreshed.
  if (!kIsIpv6 && nat::is_pcp_request(*policy_, input.key)) return false;
  if (item.slot == nat::kNoSlot) {
    if (!nat::is_outbound_opening(input) ||
        !(kIsIpv6 ? policy_->get_settings().nat64.is_inside(packet::get_ipv6_source(frame, packet))
                  : policy_->is_inside(input.key.local_address)))
      return false;
    if (remaining_opening_count_ == 0) return !kIsIpv6 && refuse_opening(frame, item);
  } else {
    const nat::Connection connection = state_.connections.load(item.slot).row;
    const bool is_ending = (input.tcp.flags & (packet::kTcpFin | packet::kTcpRst)) != 0;
    const bool may_be_steady = !is_ending && (input.tcp.flags & packet::kTcpSyn) == 0;
    if (!connection.has_key(input.key) || (!kIsIpv6 && nat::is_host_id(input.key.local_address)) ||
        (may_be_steady && connection.is_steady(input, now_ms_, get_timeouts(connection))) ||
        nat::is_refused_by_row(connection, input, now_ms_) ||
        (is_ending && nat::is_unreliable_ending(frame, packet)))
      return false;
  }
  HeldFrame* const held = held_frames_.add_plain_frame(item.hash);
  if (held == nullptr) return false;
  held->plain_flags = remaining_opening_count_ > 0 ? nat::RouteRequest::kMayCreate : 0;
  if constexpr (kIsIpv6) {
    held->plain_flags |= nat::RouteRequest::kHasHost;
    held->host = packet::get_ipv6_source(frame, packet);
  }
  remaining_opening_count_ -= item.slot == nat::kNoSlot ? 1 : 0;
  held->frame = frame;
  held->packet = packet;
  held->arrival_ns = now_ns_;
  held->lease_end_ns = lease_end_ns_;
  held->predicted_slot = item.slot;
  if (defers_openings_ && item.slot == nat::kNoSlot) [[unlikely]] {
    openings_.add_frame(*held);
  } else {
    client_.add_request(*held, input);
  }
  return true;
}

template bool BurstProcessor::request_item<false>(const Frame&, const Item&, Ipv4Address);
template bool BurstProcessor::request_item<true>(const Frame&, const Item&, Ipv4Address);

// Clients repeat a refused opening, so its refusal must be cheap. Only a SYN shows by itself that its
// connection is new: even a primary's rows may lack one, if it has been deposed.
[[gnu::noinline]] bool BurstProcessor::refuse_opening(const Frame& frame, const Item& item) {
  if (writable_epoch_ == 0) return false;
  HeldFrame* const held = item.packet.flow.key.protocol == packet::Protocol::kTcp
                              ? nullptr
                              : held_frames_.add_refusal(item.hash, frame);
  output_.discard(frame);
  if (held == nullptr) {
    output_.record_drop(frame, packet::DropReason::kOverload);
    return true;
  }
  held->packet = item.packet;
  held->arrival_ns = now_ns_;
  held->lease_end_ns = lease_end_ns_;
  held->predicted_slot = nat::kNoSlot;
  held->plain_flags = 0;
  held->is_plain = true;
  barrier_waits_.push_back({held, now_ns_, writable_epoch_});
  return true;
}

[[gnu::always_inline]] inline BurstProcessor::Judgment BurstProcessor::judge_arrival(
    const Frame& frame, const packet::Packet& packet, bool may_create, BatchIndex readable_batch,
    std::uint32_t predicted_slot) const {
  Judgment judgment{.request = {.flags = may_create ? nat::RouteRequest::kMayCreate : 0}};
  const packet::DropReason reason =
      translator_.prepare_request(frame, packet, judgment.request, judgment.host);
  judgment.has_read_row =
      reason == packet::DropReason::kNone && packet.kind != packet::PacketKind::kLaterFragment;
  judgment.verdict =
      judgment.has_read_row
          ? judge_packet(packet, judgment.request, judgment.host, readable_batch, predicted_slot)
          : nat::LocalVerdict{.kind = VerdictKind::kDecided, .drop_reason = reason};
  return judgment;
}

FramePrediction BurstProcessor::predict_frame(const Frame& frame, const packet::Packet& packet) const {
  const nat::LocalVerdict verdict =
      judge_arrival(frame, packet, /*may_create=*/true, permission_.get_readable_batch(), nat::kNoSlot)
          .verdict;
  if (verdict.kind != VerdictKind::kDecided)
    return {.is_held = true, .awaits_barrier = verdict.kind == VerdictKind::kRefusedUnlessStale};
  const std::uint64_t flow_hash =
      packet.kind == packet::PacketKind::kLaterFragment
          ? find_datagram_flow(state_.flow_index.compute_hash(packet::get_datagram_key(frame, packet)))
      : packet::is_ipv6(frame, packet)
          ? compute_order_hash(state_, packet.flow.key,
                               state_.bindings.compute_hash(packet::get_ipv6_source(frame, packet)))
          : state_.flow_index.compute_hash(packet.flow.key);
  return {verdict.drop_reason == packet::DropReason::kNone, held_frames_.has_flow(flow_hash)};
}

[[gnu::noinline]] void BurstProcessor::judge_item(Frame frame, const Item& item) {
  if (item.parse_error != packet::DropReason::kNone) return output_.drop(frame, item.parse_error);
  const packet::Packet& packet = item.packet;
  const bool may_create = remaining_opening_count_ > 0;
  if (item.slot == nat::kNoSlot && packet.kind == packet::PacketKind::kFlow &&
      nat::is_outbound_opening(packet.flow)) {
    // As in refuse_opening().
    if (!may_create && packet.flow.key.protocol == packet::Protocol::kTcp && writable_epoch_ != 0)
      return output_.drop(frame, packet::DropReason::kOverload);
    remaining_opening_count_ -= may_create ? 1 : 0;
  }
  const bool is_later_fragment = packet.kind == packet::PacketKind::kLaterFragment;
  if (state_.connections.get_batch(item.slot) > readable_batch_)
    readable_batch_ = permission_.get_readable_batch();
  const auto [request, host, has_read_row, verdict] =
      judge_arrival(frame, packet, may_create, readable_batch_, item.slot);
  if (verdict.needs_hint && hint_limiter_.try_acquire(item.hash, now_ms_))
    client_.add_hint(request.input, item.slot);
  const bool is_fragment = is_later_fragment || packet.kind == packet::PacketKind::kFirstFragment;
  const std::uint64_t flow_hash = is_fragment ? match_datagram_flow(frame, item) : item.hash;
  if (verdict.kind == VerdictKind::kDecided && !held_frames_.has_flow(flow_hash)) {
    if (verdict.drop_reason == packet::DropReason::kNone && !is_later_fragment)
      verifier_.add_packet(request.input, item.slot);
    nat::Route route;
    verdict.fill_route(frame.side, route);
    if (release_frame(frame, packet, route)) return;
    if (HeldFrame* const placeholder = held_frames_.add_frame(flow_hash)) wait_for_copies(*placeholder);
    return;
  }

  if (!openings_.is_empty()) openings_.request_flow(flow_hash);
  HeldFrame* const held = hold_frame(frame, packet, flow_hash, verdict);
  if (held == nullptr) return;
  held->packet = packet;
  held->arrival_ns = now_ns_;
  held->lease_end_ns = lease_end_ns_;
  held->predicted_slot = item.slot;
  held->request = request;
  held->host = host;
  held->route = {};
  verdict.fill_route(frame.side, held->route);
  // A steady segment may undo a RST before it, and a refused one may pass after the requests before it. So it
  // accompanies the requests of its own burst. A steady one also precedes those of later bursts. Otherwise it
  // is judged again at its release, and the flow returns to the fast path.
  const bool is_tcp = packet.flow.key.protocol == packet::Protocol::kTcp;
  const bool follows_request = is_tcp && has_read_row && held->request_arrival_ns == now_ns_;
  if (verdict.kind == VerdictKind::kRefusedUnlessStale && !follows_request)
    return barrier_waits_.push_back({held, now_ns_});
  if (verdict.kind == VerdictKind::kNeedsPrimary || follows_request) {
    if (is_tcp)
      HoldQueue::revoke_verdicts_before(*held, [this](HeldFrame& earlier) { client_.add_request(earlier); });
    held->request_arrival_ns = now_ns_;
    held->route = {};  // A refusal would leave the local verdict's leg, and so look like a hairpin's.
    return client_.add_request(*held);
  }
  held->is_provisional = has_read_row;
  held_frames_.mark_decided(*held);
}

HeldFrame* BurstProcessor::hold_frame(Frame frame, const packet::Packet& packet, std::uint64_t flow_hash,
                                      const nat::LocalVerdict& verdict) {
  const bool awaits_barrier = verdict.kind == VerdictKind::kRefusedUnlessStale;
  // In the port's buffers, the refusals of an overload would prolong it.
  if (awaits_barrier && verdict.drop_reason == packet::DropReason::kOverload &&
      packet.kind == packet::PacketKind::kFlow) {
    HeldFrame* const held = held_frames_.add_refusal(flow_hash, frame);
    if (held == nullptr) output_.record_drop(frame, packet::DropReason::kOverload);
    output_.discard(frame);
    return held;
  }
  // A scan must leave room for the requests.
  if (!awaits_barrier ||
      barrier_waits_.size() < held_frames_.get_capacity() / 2 + held_frames_.get_refusal_count()) {
    if (HeldFrame* const held = held_frames_.add_frame(flow_hash)) {
      held->frame = frame;
      return held;
    }
    if (HeldFrame* const held = held_frames_.add_overflow(flow_hash, frame)) {
      output_.discard(frame);
      return held;
    }
  }
  output_.drop(frame, packet::DropReason::kHoldQueueFull);
  return nullptr;
}

// A collision only sends a later fragment to the FragmentCache before the first one.
std::uint64_t BurstProcessor::match_datagram_flow(const Frame& frame, const Item& item) {
  const std::uint64_t hash = state_.flow_index.compute_hash(packet::get_datagram_key(frame, item.packet));
  if (item.packet.kind == packet::PacketKind::kFirstFragment)
    datagram_flows_[hash % datagram_flows_.size()] = {hash, item.hash};
  return find_datagram_flow(hash);
}

void BurstProcessor::judge_barrier_waits() {
  const auto is_confirmed = [this](const BarrierWait& wait) {
    return wait.writable_epoch != 0 && wait.writable_epoch == writable_epoch_;
  };
  PrefetchList list;
  std::size_t count = 0;
  for (; count < std::min(2 * kMaxBurstSize, barrier_waits_.size()) &&
         barrier_waits_[count].arrival_ns <= barrier_ns_;
       ++count) {
    const HeldFrame& held = *barrier_waits_[count].held;
    held.prefetch_lines();
    if (!is_confirmed(barrier_waits_[count]))
      list.add_read(state_.flow_index.locate(state_.flow_index.compute_hash(held.packet.flow.key)));
  }
  list.issue();
  for (; count > 0; --count) {
    HeldFrame& held = *barrier_waits_.front().held;
    if (is_confirmed(barrier_waits_.front())) {
      barrier_waits_.pop_front();
      output_.record_drop(held.frame, packet::DropReason::kOverload);
      held_frames_.remove_frame(held);
      continue;
    }
    held.expand();
    resolve_host(held);
    const nat::LocalVerdict verdict = judge_packet(held.packet, held.request, held.host, readable_batch_);
    barrier_waits_.pop_front();
    verdict.fill_route(held.frame.side, held.route);
    if (verdict.kind == VerdictKind::kNeedsPrimary) {
      client_.add_request(held);
    } else {
      held.is_provisional = !held.is_first_of_flow() && !is_refused_copy(held);
      held_frames_.mark_decided(held);
    }
  }
}

bool BurstProcessor::confirm_verdict(HeldFrame& held) {
  resolve_host(held);
  const nat::LocalVerdict verdict =
      judge_packet(held.packet, held.request, held.host, permission_.get_readable_batch());
  // A replica has its answers before it has replayed their batches.
  const bool follows_reset =
      held.packet.flow.key.protocol == packet::Protocol::kTcp &&
      emitted_resets_.has_reset_after(state_.find_connection(held.request.input.key).slot, held.arrival_ns);
  if (verdict.kind == VerdictKind::kNeedsPrimary || follows_reset ||
      (verdict.kind == VerdictKind::kRefusedUnlessStale && held.arrival_ns > barrier_ns_)) {
    held_frames_.revoke_releasable([this](HeldFrame& revoked) { client_.add_request(revoked); });
    return false;
  }
  held.route = {};
  verdict.fill_route(held.frame.side, held.route);
  return true;
}

void BurstProcessor::drop_held_frame(const HeldFrame& held, packet::DropReason reason) {
  output_.record_drop(held.frame, reason);
  if (!held.is_copy()) output_.discard(held.frame);
}

bool BurstProcessor::acquire_buffers(HeldFrame& held) {
  if (held.is_copy() && !restore_copy(held)) return false;
  // Copies of fragments take every free buffer, and a PCP response is not repeated.
  return !held.route.pcp || record_allocation(output_.reserve_buffer());
}

bool BurstProcessor::record_allocation(bool has_buffer) {
  constexpr MonotonicNs kBufferTimeoutNs = 100 * kMillisecondNs;  // The port returns transmitted ones sooner.
  if (has_buffer) {
    restoration_deadline_ns_ = 0;
  } else if (restoration_deadline_ns_ == 0) {
    restoration_deadline_ns_ = now_ns_ + kBufferTimeoutNs;
  }
  return has_buffer;
}

bool BurstProcessor::restore_copy(HeldFrame& held) {
  const std::optional<Frame> buffer = output_.allocate_copy(held.frame.handle);
  record_allocation(buffer.has_value());
  if (!buffer) return false;
  if (buffer->length < held.frame.length) {
    output_.discard(*buffer);
    return false;
  }
  held_frames_.restore_copy(held, *buffer);
  return true;
}

// The last quarter is for the cached fragments of a released first one, and for frames that are not held.
std::size_t BurstProcessor::count_free_copies() const {
  constexpr std::size_t kMaxCount = nat::Translator::kMaxCopyCount / 4 * 3;
  return kMaxCount -
         std::min(kMaxCount, translator_.get_added_copy_count() - translator_.get_finished_copy_count());
}

bool BurstProcessor::may_add_copies(const HeldFrame& held) const {
  return held.route.drop_reason == packet::DropReason::kNone &&
         (held.packet.kind == packet::PacketKind::kFirstFragment ||
          (held.route.leads_to_host() && held.packet.ip_length > packet::kMaxFragmentableIpv4Bytes) ||
          held.packet.ip_length > std::ranges::min(egress_mtus_));
}

void BurstProcessor::begin_release(const HeldFrame& held) {
  verdict_end_ns_ = std::min(verdict_end_ns_, held.lease_end_ns);
  if (output_.get_arrival_ns() != held.arrival_ns || !output_.has_translated_frames())
    output_.record_arrival(held.arrival_ns);
}

[[gnu::noinline]] void BurstProcessor::record_emitted_reset(const packet::FlowInput& input,
                                                            std::uint32_t predicted_slot) {
  emitted_resets_.record_reset(state_.find_connection(input.key, predicted_slot).slot, input, now_ns_);
}

void BurstProcessor::prefetch_releasable(std::size_t max_count) const {
  held_frames_.prefetch_releasable(max_count, [this](const HeldFrame& held) {
    if ((held.packet.flow.tcp.flags & packet::kTcpRst) == 0) [[likely]]
      return;
    prefetch_for_read(state_.connections.locate(held.predicted_slot));
    emitted_resets_.prefetch_entry(held.predicted_slot);
  });
}

[[gnu::flatten]] std::size_t BurstProcessor::release_plain_frames(std::size_t max_count,
                                                                  MonotonicNs min_arrival_ns) {
  std::size_t count = 0;
  for (const HeldFrame* held = nullptr;
       count < max_count && (held = held_frames_.get_releasable()) != nullptr; ++count) {
    if (!held->is_plain || (held->plain_flags & nat::RouteRequest::kHasHost) != 0 ||
        held->arrival_ns < min_arrival_ns || !is_plain_packet(held->packet, held->frame.side))
      break;
    begin_release(*held);
    if ((held->packet.flow.tcp.flags & packet::kTcpRst) != 0)
      record_emitted_reset(held->packet.flow, held->predicted_slot);
    emit_plain_packet(held->frame, held->packet, held->leg);
    held_frames_.pop_releasable();
  }
  return count;
}

bool BurstProcessor::release_frames(MonotonicNs min_arrival_ns) {
  constexpr std::size_t kReleaseGroupSize = 64;  // Prefetched together.
  judge_barrier_waits();
  if (held_frames_.get_releasable() == nullptr) restoration_deadline_ns_ = 0;
  // Restored frames can add to the Translator's copies, so they must not take every buffer from a long queue.
  if (translator_.get_added_copy_count() - translator_.get_finished_copy_count() >
      nat::Translator::kMaxCopyCount / 2)
    translator_.emit_copies(GroupTimeMs{convert_to_whole_ms(now_ns_)});
  for (std::size_t count = std::min(deferred_frames_.size(), count_free_copies()); count > 0; --count) {
    held_frames_.return_releasable(*deferred_frames_.front());
    deferred_frames_.pop_front();
  }
  std::size_t count = 0;
  // More than a burst can add, so that a backlog shrinks.
  while (count < 2 * kMaxBurstSize && held_frames_.get_releasable() != nullptr) {
    if (count % kReleaseGroupSize == 0) prefetch_releasable(kReleaseGroupSize);
    const std::size_t plain_count =
        release_plain_frames(kReleaseGroupSize - count % kReleaseGroupSize, min_arrival_ns);
    count += std::max<std::size_t>(plain_count, 1);
    if (plain_count > 0) continue;
    HeldFrame& held = *held_frames_.get_releasable();
    held.expand();
    if (is_refused_copy(held)) {
      drop_held_frame(held, held.route.drop_reason);
    } else if (held.arrival_ns < min_arrival_ns) {
      drop_held_frame(held, packet::DropReason::kHoldTimeout);
    } else if (translator_.has_copies() && count_free_copies() == 0 && may_add_copies(held)) {
      deferred_frames_.push_back(&held_frames_.take_releasable());  // It delays no other flow.
      continue;
    } else if (held.is_provisional && !confirm_verdict(held)) {
      continue;  // Before restore_copy(): a frame that waits must not keep one of the port's few own buffers.
    } else if (!acquire_buffers(held)) {
      if (now_ns_ < restoration_deadline_ns_) return count > 1;
      drop_held_frame(held, packet::DropReason::kNoBuffer);
    } else {
      if (held.is_provisional && held.route.drop_reason == packet::DropReason::kNone) {
        begin_segments();
        verifier_.add_packet(held.request.input, nat::kNoSlot);
      }
      begin_release(held);
      if (held.request.is_effective_reset() && held.route.drop_reason == packet::DropReason::kNone) {
        resolve_host(held);
        record_emitted_reset(held.request.input, held.predicted_slot);
      }
      if (!release_frame(held.frame, held.packet, held.route)) {
        wait_for_copies(held_frames_.take_releasable());
        continue;
      }
    }
    held_frames_.pop_releasable();
  }
  return count > 0;
}

// The Translator's state is not logged, so it takes this node's clock, which never steps back.
bool BurstProcessor::release_frame(Frame frame, const packet::Packet& packet, const nat::Route& route) {
  if (is_plain_packet(packet, frame.side) && route.drop_reason == packet::DropReason::kNone &&
      !route.identification && !route.pcp && route.outbound.has_value() != route.inbound.has_value()) {
    if (!route.leads_to_host() && !packet::is_ipv6(frame, packet)) {
      emit_plain_packet(frame, packet, route.outbound ? *route.outbound : *route.inbound);
      return true;
    }
    if (emit_plain_ipv6_packet(frame, packet, route)) return true;
  }
  const std::uint64_t added_count = translator_.get_added_copy_count();
  translator_.apply_route(frame, packet, route, GroupTimeMs{convert_to_whole_ms(now_ns_)});
  return !translator_.has_copies() || translator_.get_added_copy_count() == added_count;
}

bool BurstProcessor::release_fragments() {
  translator_.emit_copies(GroupTimeMs{convert_to_whole_ms(now_ns_)});
  for (; !buffer_waits_.empty() && buffer_waits_.front().copy_count <= translator_.get_finished_copy_count();
       buffer_waits_.pop_front())
    held_frames_.remove_frame(*buffer_waits_.front().placeholder);
  output_.record_arrival(now_ns_);
  return exchange_.exchange_reports(translator_, now_ns_, now_ms_, barrier_ns_) ||
         held_frames_.get_releasable() != nullptr;
}

void BurstProcessor::renew_verdicts() {
  source_filter_.filter_frames(state_.foreign_addresses, *policy_, output_);
  copy_verdict_end_ns_ = translator_.has_copies() ? verdict_end_ns_ : std::numeric_limits<MonotonicNs>::max();
  if (has_valid_verdicts(now_ns_)) return;
  output_.expire_frames_if([this](Frame frame, MonotonicNs /*arrival_ns*/) {
    return is_connection_terminated(state_, frame, readable_batch_);
  });
  verdict_end_ns_ = lease_end_ns_;
}

void BurstProcessor::expire_frames(MonotonicNs min_arrival_ns) {
  client_.expire_requests(min_arrival_ns);
  for (; !barrier_waits_.empty() && barrier_waits_.front().arrival_ns < min_arrival_ns;
       barrier_waits_.pop_front())
    held_frames_.refuse_frame(*barrier_waits_.front().held, packet::DropReason::kHoldTimeout);
  for (; !buffer_waits_.empty() && buffer_waits_.front().start_ns < min_arrival_ns; buffer_waits_.pop_front())
    held_frames_.remove_frame(*buffer_waits_.front().placeholder);
  for (; !deferred_frames_.empty() && deferred_frames_.front()->arrival_ns < min_arrival_ns;
       deferred_frames_.pop_front())
    held_frames_.return_releasable(*deferred_frames_.front());
  while (const HeldFrame* const held = held_frames_.get_releasable()) {
    if (held->arrival_ns >= min_arrival_ns) break;
    drop_held_frame(*held, packet::DropReason::kHoldTimeout);
    held_frames_.pop_releasable();
  }
}

}  // namespace ftnat::datapath
