// The traffic generator and checker: it plays every subscriber and server of a workload on the network end
// of a shared-memory ring, and judges each frame that the NAT emits.
//
//   RingNetwork ring(path, plan_ring_layout(workload, options));   // Then start the nodes.
//   TrafficRun run(workload, ring, options);
//   run.warm_up(show_progress);
//   run.start_period({.duration_s = 30, .packets_per_second = 5e6, .connections_per_second = 2e5});
//   run.mark_fault({get_monotonic_ns()});                          // Then inject the fault.
//   const PeriodResult period = run.finish_period();
//   const RunResult totals = run.finish_run(show_progress);
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "bench/traffic/results.h"
#include "bench/workload.h"
#include "port/ring/ring_network.h"

namespace ftnat::bench {

// The NAT under test must deny outbound TCP to this port.
constexpr std::uint16_t kDeniedTcpPort = 25;
// Frame sizes that the generator can send.
constexpr std::uint32_t kMinFrameBytes = 60;
constexpr std::uint32_t kMaxFrameBytes = 1514;

// The first address of each range. The workload has the counts. The NAT's external pool must be exactly
// external_address_count addresses from first_external.
struct AddressPlan {
  Ipv4Address first_subscriber{0x64400000};  // 100.64.0.0
  Ipv4Address first_external{0xC6120000};    // 198.18.0.0
  Ipv4Address first_server{0xC6130000};      // 198.19.0.0
};

enum class FlowProtocol : std::uint8_t { kTcp, kUdp, kIcmpEcho };

// One connection of a flow trace, opened by the subscriber. The trace reader maps addresses to indexes.
struct TraceFlow {
  double start_s = 0;  // From the start of the measured period. Negative: the warm-up opens it.
  double duration_s = 0;
  FlowProtocol protocol = FlowProtocol::kTcp;
  std::uint32_t subscriber_index = 0;  // Below Workload::subscriber_count.
  std::uint32_t server_index = 0;      // Below Workload::server_count.
  std::uint16_t server_port = 0;
  std::uint32_t outbound_packets = 0;  // Spread evenly over duration_s, handshake and close included.
  std::uint32_t inbound_packets = 0;
  std::uint64_t outbound_bytes = 0;  // Of IP packets.
  std::uint64_t inbound_bytes = 0;
};

struct TrafficOptions {
  std::uint32_t thread_count = 1;  // At most kMaxRingLinkCount.
  std::vector<int> cpus;           // Thread i runs on element i modulo the size. Empty: not pinned.
  bool is_busy_polling = true;     // False: an idle thread sleeps, which adds about 0.1 ms of latency.
  bool is_headers_only = false;    // Every data packet has the smallest size that holds its tag.
  // The network names the node of each frame. Behind a gateway it cannot, so no check concerns one node.
  bool identifies_nodes = false;
  std::uint32_t forwarding_node_count = 1;  // The nodes that share the traffic.
  AddressPlan addresses;
  std::uint32_t port_sample_count = 0;  // RunResult::port_samples has up to this many, over all periods.
  double stall_timeout_s = 20;          // The warm-up and the final probe wait this long for the NAT.
  std::vector<TraceFlow> trace;         // Not empty: replaces the synthetic connections and their rates.
};

struct PeriodSpec {
  double duration_s = 0;
  double packets_per_second = 0;
  double connections_per_second = 0;
  bool has_bursts = true;  // Whether Workload::bursts apply.
};

struct Progress {
  std::uint64_t completed_count = 0;  // Connections.
  std::uint64_t total_count = 0;
};

// Called about ten times a second, on the caller's thread. It may throw to abandon the run.
using ProgressCallback = std::function<void(const Progress&)>;

using RefusalSource = std::function<std::vector<RefusalWindow>()>;

// A value for the NAT's max_connections that holds the workload: live and waiting entries, and bursts,
// over measured periods that total Workload::duration_s.
std::uint64_t estimate_table_entries(const Workload& workload, const TrafficOptions& options);
// The memory of the generator and of its ring file.
std::uint64_t estimate_memory_bytes(const Workload& workload, const TrafficOptions& options);
// The packet rate with the largest burst on top. For a trace, the mean over the flows' own span.
double estimate_peak_packet_rate(const Workload& workload, const TrafficOptions& options);
double estimate_peak_connection_rate(const Workload& workload);
// The ring that the workload needs: one queue for each worker and one link for each generator thread.
port::RingLayout plan_ring_layout(const Workload& workload, const TrafficOptions& options);

// One thread makes these calls. Between them the generator only keeps its connections alive.
class TrafficRun {
 public:
  // Allocates and touches all memory, and starts the threads. `network` has thread_count links and outlives
  // the run.
  TrafficRun(const Workload& workload, port::NetworkEnd& network, TrafficOptions options);
  ~TrafficRun();

  // Opens the waiting entries and the live connections, in a closed loop.
  void warm_up(const ProgressCallback& report_progress);
  // Starts a measured period and returns its start time at once. Any number of periods may follow each other.
  MonotonicNs start_period(const PeriodSpec& spec);
  // Records that a fault is injected in the current period. Its time may be in the past.
  void mark_fault(const MarkedFault& fault);
  // Reports each frame that `node` emits after the time in silence_start_ns, unless that is 0 (P6). The
  // variable outlives the run, and is cleared before the node may emit again.
  void watch_silence(NodeIndex node, const std::atomic<MonotonicNs>& silence_start_ns);
  // Opens `count` more connections now, in the current period. Not for a trace. Any thread may call it.
  void open_connections(std::uint32_t count);
  // Ends the current period now, if it has not ended. finish_period() follows.
  void stop_period();
  // Blocks until the period has ended and each of its packets has been emitted or has timed out. Then it asks
  // list_refusals() which lost first packets are no losses. By default only the NAT's ICMP answers show that.
  PeriodResult finish_period(const RefusalSource& list_refusals = {});
  // Frames that the NAT has emitted so far. Any thread may call it.
  [[nodiscard]] std::uint64_t get_delivered_count() const;
  // Probes every live connection in each direction and stops the threads.
  RunResult finish_run(const ProgressCallback& report_progress);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ftnat::bench
