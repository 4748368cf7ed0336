// What all generator threads share: the workload, its division among them, and the cross-thread checks.
//
// Subscriber i belongs to thread i modulo the thread count, with all of its connections. So no data packet
// needs a shared write, while each packet still reaches the queue that its own tuple hashes to.
#pragma once

#include <deque>
#include <mutex>

#include "bench/traffic/binding_table.h"
#include "bench/traffic/sampling.h"
#include "bench/traffic/traffic_run.h"

namespace ftnat::bench {

// A copy of a frame that the NAT emitted on another thread's link.
struct ForwardedFrame {
  std::vector<std::uint8_t> bytes;
  Side side = Side::kInside;
  NodeIndex node = 0;
};

struct alignas(2 * kCacheLineBytes) Inbox {
  std::atomic<bool> has_frames{false};
  std::mutex mutex;
  std::vector<ForwardedFrame> frames;
};

// A kind of connection that has ended and whose NAT entry waits for a timeout.
enum class WaitingKind : std::uint8_t { kSilentTcp, kUdp, kEcho, kClosedTcp, kDns };

struct WaitingClass {
  WaitingKind kind;
  double rate;  // Each second, in steady state.
  double timeout_s;
};

std::array<WaitingClass, 5> get_waiting_classes(const Workload& workload);

struct Scenario {
  Scenario(const Workload& workload_in, TrafficOptions options_in, const port::NetworkEnd& network_in);

  [[nodiscard]] bool is_trace() const { return !options.trace.empty(); }

  const Workload workload;
  const TrafficOptions options;
  const port::NetworkEnd& network;
  const std::size_t queue_count;
  // Indexed by thread.
  const std::vector<std::uint32_t> subscriber_counts;
  const std::vector<std::uint32_t> slot_counts;  // A slot holds one live connection.
  const std::vector<RangeSampler> subscriber_samplers;
  const std::vector<RangeSampler> slot_samplers;
  std::deque<Inbox> inboxes;
  const RangeSampler server_sampler;
  BindingTable bindings;
  // By node, or null. See TrafficRun::watch_silence().
  std::array<std::atomic<const std::atomic<MonotonicNs>*>, kGroupSize> silence_start_times{};
};

// The fraction of the total weight that samplers[index] has, or 0 if none has any.
double get_weight_share(const std::vector<RangeSampler>& samplers, std::size_t index);
// The connections of all threads that are likely to be opening or closing at once.
std::size_t estimate_transient_count(const Workload& workload);
// The number of recent packets that each thread remembers, a power of two. It remembers a quarter as many
// older ones that were never emitted.
std::size_t get_packet_record_count(const Workload& workload, const TrafficOptions& options);

}  // namespace ftnat::bench
