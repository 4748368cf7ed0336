// One measured period's counts, by millisecond, and their analysis.
#pragma once

#include <deque>
#include <unordered_map>

#include "bench/traffic/results.h"

namespace ftnat::bench {

enum class PacketClass : std::uint8_t {
  kOrdinary,  // The NAT should emit it.
  kFirst,     // The NAT should emit it, or refuse its connection.
  // The second packet of hole punching. It is filtered if the first was lost, so its loss says nothing about
  // the NAT at its own time. The endpoints retry, and count the connection as refused if it never passes.
  kPunchReply,
  kOptional,  // The NAT may emit it or not: the first packet of hole punching.
  kForbidden  // Denied, unsolicited or malformed.
};

struct PacketSummary {
  PacketClass packet_class = PacketClass::kOrdinary;
  MonotonicNs scheduled_ns = 0;
  bool is_established = false;         // Its connection was already open in both directions.
  NodeIndex node = 0;                  // kGroupSize for a lost packet that was steered to no node.
  unsigned subscriber_count = 1;       // In how many subscribers' counters it counts.
  bool is_handshake_or_close = false;  // Like a first packet, it normally waits for a commit.
};

// One thread writes it. Times are monotonic and not before start_ns.
class PeriodRecorder {
 public:
  PeriodRecorder(MonotonicNs start_ns, double duration_s);

  void record_offered(PacketClass packet_class, MonotonicNs scheduled_ns) {
    Bin& bin = get_bin(scheduled_ns);
    ++bin.offered_count;
    if (packet_class <= PacketClass::kFirst) ++bin.valid_counts[static_cast<std::size_t>(packet_class)];
  }

  void record_delivered(const PacketSummary& packet, MonotonicNs now_ns, std::uint32_t frame_bytes) {
    const auto [packet_class, scheduled_ns, is_established, node, subscriber_count, is_handshake_or_close] =
        packet;
    const MonotonicNs latency_ns = now_ns - scheduled_ns;
    const auto latency_us = static_cast<std::uint32_t>(convert_to_whole_us(latency_ns));
    Bin& delivery_bin = get_bin(now_ns);
    ++delivery_bin.delivered_count;
    delivery_bin.emitted_counts[node] += subscriber_count;
    ++emitted_packets_by_node_[node];
    delivery_bin.latency_sum_us += latency_us;
    delivery_bin.max_delivered_latency_us = std::max(delivery_bin.max_delivered_latency_us, latency_us);
    Bin& bin = get_bin(scheduled_ns);
    bin.max_latency_us = std::max(bin.max_latency_us, latency_us);
    const bool is_steady = packet_class == PacketClass::kOrdinary && !is_handshake_or_close;
    bin.max_steady_latency_us = std::max(bin.max_steady_latency_us, is_steady ? latency_us : 0);
    delivered_bytes_ += frame_bytes;
    hairpin_count_ += packet_class == PacketClass::kPunchReply;
    const std::size_t selection = is_established                        ? kEstablishedPackets
                                  : packet_class == PacketClass::kFirst ? kFirstPackets
                                                                        : kOtherPackets;
    record_latency(selection, scheduled_ns, latency_ns);
  }

  // A count of -1 takes back the loss of a packet that was emitted after its timeout.
  void record_lost(const PacketSummary& packet, int count) {
    const auto [packet_class, scheduled_ns, is_established, node, subscriber_count, is_handshake_or_close] =
        packet;
    if (packet_class > PacketClass::kFirst) return;
    const auto class_index = static_cast<std::size_t>(packet_class);
    Bin& bin = get_bin(scheduled_ns);
    bin.lost_counts[class_index] += count;
    bin.loss_node_bits |= 1U << node;
    LossDetails& details = loss_details_[&bin - bins_.data()];
    details.node_counts[class_index][node] += count;
    if (is_established) details.established_count += count;
    const auto offset_us =
        static_cast<std::uint16_t>(convert_to_whole_us((scheduled_ns - start_ns_) % kMillisecondNs));
    bin.last_loss_offsets_us[class_index] = std::max(bin.last_loss_offsets_us[class_index], offset_us);
  }

  void record_full_queue() { ++full_queue_count_; }
  void record_reordered() { ++reordered_count_; }
  // The NAT has answered a refused connection with an ICMP host unreachable.
  void record_unreachable(MonotonicNs now_ns) { get_bin(now_ns).has_unreachable = true; }

  void merge(const PeriodRecorder& other);
  // Fills every field that follows from the counts. The rates are over elapsed_s.
  [[nodiscard]] PeriodResult analyze(double elapsed_s, const std::vector<MarkedFault>& faults,
                                     const std::vector<RefusalWindow>& refusals,
                                     std::uint32_t forwarding_node_count = 1) const;

  // Of the packets scheduled in one millisecond, except for the fields that say otherwise.
  struct Bin {
    std::uint32_t offered_count = 0;
    std::array<std::uint32_t, 2> valid_counts{};  // Indexed by PacketClass.
    std::array<std::uint32_t, 2> lost_counts{};
    std::array<std::uint16_t, 2> last_loss_offsets_us{};  // From the start of the millisecond.
    std::uint32_t max_latency_us = 0;
    std::uint32_t max_steady_latency_us = 0;  // Without first packets, handshakes and closes.
    std::uint8_t loss_node_bits = 0;          // A MarkedFault::NodeMask.
    std::uint32_t delivered_count = 0;        // This and the next four are of the packets delivered in it.
    std::uint32_t max_delivered_latency_us = 0;
    std::array<std::uint32_t, kGroupSize> emitted_counts{};
    bool has_unreachable = false;
    std::uint64_t latency_sum_us = 0;
  };

 private:
  // Outages are known only afterwards, so latencies of 1 ms and more are kept by slice of scheduled time.
  static constexpr std::int64_t kSliceMs = 50;

  static constexpr std::size_t kFirstSlowBucket =
      LatencyHistogram::get_bucket_index(kMillisecondNs.get_value());
  // Each packet is in one selection.
  static constexpr std::size_t kEstablishedPackets = 0;
  static constexpr std::size_t kFirstPackets = 1;
  static constexpr std::size_t kOtherPackets = 2;
  static constexpr std::size_t kSelectionCount = 3;

  // Of the lost packets of one bin. Few bins have any.
  struct LossDetails {
    std::array<std::array<std::uint32_t, kGroupSize + 1>, 2> node_counts{};  // By PacketClass and node.
    std::uint32_t established_count = 0;
  };

  // The buckets of a LatencyHistogram from kFirstSlowBucket to the highest that is used.
  struct SlowLatencies {
    std::vector<std::uint32_t> counts;
    std::uint64_t max_ns = 0;
  };

  void record_latency(std::size_t selection, MonotonicNs scheduled_ns, MonotonicNs latency_ns) {
    if (latency_ns < kMillisecondNs) return fast_latencies_[selection].record(latency_ns.get_value());
    add_slow_count(selection, (scheduled_ns - start_ns_) / (kSliceMs * kMillisecondNs),
                   LatencyHistogram::get_bucket_index(latency_ns.get_value()) - kFirstSlowBucket, 1,
                   latency_ns.get_value());
  }

  void add_slow_count(std::size_t selection, std::size_t slice, std::size_t bucket, std::uint32_t count,
                      std::uint64_t max_ns);

  Bin& get_bin(MonotonicNs time_ns) {
    const std::size_t index =
        static_cast<std::uint64_t>((time_ns - start_ns_).get_value()) / kMillisecondNs.get_value();
    if (index >= bins_.size()) bins_.resize(index + 1);
    return bins_[index];
  }

  [[nodiscard]] LatencyHistogram collect_latencies(std::size_t selection,
                                                   const std::vector<Outage>& outages) const;
  [[nodiscard]] bool is_loss_of_one_node(std::size_t first_bin, std::size_t end_bin) const;
  // `outage` is the fault's that the bin belongs to, or null.
  void add_loss_details(PeriodResult& result, Outage* outage, std::size_t bin_index,
                        std::uint32_t refused_count) const;
  void add_time_series(PeriodResult& result) const;

  MonotonicNs start_ns_;
  std::vector<Bin> bins_;
  std::uint64_t delivered_bytes_ = 0;
  std::uint64_t hairpin_count_ = 0;
  std::uint64_t full_queue_count_ = 0;
  std::uint64_t reordered_count_ = 0;
  std::array<std::uint64_t, kGroupSize> emitted_packets_by_node_{};
  std::unordered_map<std::size_t, LossDetails> loss_details_;  // By bin.
  // Indexed by selection, and then by slice.
  std::array<LatencyHistogram, kSelectionCount> fast_latencies_;
  std::array<std::deque<SlowLatencies>, kSelectionCount> slow_latencies_;
};

}  // namespace ftnat::bench
