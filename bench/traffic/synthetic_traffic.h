// One thread's random choices: which connection opens or sends next, and the extra packets of a workload.
#pragma once

#include "bench/traffic/endpoints.h"

namespace ftnat::bench {

// The part of a burst that one thread sends.
struct BurstPart {
  Burst burst;
  double share = 0;  // Of the burst's rate.
  // If the burst has a subscriber_count: those that this thread has, and for BurstKind::kPackets their slots.
  std::vector<std::uint32_t> subscriber_indexes;
  std::vector<std::uint32_t> slot_indexes;
  Lookahead<Subscriber> next_subscribers;
  Lookahead<std::uint32_t> next_subscriber_indexes;
};

class SyntheticTraffic {
 public:
  SyntheticTraffic(const Scenario& scenario, std::size_t thread_index, PacketChecker& checker,
                   Endpoints& endpoints, Random& random);

  // Each of these sends one packet, or nothing if no connection or subscriber can.
  void open_connection(MonotonicNs time_ns);
  void open_live_connection(MonotonicNs time_ns);  // One that takes a slot.
  void open_waiting_entry(WaitingKind kind, MonotonicNs time_ns);
  void send_data_packet(MonotonicNs time_ns);
  void send_burst_packet(BurstPart& part, MonotonicNs time_ns);
  // With the probability of [packet_extras], sends an extra. Returns how many packets it sent.
  std::uint32_t try_send_extra(MonotonicNs time_ns) {
    return random_.draw_chance(extra_sampler_.get_total_weight()) ? send_extra(time_ns) : 0;
  }

  // Draws the subscribers of Workload::bursts[burst_index], and pins their connections if it sends on them.
  BurstPart prepare_burst(std::size_t burst_index);

 private:
  struct Origin {
    std::optional<std::uint32_t> subscriber_index;  // Empty: by subscriber_skew, below the connection limit.
    bool is_burst = false;
  };

  std::optional<std::uint32_t> draw_subscriber();
  [[nodiscard]] bool is_below_limit(std::uint32_t subscriber_index) const;
  std::uint32_t draw_server() { return scenario_.server_sampler.draw(random_); }
  // Uniformly among those whose kind is in kind_mask. Null if a few attempts find none.
  Connection* draw_live_connection(unsigned kind_mask, MonotonicNs time_ns);
  std::optional<Connection> try_create_extra_connection(MonotonicNs time_ns);
  void open_from(const Origin& origin, const RangeSampler& kind_sampler, MonotonicNs time_ns);
  void send_on_slot(Connection& slot, MonotonicNs time_ns);
  std::uint32_t send_extra(MonotonicNs time_ns);
  void send_unsolicited(const Connection* target, MonotonicNs time_ns);
  void send_fragments(const Connection& connection, MonotonicNs time_ns);
  std::uint8_t draw_direction() {
    return random_.draw_chance(workload_.inbound_share) ? kInbound : kOutbound;
  }

  const Scenario& scenario_;
  const Workload& workload_;
  const std::size_t thread_index_;
  PacketChecker& checker_;
  Endpoints& endpoints_;
  SlotTable& slots_;
  SubscriberTable& subscribers_;
  Random& random_;
  const RangeSampler subscriber_sampler_;
  const RangeSampler slot_sampler_;
  const RangeSampler kind_sampler_;
  const RangeSampler live_kind_sampler_;  // Without DNS.
  const RangeSampler frame_size_sampler_;
  const RangeSampler extra_sampler_;
  const Permutation rank_to_subscriber_;
  Lookahead<Subscriber> next_subscribers_;
  Lookahead<Connection> next_senders_;
  Lookahead<Connection> next_uniform_slots_;
  std::uint32_t datagram_count_ = 0;
};

}  // namespace ftnat::bench
