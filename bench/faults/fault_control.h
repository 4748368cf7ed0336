// The faults that act inside a node's process. The bench sets them in a small shared file, and the node's
// decorators read them, and write there what they observe. All-zero bytes mean no fault.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "base/types.h"
#include "bench/faults/node_observations.h"

namespace ftnat::bench {

// A point in a node's execution at which it can be made to stop itself with SIGSTOP.
enum class StopPoint : std::uint32_t {
  kNone,
  kBeforeTransmit,  // A worker has checked the lease and is about to transmit.
  kAfterElection,   // The node has just told the network, for the first time, that it is an epoch's primary.
  kCatchUp,         // The node has received part of a snapshot, or of the log that it lacks.
  // The node has sent or received part of a snapshot or, with intercepts_disk, has written one that it has
  // yet to synchronize and rename.
  kSnapshot,
};

// Every access is sequentially consistent: a load is a plain load on x86-64, and stores are rare.
struct FaultControl {
  std::atomic<bool> is_send_cut;                          // The peers do not hear this node.
  std::atomic<bool> is_receive_cut;                       // This node does not hear its peers.
  std::atomic<bool> is_tcp_blocked;                       // Only datagrams pass.
  std::array<std::atomic<bool>, kGroupSize> is_peer_cut;  // In both directions. Set on both nodes.
  std::atomic<bool> intercepts_disk;                      // Read when the node starts.
  std::atomic<bool> is_log_blocked;
  std::atomic<bool> has_blocked_log;  // Written by the node, which follows is_log_blocked.
  std::atomic<MonotonicNs> link_delay_ns;
  std::atomic<double> loss_percent;
  std::atomic<std::uint32_t> mtu_bytes;
  std::atomic<double> link_bits_per_second;
  std::atomic<std::uint64_t> link_fault_count;  // Rises whenever one of the last three changes.
  std::atomic<MonotonicNs> disk_delay_ns;
  std::atomic<MonotonicNs> frame_delay_ns;  // What a worker spends on each frame that it receives.
  std::atomic<std::int64_t> wall_clock_offset_ms;
  std::atomic<std::uint64_t> stalled_worker_mask;
  std::atomic<StopPoint> stop_point;
  std::atomic<MonotonicNs> stopped_at_ns;  // Written by the node when it reaches stop_point.
  // Not 0: from this time on the node cannot have a read lease (P6). The node clears it before it handles
  // anything from a peer while its links pass both ways, since that may complete a read barrier.
  std::atomic<MonotonicNs> silence_start_ns;
  // A node on DPDK sets it after a clean stop, and ends once it is cleared. See
  // DpdkSwitch::disconnect_node().
  std::atomic<bool> is_waiting_for_disconnection;
  NodeObservations observations;

  // In the node: stops the whole process, once, if `point` is the armed stop_point.
  void stop_if_armed(StopPoint point) {
    if (stop_point == point) stop_once(point);
  }

 private:
  void stop_once(StopPoint point);
};

// Maps the file, and creates it if it is missing.
std::shared_ptr<FaultControl> map_fault_control(const std::filesystem::path& path);

}  // namespace ftnat::bench
