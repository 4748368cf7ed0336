#include "bench/faults/link_shaper.h"

#include <utility>

namespace ftnat::bench {
namespace {

constexpr std::size_t kPacketHeaderBytes = 76;  // IPv4, TCP with timestamps, and the message's frame.
constexpr std::size_t kSegmentBytes = 1500 - kPacketHeaderBytes;
constexpr MonotonicNs kFastRetransmissionNs = kMillisecondNs;
constexpr MonotonicNs kRetransmissionTimeoutNs = 200 * kMillisecondNs;

}  // namespace

bool LinkShaper::exceeds_mtu(std::size_t size_bytes) const {
  const std::size_t mtu_bytes = control_.mtu_bytes;
  return mtu_bytes != 0 && std::min(size_bytes, kSegmentBytes) + kPacketHeaderBytes > mtu_bytes;
}

bool LinkShaper::draw_loss() { return std::bernoulli_distribution(control_.loss_percent / 100)(random_); }

bool LinkShaper::drops_datagram(std::size_t size_bytes) {
  if (!is_active()) return false;
  const std::scoped_lock lock(mutex_);
  return exceeds_mtu(size_bytes) || draw_loss();
}

bool LinkShaper::has_passed(Transit& transit, std::size_t size_bytes, MonotonicNs now_ns) {
  if (!is_active()) return true;
  if (const std::uint64_t number = control_.link_fault_count;
      transit.end_ns == 0 || transit.fault_number != number)
    transit = {number, schedule_message(size_bytes, now_ns)};
  return now_ns >= transit.end_ns;
}

MonotonicNs LinkShaper::schedule_message(std::size_t size_bytes, MonotonicNs now_ns) {
  if (exceeds_mtu(size_bytes)) return MonotonicNs{INT64_MAX};
  const std::scoped_lock lock(mutex_);
  MonotonicNs end_ns = now_ns;
  for (std::size_t offset = 0; offset < size_bytes; offset += kSegmentBytes) {
    if (draw_loss()) end_ns += draw_loss() ? kRetransmissionTimeoutNs : kFastRetransmissionNs;
  }
  const double bits_per_second = control_.link_bits_per_second;
  if (bits_per_second == 0) return end_ns;
  if (std::exchange(fault_number_, control_.link_fault_count) != control_.link_fault_count) busy_end_ns_ = 0;
  busy_end_ns_ =
      std::max(busy_end_ns_, now_ns) + convert_s_to_ns(8 * static_cast<double>(size_bytes) / bits_per_second);
  return std::max(end_ns, busy_end_ns_);
}

}  // namespace ftnat::bench
