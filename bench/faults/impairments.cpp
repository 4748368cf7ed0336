#include "bench/faults/impairments.h"

#include "base/clock.h"
#include "bench/faults/impaired_disk.h"

namespace ftnat::bench {
namespace {

namespace fs = std::filesystem;

fs::path get_stale_directory(const config::NodeConfig& node) {
  return node.data_directory.string() + ".stale";
}

// The node may be running, so a file can vanish, or be copied half written, as in a backup.
void copy_regular_files(const fs::path& source, const fs::path& destination) {
  fs::create_directories(destination);
  std::error_code ignored_error;
  for (const auto& entry : fs::directory_iterator(source, ignored_error)) {
    const fs::path copy = destination / entry.path().filename();
    if (entry.is_directory(ignored_error)) copy_regular_files(entry, copy);
    if (entry.is_regular_file(ignored_error)) fs::copy_file(entry, copy, ignored_error);
  }
}

}  // namespace

void set_impairment(LocalGroup& group, const Fault& fault, NodeIndex node, bool is_active,
                    std::mt19937_64& random) {
  using enum FaultAction;
  FaultControl& control = group.get_control(node);
  const FaultAction action = fault.action;
  const MonotonicNs delay_ns = is_active ? convert_s_to_ns(fault.delay_ms / 1000) : 0;
  if (action == kPartition || action == kPartitionOneWay || action == kForceElection)
    control.is_send_cut = is_active;
  if (action == kPartition || action == kPartitionInbound) control.is_receive_cut = is_active;
  if (fault.cuts_one_peer) {
    const NodeIndex peer = (node + 1) % kGroupSize;
    control.is_peer_cut[peer] = group.get_control(peer).is_peer_cut[node] = is_active;
  }
  if (action == kBlockedTcp) control.is_tcp_blocked = is_active;
  if (action == kSlowLink) control.link_delay_ns = delay_ns;
  if (action == kLossyLink) control.loss_percent = is_active ? fault.loss_percent : 0;
  if (action == kSmallMtu) control.mtu_bytes = is_active ? fault.mtu_bytes : 0;
  if (action == kThrottledLink) control.link_bits_per_second = is_active ? fault.rate_mbit_s * 1e6 : 0;
  if (action == kLossyLink || action == kSmallMtu || action == kThrottledLink) ++control.link_fault_count;
  if (action == kBlockedLog) set_log_blocked(group, {node}, is_active);
  if (action == kSlowWorkers) control.frame_delay_ns = delay_ns;
  if (action == kSlowDisk) control.disk_delay_ns = delay_ns;
  if (action == kClockJump)
    control.wall_clock_offset_ms = is_active ? std::llround(fault.offset_s * 1000) : 0;
  if (const pid_t pid = group.get_pid(node); action == kFullDisk && pid != 0) set_disk_full(pid, is_active);
  if (action == kStallWorker) {
    const std::uint64_t worker_index = random() % group.get_config().datapath.worker_count;
    control.stalled_worker_mask = is_active ? std::uint64_t{1} << worker_index : 0;
  }
}

void set_log_blocked(LocalGroup& group, const std::vector<NodeIndex>& nodes, bool is_blocked) {
  constexpr MonotonicNs kTimeoutNs = 200 * kMillisecondNs;
  const MonotonicNs deadline = get_monotonic_ns() + kTimeoutNs;
  for (const NodeIndex node : nodes) group.get_control(node).is_log_blocked = is_blocked;
  for (const NodeIndex node : nodes) {
    while (group.get_control(node).has_blocked_log != is_blocked && get_monotonic_ns() < deadline)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void save_stale_disk(const config::NodeConfig& node) {
  copy_regular_files(node.data_directory, get_stale_directory(node));
}

void replace_disk(const config::NodeConfig& node, FaultDisk disk, std::mt19937_64& random) {
  if (disk == FaultDisk::kEmpty || disk == FaultDisk::kStale) fs::remove_all(node.data_directory);
  if (disk == FaultDisk::kStale) copy_regular_files(get_stale_directory(node), node.data_directory);
  if (disk == FaultDisk::kCorrupt) corrupt_files(node.data_directory, random);
}

}  // namespace ftnat::bench
