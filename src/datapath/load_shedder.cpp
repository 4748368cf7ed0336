#include "datapath/load_shedder.h"

#include <bitset>
#include <numeric>

#include "nat/translate/frame_parser.h"
#include "nat/translate/ipv6_route.h"

namespace ftnat::datapath {
namespace {

// The cost of a packet that needs the Translator or waits for a commit, where any other costs 1.
constexpr std::uint32_t kSlowWeight = 4;
// Heavy sources with less of the load are left alone: the search for their packets would cost more than they
// do.
constexpr double kMinHeavyShare = 0.125;
// A shorter backlog is served in order, since deferring would delay the openings by more than it.
constexpr MonotonicNs kMinDeferralDelayNs = kMillisecondNs;
// The work that is left of a deferred opening, in frames.
constexpr double kDeferredWeight = 2.5;
// Every packet waits for its count, so a few slow commits must not cost a heavy flow any while the port has
// room.
constexpr double kMinCountWaitBacklog = 0.25;
constexpr MonotonicNs kDrainTimeoutNs = 20 * kMillisecondNs;
// The samples lose half of their weight after this time or at this total.
constexpr GroupTimeMs kHalfLifeMs = 250;
constexpr std::uint32_t kMaxTotalWeight = 32'768;
// Every packet is sampled at first, and about one in 30 in the end: 2 of 5 packets in one burst of 12. Many
// samples of few bursts cost less than the reverse, since their cache misses overlap.
constexpr std::uint32_t kWeightPerSampleGap = 512;
constexpr std::uint32_t kMaxSampleGap = 4;

void prefetch_connections(const nat::NatState& state, std::span<const packet::FlowKey> keys) {
  const nat::FlowIndex& index = state.flow_index;
  for (const packet::FlowKey& key : keys) prefetch_for_read(index.locate(index.compute_hash(key)));
  for (const packet::FlowKey& key : keys)
    prefetch_for_read(state.connections.locate(index.predict_slot(index.compute_hash(key))));
}

// The key of the valid packet's connection. Any other load of an IPv6 host is that of its packet's key.
packet::FlowKey find_connection_key(const nat::NatState& state, const Frame& frame,
                                    const packet::Packet& packet) {
  return packet::is_ipv6(frame, packet)
             ? nat::resolve_host(state, packet.flow.key, packet::get_ipv6_source(frame, packet))
             : packet.flow.key;
}

bool has_plausible_source(const nat::Policy& policy, const Frame& frame, const packet::Packet& packet) {
  if (packet::is_ipv6(frame, packet))
    return policy.get_settings().nat64.is_inside(packet::get_ipv6_source(frame, packet));
  return frame.side == Side::kOutside || policy.is_inside(packet.flow.key.local_address);
}

// An outbound SYN in the common layout. The result is unpredictable, so it takes no branch on the header.
bool is_plain_outbound_syn(const Frame& frame) {
  if (frame.length < packet::kEthernetHeaderBytes + packet::kIpHeaderBytes + packet::kTcpHeaderBytes)
    return false;
  const std::uint8_t* ip = frame.data + packet::kEthernetHeaderBytes;
  const std::uint8_t flags = ip[packet::kIpHeaderBytes + packet::kTcpFlagsOffset] &
                             (packet::kTcpSyn | packet::kTcpAck | packet::kTcpRst | packet::kTcpFin);
  return (frame.side == Side::kInside) &
         (packet::load_be32(ip - 2) >> 8 == (packet::kEtherTypeIpv4 << 8 | 0x45)) &
         (ip[packet::kIpProtocolOffset] == static_cast<int>(packet::Protocol::kTcp)) &
         !packet::is_ip_fragment(ip) & (flags == packet::kTcpSyn);
}

packet::FlowKey read_plain_syn_key(const Frame& frame) {
  const std::uint8_t* ip = frame.data + packet::kEthernetHeaderBytes;
  const std::uint8_t* ports = ip + packet::kIpHeaderBytes;
  return packet::make_flow_key(
      {{packet::load_be32(ip + packet::kIpSourceOffset)}, packet::load_be16(ports)},
      {{packet::load_be32(ip + packet::kIpDestinationOffset)}, packet::load_be16(ports + 2)},
      packet::Protocol::kTcp, Side::kInside);
}

bool is_steady_packet(const packet::Packet& packet, const FramePrediction& prediction) {
  return prediction.passes_at_once && packet.kind != packet::PacketKind::kFirstFragment;
}

}  // namespace

LoadShedder::LoadShedder(const port::PortQueue& port, const nat::NatState& state,
                         const HoldQueue& held_frames, const OpeningQueue& openings, OutputQueue& output,
                         const BurstProcessor& processor, const RandomSource& random)
    : port_(port),
      state_(state),
      held_frames_(held_frames),
      openings_(openings),
      output_(output),
      processor_(processor),
      work_sources_(state_, random),
      held_sources_(state_, random),
      frame_share_(1 / static_cast<double>(port.get_buffer_count())),
      random_(static_cast<std::uint32_t>(random())) {}

bool LoadShedder::is_held_above(std::size_t eighth_count) const {
  return held_frames_.get_frame_count() >= held_frames_.get_capacity() * eighth_count / 8;
}

bool LoadShedder::is_waiting_above(std::size_t eighth_count) const {
  return held_frames_.get_frame_count() + output_.get_counted_frame_count() >=
         held_frames_.get_capacity() * eighth_count / 8;
}

bool LoadShedder::update_detector(MonotonicNs now_ns, std::size_t received_count) {
  const std::uint64_t removed_count = openings_.get_removed_count();
  const std::uint64_t requested_count = removed_count - std::exchange(removed_opening_count_, removed_count);
  limiter_.record_requests(requested_count);
  const auto measure_backlog = [&] {
    return (received_count == 0 ? 0 : port_.measure_backlog()) +
           kDeferredWeight * static_cast<double>(openings_.get_frame_count()) * frame_share_;
  };
  const bool is_burst_full = received_count == kMaxBurstSize;
  const bool is_shedding =
      detector_.update(now_ns, static_cast<double>(received_count + requested_count) * frame_share_,
                       is_burst_full || measure_backlog() > 0, measure_backlog);
  RefusalLatch::Signs signs{detector_.is_overloaded(now_ns), is_burst_full};
  if (signs.is_overloaded && !latch_.is_set()) [[unlikely]] {
    signs.is_deferral_exhausted = openings_.is_exhausted(now_ns);
    signs.port_backlog = port_.measure_backlog();
  }
  latch_.update(now_ns, signs);
  return is_shedding;
}

LoadShedder::Admission LoadShedder::admit_burst(std::span<Frame> frames, MonotonicNs now_ns,
                                                bool is_primary_overloaded, bool has_overdue_answers) {
  Admission admission = shed_frames(frames, now_ns, is_primary_overloaded, has_overdue_answers);
  admission.defers_openings =
      !openings_.is_empty() || detector_.is_overloaded(now_ns) ||
      (frames.size() == kMaxBurstSize && detector_.get_delay_ns() >= kMinDeferralDelayNs);
  return admission;
}

LoadShedder::Admission LoadShedder::shed_frames(std::span<Frame> frames, MonotonicNs now_ns,
                                                bool is_primary_overloaded, bool has_overdue_answers) {
  const bool is_shedding = update_detector(now_ns, frames.size());
  if (!is_shedding) shedding_start_ns_ = now_ns;
  // Sampling starts early, so that it covers the packets that fill the queue.
  const bool samples_held = is_primary_overloaded || is_waiting_above(2);
  if (!detector_.is_growing() && !detector_.is_overloaded(now_ns) && !samples_held) [[likely]]
    return {frames};
  decay_samples(GroupTimeMs{convert_to_whole_ms(now_ns)});
  sample_burst(frames, samples_held);
  if (is_shedding) frames = frames.first(drop_heavy_frames(frames, work_sources_, DropScope::kAll));
  const bool lacks_room = held_frames_.get_overflow_bytes() >= HoldQueue::kMaxOverflowBytes * 7 / 8;
  const bool is_lasting = detect_lasting_congestion(now_ns);
  const auto drop_waiting_frames = [&](DropScope scope) {
    frames = frames.first(drop_heavy_frames(frames, held_sources_, scope));
  };
  if (is_lasting && has_many_count_waits() && max_backlog_ >= kMinCountWaitBacklog) {
    drop_waiting_frames(DropScope::kHeldOrCounted);
  } else if ((is_lasting && is_held_above(5)) || is_primary_overloaded || lacks_room) {
    drop_waiting_frames(DropScope::kHeld);
  } else if (is_held_above(5)) {
    drop_waiting_frames(DropScope::kUnconnected);
  } else if (processor_.has_many_barrier_waits()) {
    drop_waiting_frames(DropScope::kUnsolicited);
  }
  // Until answers are overdue, a full hold queue leaves all frames in the port.
  const bool is_nearly_full = has_overdue_answers ? lacks_room : is_held_above(6);
  const bool has_limit = limits_openings(now_ns);
  const std::size_t limit = limiter_.compute_limit(now_ns, has_limit ? detector_.get_delay_ns() : 0);
  if (is_nearly_full && held_sources_.get_heavy_share(LoadClass::kConnection) < 0.5) return {frames, 0};
  if (!has_limit || limit >= frames.size()) return {frames};
  return {frames.first(drop_excess_syns(frames, limit)), limit};
}

bool LoadShedder::detect_lasting_congestion(MonotonicNs now_ns) {
  constexpr MonotonicNs kCongestionTimeoutNs =
      100 * kMillisecondNs;  // The fill oscillates with the round trip.
  const double backlog = port_.measure_backlog();
  max_backlog_ = backlog == 0 && !is_waiting_above(3) ? 0 : std::max(max_backlog_, backlog);
  if (!is_waiting_above(5)) return false;
  const std::uint64_t added_count = held_frames_.get_added_count() + output_.get_added_count_wait_count();
  if (now_ns >= std::exchange(congestion_end_ns_, now_ns + kCongestionTimeoutNs)) {
    congestion_start_count_ =
        added_count - held_frames_.get_frame_count() - output_.get_counted_frame_count();
    max_backlog_ = backlog;
    is_congestion_lasting_ = false;
  }
  const bool is_draining = backlog < max_backlog_ * 3 / 4;
  is_congestion_lasting_ |= !is_draining && added_count - congestion_start_count_ > port_.get_buffer_count();
  return is_congestion_lasting_;
}

// Heavy sources with less than half of the load explain it only while dropping them empties the queue.
bool LoadShedder::is_congestion_from_heavy_sources(MonotonicNs now_ns) const {
  const bool is_queue_draining = now_ns - shedding_start_ns_ < kDrainTimeoutNs;
  return work_sources_.get_heavy_share() >= (is_queue_draining ? kMinHeavyShare : 0.5);
}

void LoadShedder::decay_samples(GroupTimeMs now) {
  const auto time_shift =
      static_cast<unsigned>(std::min<std::uint64_t>((now - decay_time_ms_) / kHalfLifeMs, 31));
  if (time_shift != 0) decay_time_ms_ = now;
  for (LoadSources* sources : {&work_sources_, &held_sources_}) {
    if (time_shift != 0 || sources->get_total_weight() >= kMaxTotalWeight)
      sources->decay_samples(std::max(time_shift, 1U));
  }
}

void LoadShedder::sample_burst(std::span<const Frame> frames, bool samples_held) {
  const nat::Policy& policy = state_.get_policy();
  const std::uint32_t interval =
      (samples_held ? held_sources_ : work_sources_).get_total_weight() / kWeightPerSampleGap;
  // A general overload needs all of the worker's time, so it is sampled less once a full sample has shown it.
  const bool is_uniform_overload = !samples_held && work_sources_.get_total_weight() >= kMaxTotalWeight / 2 &&
                                   work_sources_.get_heavy_share() < kMinHeavyShare;
  if (random_() % (1 + (is_uniform_overload ? interval : interval / kMaxSampleGap)) != 0) return;
  const std::uint32_t max_gap = std::min(1 + interval, kMaxSampleGap);
  for (const Frame& frame : frames) prefetch_for_write(frame.data);
  std::size_t count = 0;
  std::array<std::uint16_t, kMaxBurstSize> frame_indexes;
  for (; next_sample_index_ < frames.size(); next_sample_index_ += 1 + random_() % max_gap, ++count) {
    packet::Packet& packet = packets_[count];
    const Frame& frame = frames[frame_indexes[count] = next_sample_index_];
    const bool is_valid = nat::parse_frame(policy, frame, packet) == packet::DropReason::kNone;
    keys_[count] = is_valid ? find_connection_key(state_, frame, packet) : packet.flow.key;
    samples_[count] = is_valid ? LoadSample{packet.flow.key, classify_unconnected(packet), 0, kSlowWeight}
                               : LoadSample{.weight = 1};
  }
  next_sample_index_ -= frames.size();
  prefetch_connections(state_, std::span(keys_).first(count));
  const auto samples = std::span(samples_).first(count);
  const bool samples_count_waits = has_many_count_waits();
  std::bitset<kMaxBurstSize> is_waiting;
  for (std::size_t index = 0; index < count; ++index) {
    LoadSample& sample = samples[index];
    if (sample.load_class == LoadClass::kInvalid) continue;
    const Frame& frame = frames[frame_indexes[index]];
    const packet::Packet& packet = packets_[index];
    const FramePrediction prediction = processor_.predict_frame(frame, packet);
    is_waiting[index] = prediction.is_held || (samples_count_waits && prediction.passes_at_once);
    const auto [slot, version] = sample.load_class == LoadClass::kOpening
                                     ? state_.find_connection(keys_[index])
                                     : nat::FoundConnection{};
    if (slot != nat::kNoSlot) {
      const bool is_steady = is_steady_packet(packet, prediction);
      sample = {keys_[index], LoadClass::kConnection, version.row.subscriber, is_steady ? 1 : kSlowWeight,
                classify_remote_host(version.row, frame, packet, is_steady)};
    } else if (!prediction.is_held && !has_plausible_source(policy, frame, packet)) {
      sample = {.weight = 1};
    }
  }
  work_sources_.add_samples(samples);
  if (!samples_held) return;
  for (std::size_t index = 0; index < count; ++index)
    samples[index].weight = is_waiting[index] ? kSlowWeight : 0;
  held_sources_.add_samples(samples);
}

template <class Predicate>
void LoadShedder::confirm_marks(std::span<bool> is_heavy, Predicate is_confirmed) const {
  std::array<packet::FlowKey, kMaxBurstSize> marked_keys;
  std::array<std::uint16_t, kMaxBurstSize> indexes;
  std::size_t count = 0;
  for (std::size_t index = 0; index < is_heavy.size(); count += is_heavy[index++] ? 1 : 0) {
    marked_keys[count] = keys_[index];
    indexes[count] = index;
  }
  prefetch_connections(state_, std::span(marked_keys).first(count));
  for (const std::size_t index : std::span(indexes).first(count)) is_heavy[index] = is_confirmed(index);
}

void LoadShedder::mark_heavy_frames(std::span<const Frame> frames, std::span<const LoadClass> classes,
                                    const LoadSources& sources, LoadClass load_class, DropScope scope,
                                    std::span<bool> is_heavy) const {
  const auto keys = std::span(keys_).first(frames.size());
  if (load_class == LoadClass::kConnection) {
    for (const RemoteRole role : {RemoteRole::kOpener, RemoteRole::kServer}) {
      std::array<bool, kMaxBurstSize> is_marked{};
      sources.mark_heavy_remote_hosts(keys, role, is_marked);
      confirm_marks(std::span(is_marked).first(keys.size()), [&](std::size_t index) {
        if (classes[index] != LoadClass::kOpening) return false;
        const auto [slot, version] = state_.find_connection(keys[index]);
        if (slot == nat::kNoSlot) return false;
        const packet::Packet& packet = packets_[index];
        const bool is_steady = role == RemoteRole::kOpener ||
                               is_steady_packet(packet, processor_.predict_frame(frames[index], packet));
        return classify_remote_host(version.row, frames[index], packet, is_steady) == role;
      });
      std::ranges::transform(is_heavy, is_marked, is_heavy.begin(), std::bit_or());
    }
    sources.mark_heavy_keys(keys, load_class, is_heavy);
  } else {
    std::array<packet::FlowKey, kMaxBurstSize> packet_keys;
    for (std::size_t index = 0; index < frames.size(); ++index) packet_keys[index] = packets_[index].flow.key;
    sources.mark_heavy_keys(std::span(packet_keys).first(frames.size()), load_class, is_heavy);
  }
  // Only a look-up tells a packet of a connection from an opening one.
  const LoadClass parsed_class = load_class == LoadClass::kOther ? load_class : LoadClass::kOpening;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    is_heavy[index] &= (classes[index] == parsed_class) &
                       ((scope != DropScope::kUnsolicited) | (frames[index].side == Side::kOutside));
  }
  if (load_class == LoadClass::kOpening) {
    // Each of the rest would be held or dropped.
    confirm_marks(is_heavy, [&](std::size_t index) {
      return state_.find_connection(keys[index]).slot == nat::kNoSlot;
    });
  } else if (scope != DropScope::kAll) {
    confirm_marks(is_heavy, [&](std::size_t index) {
      const FramePrediction prediction = processor_.predict_frame(frames[index], packets_[index]);
      if (load_class == LoadClass::kConnection && scope < DropScope::kHeld) return prediction.awaits_barrier;
      return prediction.is_held || (scope == DropScope::kHeldOrCounted && prediction.passes_at_once);
    });
  }
}

// Dropping a frame must cost less than forwarding it, so no loop over the burst branches on the verdict.
std::size_t LoadShedder::drop_heavy_frames(std::span<Frame> frames, const LoadSources& sources,
                                           DropScope scope) {
  const auto get_share = [&](LoadClass load_class) {
    return load_class == LoadClass::kOther && scope == DropScope::kUnsolicited
               ? 0
               : sources.get_heavy_share(load_class);
  };
  constexpr std::array kClasses{LoadClass::kConnection, LoadClass::kOpening, LoadClass::kOther};
  if (std::transform_reduce(kClasses.begin(), kClasses.end(), 0.0, std::plus(), get_share) < kMinHeavyShare)
    return frames.size();
  std::array<LoadClass, kMaxBurstSize> classes;
  for (const Frame& frame : frames) prefetch_for_write(frame.data);
  for (std::size_t index = 0; index < frames.size(); ++index) {
    packet::Packet& packet = packets_[index];
    const bool is_valid =
        nat::parse_frame(state_.get_policy(), frames[index], packet) == packet::DropReason::kNone;
    classes[index] = is_valid ? classify_unconnected(packet) : LoadClass::kInvalid;
    keys_[index] = is_valid ? find_connection_key(state_, frames[index], packet) : packet.flow.key;
  }
  std::array<bool, kMaxBurstSize> is_dropped{};
  for (const LoadClass load_class : kClasses) {
    if (get_share(load_class) == 0) continue;
    std::array<bool, kMaxBurstSize> is_heavy{};
    mark_heavy_frames(frames, classes, sources, load_class, scope, std::span(is_heavy).first(frames.size()));
    std::ranges::transform(is_dropped, is_heavy, is_dropped.begin(), std::bit_or());
  }
  return drop_marked_frames(frames, is_dropped);
}

// Clients repeat a refused SYN several times, so its refusal must cost far less than a verdict. It reads only
// the tags of the flow index, which spare a SYN whose connection was admitted and whose SYN-ACK was lost.
std::size_t LoadShedder::drop_excess_syns(std::span<Frame> frames, std::size_t max_count) {
  for (const Frame& frame : frames) prefetch_for_write(frame.data);
  std::array<std::uint16_t, kMaxBurstSize> syn_indexes;
  std::size_t syn_count = 0;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    syn_indexes[syn_count] = index;
    syn_count += is_plain_outbound_syn(frames[index]) ? 1 : 0;
  }
  const nat::FlowIndex& flow_index = state_.flow_index;
  std::array<std::uint64_t, kMaxBurstSize> hashes;
  for (std::size_t syn = max_count; syn < syn_count; ++syn) {
    hashes[syn] = flow_index.compute_hash(read_plain_syn_key(frames[syn_indexes[syn]]));
    prefetch_for_read(flow_index.locate(hashes[syn]));
  }
  std::array<bool, kMaxBurstSize> is_dropped{};
  for (std::size_t syn = max_count; syn < syn_count; ++syn) {
    is_dropped[syn_indexes[syn]] =
        flow_index.find(hashes[syn], [](std::uint32_t /*slot*/) { return true; }) == nat::kNoSlot;
  }
  return drop_marked_frames(frames, is_dropped);
}

std::size_t LoadShedder::drop_marked_frames(std::span<Frame> frames, std::span<const bool> is_dropped) {
  std::size_t dropped_count = 0;
  for (std::size_t index = 0; index < frames.size(); dropped_count += is_dropped[index++] ? 1 : 0) {
    // With its padding: the overlapping moves of an assignment would stall the store forwarding.
    const auto words =
        load_unaligned<std::array<std::uint64_t, 2>>(reinterpret_cast<const std::uint8_t*>(&frames[index]));
    static_assert(sizeof words == sizeof(Frame));
    std::memcpy(static_cast<void*>(&dropped_frames_[dropped_count]), &words, sizeof words);
    std::memcpy(static_cast<void*>(&frames[index - dropped_count]), &words, sizeof words);
  }
  for (const Frame& frame : std::span(dropped_frames_).first(dropped_count))
    output_.drop(frame, packet::DropReason::kOverload);
  return frames.size() - dropped_count;
}

}  // namespace ftnat::datapath
