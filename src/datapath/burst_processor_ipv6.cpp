// The BurstProcessor's members for packets from and to IPv6 hosts.
#include "datapath/burst_processor.h"
#include "nat/translate/frame_parser.h"
#include "nat/translate/ipv6_route.h"
#include "packet/tcp_segment.h"

namespace ftnat::datapath {

// The pipeline of judge_frames(), with the stages of ipv6_group.h.
void BurstProcessor::judge_mixed_frames(const GroupContext& context, std::span<const Frame> frames) {
  constexpr std::size_t kGroupSize = PacketGroup::kMaxSize;
  static_assert(std::tuple_size_v<decltype(groups_)> * kGroupSize >= kMaxBurstSize);
  const packet::Nat64Parameters parameters = nat::get_nat64_parameters(policy_->get_settings());
  const std::size_t count = (frames.size() + kGroupSize - 1) / kGroupSize;
  // The index of a stage that has no group yet wraps.
  for (std::size_t step = 0; step < count + 4; ++step) {
    if (step < count) {
      ipv6_groups_[step].prefetch_headers(
          frames.subspan(step * kGroupSize, std::min(kGroupSize, frames.size() - step * kGroupSize)));
    }
    if (step - 4 < count) stages_.find_spilled_slots(context, groups_[step - 4]);
    if (step - 2 < count)
      ipv6_groups_[step - 2].substitute_proxies(state_, parameters.prefix, groups_[step - 2]);
    if (step - 4 < count) {
      stages_.find_steady_packets(context, groups_[step - 4]);
      ipv6_groups_[step - 4].prefetch_hosts(state_, groups_[step - 4]);
      prefetch_hold_buckets(groups_[step - 4]);
    }
    if (step - 1 < count) ipv6_groups_[step - 1].hash_hosts(state_);
    if (step - 2 < count) stages_.parse_frames(context, groups_[step - 2]);
    if (step - 3 < count) stages_.find_slots(context, groups_[step - 3]);
    if (step - 4 < count) {
      ipv6_groups_[step - 4].confirm_hosts(context, parameters, groups_[step - 4]);
      finish_mixed_group(groups_[step - 4], ipv6_groups_[step - 4]);
    }
  }
}

void BurstProcessor::finish_mixed_group(const PacketGroup& group, Ipv6Group& ipv6_group) {
  Item item{};
  for (std::size_t position = 0; position < group.frames.size(); ++position) {
    const std::size_t first = position;
    const std::size_t end = first + std::countr_one(group.steady_mask >> first);
    while (position < end && !held_frames_.has_flow(group.hashes[position])) ++position;
    if (const std::size_t count = position - first; count > 0) {
      ipv6_group.rewrite_packets(group, ~std::uint64_t{0} >> (64 - count) << first,
                                 policy_->get_settings().nat64.prefix,
                                 translator_.get_ipv4_identifications());
      verifier_.add_packets(std::span(group.segments).subspan(first, count));
      output_.emit_frames(group.frames.subspan(first, count), &group.translations[first]);
    }
    if (position < group.frames.size())
      judge_frame(ipv6_group.get_received_frame(position), group, position, item);
  }
}

[[gnu::noinline]] void BurstProcessor::judge_ipv6_frame(const Frame& frame, Ipv4Address predicted_host_id,
                                                        std::uint32_t predicted_slot) {
  Item item{};
  item.parse_error = nat::parse_ipv6_frame(*policy_, frame, item.packet);
  if (item.parse_error == packet::DropReason::kNone) {
    const Ipv6Address host = packet::get_ipv6_source(frame, item.packet);
    const packet::FlowKey key = nat::resolve_host(state_, item.packet.flow.key, host);
    item.hash = compute_order_hash(state_, key, state_.bindings.compute_hash(host));
    item.slot = key.local_address == predicted_host_id ? predicted_slot : state_.find_connection(key).slot;
    if (request_item<true>(frame, item, key.local_address)) return;
  }
  judge_item(frame, item);
}

bool BurstProcessor::emit_plain_ipv6_packet(Frame frame, const packet::Packet& packet,
                                            const nat::Route& route) {
  const nat::NatSettings& settings = policy_->get_settings();
  const packet::Nat64Parameters parameters = nat::get_nat64_parameters(settings);
  if (!settings.nat64.is_enabled() ||
      !(route.outbound ? packet::is_plain_outbound_ipv6(packet, parameters)
                       : packet::is_plain_inbound_ipv6(frame, packet, parameters)))
    return false;
  if (packet::is_syn(packet)) packet::clamp_mss(frame, packet, nat::get_max_ipv6_tcp_mss(settings));
  const nat::Route::Leg& leg = route.outbound ? *route.outbound : *route.inbound;
  if (route.outbound) {
    packet::rewrite_outbound_ipv6(frame, packet, leg.translated,
                                  translator_.get_ipv4_identifications().generate_identification(
                                      leg.translated.address, packet.flow.key.remote_address));
  } else {
    packet::rewrite_inbound_ipv6(frame, packet, parameters.prefix, route.host, leg.translated.port);
  }
  const Side side = std::exchange(frame.side, get_opposite(frame.side));
  output_.emit(frame);
  output_.count_traffic(leg.subscriber, side, packet::get_ipv4_length(packet));
  return true;
}

void BurstProcessor::resolve_host(HeldFrame& held) const {
  if (held.request.has_flag(nat::RouteRequest::kHasHost))
    held.request.input.key = nat::resolve_host(state_, held.request.input.key, held.host);
}

}  // namespace ftnat::datapath
