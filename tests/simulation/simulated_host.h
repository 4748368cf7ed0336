// A StateHost without threads over the real NAT state, sequencer, replay, snapshots and disk store.
// simulated_host.cpp has the replica's work, and simulated_primary.cpp the primary's.
#pragma once

#include <deque>

#include "group/member_options.h"
#include "group/state_host.h"
#include "nat/state/sweeper.h"
#include "recovery/counter_folder.h"
#include "recovery/disk_store.h"
#include "recovery/snapshot_scanner.h"
#include "tests/simulation/world.h"

namespace ftnat::simulation {

class SimulatedHost final : public group::StateHost {
 public:
  SimulatedHost(World& world, Process& process, NodeIndex self);

  std::optional<group::CleanStopState> load_disk();
  void save_clean_stop(const std::optional<group::CleanStopState>& state);
  void queue_packet(const Packet& packet);
  void run_workers();
  // Replay, snapshots and the disk. Returns whether the link thread has anything to do because of it.
  bool run_background_work();
  // Tells the checker what this node has stored.
  void report_stored();
  void end_lease();
  [[nodiscard]] bool may_emit() const;
  [[nodiscard]] bool has_committed_state() const {
    return committed_batch_ != 0 && status_ == group::StateStatus::kReady;
  }
  [[nodiscard]] BatchIndex get_durable_batch() const { return durable_batch_; }
  [[nodiscard]] log::BatchLog& get_log() { return log_; }
  [[nodiscard]] const MemoryDisk& get_disk() const { return disk_; }

  // Faults.
  void stall_worker(MonotonicNs duration_ns) {
    worker_resume_ns_ = world_.scheduler.get_time_ns() + duration_ns;
  }
  void lose_state() {
    if (epoch_ == 0 && !fetch_) status_ = group::StateStatus::kMissing;
  }
  void stall_disk(MonotonicNs duration_ns) { disk_resume_ns_ = world_.scheduler.get_time_ns() + duration_ns; }
  // The next batch is a barrier of size_bytes. Its body is zeroes, so the test must stall replay.
  void request_reload(std::size_t size_bytes) { reload_bytes_ = size_bytes; }
  void set_backlog(group::HostBacklog backlog) { backlog_ = backlog; }
  void stall_replay(MonotonicNs duration_ns) {
    replay_resume_ns_ = world_.scheduler.get_time_ns() + duration_ns;
  }

  [[nodiscard]] group::StateStatus get_state_status() const override { return status_; }
  void follow_primary(NodeIndex) override {}
  bool fetch_state(NodeIndex primary, LogPosition position) override;
  [[nodiscard]] bool is_healthy() const override {
    return world_.scheduler.get_time_ns() >= worker_resume_ns_;
  }
  [[nodiscard]] group::HostBacklog get_backlog() const override { return backlog_; }
  void set_committed_batch(BatchIndex batch) override;
  [[nodiscard]] BatchIndex get_synced_batch() const override {
    return status_ == group::StateStatus::kReady ? store_.get_durable_batch(log_id_) : 0;
  }
  void set_durable_batch(BatchIndex batch, BatchIndex newest_synced_batch) override;
  void start_primary(Epoch epoch, bool is_recovery) override;
  [[nodiscard]] std::uint64_t get_replay_progress() const override {
    return world_.scheduler.get_time_ns() < replay_resume_ns_ ? 0 : world_.scheduler.get_time_ns();
  }
  bool seal_batch() override;
  void set_emit_deadline(MonotonicNs deadline) override;
  bool stop_primary() override;
  void begin_switchover() override { next_fence_ns_ = group::kNeverNs; }
  bool discard_traffic() override;
  bool advertise_next_hop(Epoch epoch) override;
  bool drain_traffic() override;
  void cancel_drain() override;
  [[nodiscard]] Epoch get_fence_epoch() const override {
    return world_.settings.is_fence_visible ? world_.fence_epoch : known_fence_epoch_;
  }

 private:
  static constexpr std::size_t kWorkerCount = 2;

  // One snapshot on its way from a primary to a replica. Both hosts share it.
  struct Transfer {
    NodeIndex source = 0;
    MonotonicNs deadline_ns = 0;
    bool is_requested = false;
    bool is_complete = false;
    std::vector<std::uint8_t> bytes;
  };
  struct Upload {
    std::shared_ptr<Transfer> transfer;
    std::optional<recovery::SnapshotScanner> scanner;
  };

  void advance_fetch();
  void replay_log();
  void fold_counters();
  void write_disk();
  void begin_snapshot();
  void finish_snapshot();
  [[nodiscard]] std::vector<log::BatchView> get_batches(BatchIndex after, BatchIndex last) const;
  [[nodiscard]] GroupTimeMs get_group_time_ms() const {
    return world_.scheduler.get_time_ns() / group::kMillisecondNs;
  }

  bool append_first_batch();
  bool append_reload();
  bool seal_records();
  void advance_uploads();
  void emit_packets();
  void raise_fence();

  World& world_;
  Process& process_;
  NodeIndex self_;
  log::BatchLog log_;
  nat::NatState state_;
  MemoryDisk disk_;
  recovery::DiskStore store_{disk_};
  group::StateStatus status_ = group::StateStatus::kReady;
  group::HostBacklog backlog_;
  BatchIndex applied_batch_ = 0;
  BatchIndex folded_batch_ = 0;
  BatchIndex committed_batch_ = 0;
  BatchIndex written_batch_ = 0;  // To disk.
  BatchIndex durable_batch_ = 0;
  MonotonicNs disk_resume_ns_ = 0;
  std::uint64_t log_id_ = 0;
  MonotonicNs next_snapshot_ns_ = 0;
  std::optional<recovery::SnapshotInfo> open_snapshot_;  // Written, and waiting for its cut to commit.
  MonotonicNs replay_resume_ns_ = 0;
  std::shared_ptr<Transfer> fetch_;

  Epoch known_fence_epoch_ = world_.fence_epoch;
  bool is_recovery_ = false;
  Epoch epoch_ = 0;  // 0 unless this node is the primary.
  MonotonicNs replayed_ns_ = 0;
  BatchIndex first_batch_ = 0;  // Of the epoch. A worker takes all earlier ones for committed.
  MonotonicNs next_fence_ns_ = 0;
  MonotonicNs emit_deadline_ns_ = 0;
  MonotonicNs worker_resume_ns_ = 0;
  std::size_t reload_bytes_ = 0;
  bool is_working_ = false;
  bool is_drained_ = false;
  bool is_seal_pending_ = false;  // The log was full.
  log::Sequencer sequencer_{kWorkerCount, 4096};
  std::array<nat::Executor, kWorkerCount> executors_;
  std::optional<nat::Sweeper> sweeper_;
  std::deque<Packet> received_packets_;
  std::deque<Packet> held_packets_;
  std::array<Upload, kGroupSize> uploads_;
};

}  // namespace ftnat::simulation
