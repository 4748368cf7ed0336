#include "attach/segment/vlan_prober.h"

#include <utility>

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kMinRoundNs = 50 * kMillisecondNs;
constexpr MonotonicNs kMinVlanProbeIntervalNs = kMillisecondNs * 2 / 5;
constexpr MonotonicNs kMaxVlanProbeDelayNs = 10 * kMillisecondNs;  // Bounds a burst.
// More than two nodes' verdicts on one event can be apart.
constexpr std::uint64_t kMinMissingRoundCount = 4;

std::uint32_t hash_vlan_settings(const port::XdpSettings& settings, Side side) {
  const std::string_view bytes(reinterpret_cast<const char*>(settings.vlans.data()),
                               std::span(settings.vlans).size_bytes());
  return std::hash<std::string_view>()(bytes) + to_index(side);
}

}  // namespace

VlanProber::VlanProber(const port::XdpSettings& settings, Side side, NodeIndex self,
                       const port::MacAddress& mac, const peer::KeyRing& key,
                       std::span<const Counter> gateway_reply_counts, FrameSender send_frame,
                       AddressGetter get_arp_sender)
    : group_id_(settings.group_id),
      self_(self),
      mac_(mac),
      gateway_(settings.segments[to_index(side)].gateway),
      settings_hash_(hash_vlan_settings(settings, side)),
      key_(key),
      gateway_reply_counts_(gateway_reply_counts),
      send_frame_(std::move(send_frame)),
      get_arp_sender_(std::move(get_arp_sender)) {
  const port::VlanTags& longest_tags = find_longest_tags(settings);
  for (const port::VlanTags& tags : settings.vlans)
    vlans_.push_back({.tags = tags,
                      .has_full_size_probes = !vlans_.empty() && tags == longest_tags,
                      .answer_round = round_});
}

const port::VlanTags& VlanProber::find_longest_tags(const port::XdpSettings& settings) {
  return *std::ranges::min_element(settings.vlans, {},
                                   [](const port::VlanTags& tags) { return std::ranges::count(tags, 0U); });
}

void VlanProber::handle_frame(const port::EthernetFrame& frame) {
  const std::optional<VlanProbe> probe = parse_vlan_probe(frame, group_id_, key_);
  if (!probe || probe->header.node == self_) return;
  const auto vlan = std::ranges::find(vlans_, frame.header.tags, &Vlan::tags);
  if (vlan == vlans_.end()) return;
  if (probe->header.operation == kVlanProbe)
    return send_message(*vlan, frame.header.source, kVlanAnswer, probe->round);
  if (round_ - probe->round >= kMaxUnansweredCount) return;
  vlan->peer_mac = frame.header.source;
  vlan->answer_round = round_;
  // While the nodes restart with a new list, their indexes differ.
  if (probe->settings_hash == settings_hash_) peer_mask_ |= probe->working_mask;
}

void VlanProber::send_due_probes(MonotonicNs now_ns) {
  if (vlans_.size() == 1) return;
  const MonotonicNs interval_ns = std::max(kMinRoundNs / std::ssize(vlans_), kMinVlanProbeIntervalNs);
  for (next_probe_ns_ = std::max(next_probe_ns_, now_ns - kMaxVlanProbeDelayNs); next_probe_ns_ <= now_ns;
       next_probe_ns_ += interval_ns) {
    if (next_index_ == vlans_.size()) finish_round();
    probe_vlan(next_index_++);
  }
}

void VlanProber::record_gateway_replies(std::size_t index) {
  Vlan& vlan = vlans_[index];
  const std::uint64_t reply_count = gateway_reply_counts_[index].get();
  if (std::exchange(vlan.gateway_reply_count, reply_count) != reply_count) vlan.unanswered_arp_count = 0;
}

void VlanProber::probe_vlan(std::size_t index) {
  record_gateway_replies(index);  // That to the last round's probe may have followed the round's end.
  Vlan& vlan = vlans_[index];
  const std::uint64_t answer_age = round_ - vlan.answer_round;
  if (vlan.peer_mac && answer_age <= 1) return send_message(vlan, *vlan.peer_mac, kVlanProbe, round_);
  // The ports may be isolated from each other in many VLANs, so lasting silence gets few broadcasts.
  const bool is_due = answer_age <= kMaxUnansweredCount + 1 || index == round_ % vlans_.size() ||
                      index == missing_index_ ||
                      (vlan.unanswered_arp_count != 0 && vlan.unanswered_arp_count < kMaxUnansweredCount);
  if (is_due || (other_nodes_mask_[index] && !working_mask_[index]))
    send_message(vlan, kBroadcastMac, kVlanProbe, round_);
  if (!is_due || !gateway_) return;
  ++vlan.unanswered_arp_count;
  send_frame_(
      build_arp_frame({kBroadcastMac, mac_, vlan.tags}, {true, mac_, get_arp_sender_(), {}, *gateway_}),
      vlan.has_full_size_probes);
}

void VlanProber::finish_round() {
  std::optional<std::size_t> missing_index;
  other_nodes_mask_ = std::exchange(peer_mask_, {});
  for (std::size_t index = 0; index < vlans_.size(); ++index) {
    Vlan& vlan = vlans_[index];
    record_gateway_replies(index);
    // The gateway gets no probe while a node answers, so its last reply says nothing about later times.
    if (vlan.peer_mac && vlan.answer_round == round_) vlan.unanswered_arp_count = kMaxUnansweredCount;
    working_mask_[index] = (vlan.peer_mac && round_ - vlan.answer_round < kMaxUnansweredCount) ||
                           vlan.unanswered_arp_count < kMaxUnansweredCount;
    if (!missing_index && other_nodes_mask_[index] && !working_mask_[index]) missing_index = index;
  }
  const bool is_unchanged = std::exchange(missing_index_, missing_index) == missing_index;
  missing_round_count_ = (is_unchanged ? missing_round_count_ : 0) + missing_index.has_value();
  next_index_ = 0;
  ++round_;
}

bool VlanProber::has_missing_vlan() const { return missing_round_count_ >= kMinMissingRoundCount; }

void VlanProber::send_message(const Vlan& vlan, const port::MacAddress& destination, std::uint8_t operation,
                              std::uint64_t round) {
  const VlanProbe probe{{kProbeVersion, operation, group_id_, self_}, settings_hash_, round, working_mask_};
  send_frame_(build_vlan_probe({destination, mac_, vlan.tags}, probe, key_), vlan.has_full_size_probes);
}

}  // namespace ftnat::attach
