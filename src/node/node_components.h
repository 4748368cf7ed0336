// Every object of one node, wired together. They own no thread, and reach the clock, the network, the traffic
// port and the disk only through a NodeEnvironment. Node runs their tasks on threads, and the simulator in
// simulated time.
//
//   workers --records--> LogWriter --batches--> BatchLog <--> LinkTask (Member) <--> peers
//                                                  |
//                                             LogFollower --> replay, counters, audit trail, DiskWriter
#pragma once

#include "node/link_task.h"
#include "node/peer_disk_recorder.h"
#include "primary/operator_task.h"
#include "primary/writer_cuts.h"
#include "recovery/state_copy.h"
#include "storage/disk_writer.h"
#include "storage/log_checkpoint_writer.h"
#include "transfer/bulk_server.h"
#include "transfer/row_checker.h"

namespace ftnat::node {

struct BufferSizes {
  std::size_t log_bytes = 0;
  std::size_t stream_bytes = 0;
  std::size_t disk_queue_bytes = storage::DiskLogWriter::kDefaultMaxQueuedBytes;
  std::size_t staging_margin_bytes = transfer::SnapshotFetcher::kDefaultStagingMarginBytes;
  std::size_t snapshot_chunk_entry_count = recovery::SnapshotScanner::kDefaultChunkEntryCount;
  std::size_t fragment_shard_count = nat::FragmentCache::kShardCount;
  std::size_t log_checkpoint_interval_bytes = storage::LogCheckpointWriter::kDefaultIntervalBytes;
  std::size_t extra_stream_count = 0;  // Of a snapshot transfer.
  std::size_t min_bytes_for_streams = transfer::SnapshotFetcher::kDefaultMinBytesForStreams;
};

// What its references and pointers name must outlive the components.
struct NodeEnvironment {
  const Clock& clock;
  RandomSource random;
  peer::ClockExchange& network;
  port::TrafficPort port;
  recovery::FileSystem& files;
  DirectoryOwner owner;                                  // As the configuration names this node.
  group::RunRecord* run_record = nullptr;                // Null if the machine keeps none.
  bool is_successor = false;                             // See group::MemberOptions.
  nat::HashKey hash_key{};                               // Of the port hash, if this node starts a new group.
  std::optional<nat::FormatLevel> initial_format_level;  // Of that group. By default the newest.
  audit::AuditSink* audit_sink = nullptr;                // Null if disabled.
  audit::EventExporter* event_exporter = nullptr;        // Null if disabled.
  audit::ConnectionStore* connection_store = nullptr;
  transfer::BulkServer::Handler dispatch_bulk_request;
  WallTimeMs migrated_wall_time_ms = 0;  // Of the last batch that a migration of `files` has read.
  bool has_older_format = false;         // Of `files`, before that migration.
  bool is_migration_unsaved = false;     // See storage::begin_overlay_for_clean_stop().
  std::exception_ptr migration_error;    // The InputError with which that migration has refused `files`.
  // See ReplayDriver::Options.
  recovery::ReplayOptions takeover_replay;
  recovery::ReplayOptions background_replay;
  recovery::ReplayOptions lagging_replay;
  recovery::ReplayOptions load_threads;  // For a state from a peer, and except in a migration from the disk.
  recovery::ReplayOptions disk_load = load_threads;
  // For the kernel's work of a start, which cannot yield, while a peer on this machine may be serving.
  recovery::ReplayOptions background_load;
  std::function<MonotonicNs()> read_replay_cpu_ns;
  std::function<MonotonicNs()> read_operator_cpu_ns = [] { return MonotonicNs{0}; };
  primary::Host::LockStallMeter measure_lock_stall_ns = [](MonotonicNs) { return MonotonicNs{0}; };
  // Steps a task on the calling thread until the predicate is true.
  std::function<void(Task&, const std::function<bool()>&)> run_task_until;
  // Waits for the states of the peers that run. See LoadingAnnouncer::poll_peer_states().
  std::function<group::StateSummaries()> wait_for_peer_states = [] { return group::StateSummaries(); };
  // Whether the peer is known to be no primary, and to become none before this node has joined.
  std::function<bool(NodeIndex)> should_skip_probe = [](NodeIndex) { return false; };
  std::function<bool()> has_admitted_peer = [] { return false; };
  // Whether the node could start again with a table of that many connections.
  std::function<bool(std::uint32_t)> has_memory_for_capacity = [](std::uint32_t) { return false; };
  // Whether a node that has crashed leaves its rows on the disk, since it is about to fetch its peers'. If
  // they stop first, a recovery makes it start again.
  std::function<bool()> should_skip_rows = [] { return false; };
  bool writes_log_checkpoints = false;  // Only such a start reads them.
  transfer::TransferBudget transfer_budget;
  BufferSizes sizes;
  ForwardingLimits limits;
  MonotonicNs sleep_cost_ns = 0;  // See measure_sleep_cost_ns().
};

struct NamedTask {
  // Decides a thread's CPUs and priority.
  enum class Kind : std::uint8_t {
    kWorker,
    kLink,
    kReplay,
    kDispatch,
    kOperator,
    kDiskSnapshot,
    kDiskLog,
    kFetchStream,
    kBulkStream,
    kService
  };

  std::string name;
  Task& task;
  Kind kind = Kind::kService;
};

class NodeComponents {
 public:
  // Commits all memory and loads the state from disk. Throws TableTooSmallError if the node must start again
  // with a larger capacity.
  NodeComponents(config::Config node_config, NodeIndex node_index, NodeEnvironment node_environment);

  // Creates the member and its tasks. member_host is `host`, or forwards to it. Until this call, a start that
  // is refused or interrupted leaves the last stop a clean one.
  void join_group(group::StateHost& member_host, bool bootstrap);
  // After join_group(). The workers are first, in order.
  std::vector<NamedTask> list_tasks();
  // Saves the state for a clean restart. The member has stopped with stop_state, and the tasks of the kinds
  // kDiskSnapshot and kDiskLog no longer run.
  void save_clean_stop(const group::CleanStopState& stop_state);

  // One thread calls it periodically, with the member's current role. Throws TableTooSmallError if the
  // group's state needs a larger capacity, and InputError if this release does not support its format level.
  void check_group_requirements(group::Role role);
  // For one thread at a time. See primary/upgrade.h. Throws InputError if this release lacks `level`.
  void save_minimum_level(nat::FormatLevel level);
  [[nodiscard]] nat::FormatLevel get_minimum_level() const { return minimum_level_.get(); }

  const config::Config config;
  const NodeIndex self;
  const NodeEnvironment environment;
  nat::NatState state;
  log::BatchLog log;
  log::Sequencer sequencer;
  const std::shared_ptr<nat::Policy> initial_policy = prefault_memory();
  replica::EventRecorder recorder;
  recovery::DiskStore disk_store{environment.files, std::bind_front(&NodeComponents::describe_owner, this)};
  datapath::EmitController emit_controller{config.replication, environment.limits, log};
  datapath::GroupClock group_clock;
  const datapath::WorkerEnvironment worker_environment;
  datapath::WorkerPool workers{worker_environment, environment.sizes.fragment_shard_count};
  transfer::LogFollower follower;
  primary::LogWriter writer{worker_environment,  log,           follower, group_clock,
                            environment.network, initial_policy};
  primary::OperatorTask operator_task{state, follower, writer, environment.limits};
  primary::ResetDemoter reset_demoter{writer};
  PeerDiskRecorder peer_disk_recorder{environment.files, config, environment.run_record};
  primary::WriterCuts cuts{writer, state.worker_gate};
  transfer::SnapshotSource snapshot_source{state, follower, cuts,
                                           environment.sizes.snapshot_chunk_entry_count};
  storage::DiskWriter disk_writer;
  storage::LogCheckpointWriter checkpoint_writer{
      environment.files,
      disk_store,
      recorder,
      {.audit_sink = environment.audit_sink,
       .connection_store = environment.connection_store,
       .get_log_id = [this] { return follower.state.get_identity().log_id; },
       .min_interval_bytes = environment.sizes.log_checkpoint_interval_bytes}};
  transfer::SnapshotFetcher fetcher;
  storage::LogTailFetcher tail_fetcher;
  storage::LogTailServer tail_server;
  transfer::RowChecker row_checker{
      state,
      follower,
      cuts,
      environment.network,
      {self, convert_ms_to_ns(config.replication.row_check_interval_ms), environment.random}};
  transfer::BulkServer bulk_server{environment.network,
                                   snapshot_source,
                                   self,
                                   std::bind_front(&NodeComponents::dispatch_bulk_request, this),
                                   environment.sizes.extra_stream_count,
                                   environment.transfer_budget};
  primary::Host host;
  // Empty until join_group().
  std::optional<group::Member> member;
  std::optional<LinkTask> link_task;

 private:
  // Returns the policy of a new group.
  std::shared_ptr<nat::Policy> prefault_memory();
  transfer::LogFollower::Options load_state();
  // Empty unless a log has brought the rows to their position, and a peer could continue that log.
  [[nodiscard]] std::optional<storage::LoadedLog> describe_loaded_log() const;
  [[nodiscard]] bool expects_recovery() const {
    return describe_loaded_log() && !environment.has_admitted_peer();
  }
  void check_migration_error();
  // Whether a primary can supply a later state of the same group, as after a reload that this node has
  // missed.
  bool has_group_continued(const recovery::OtherLayoutError& saved);
  void check_requirements(const recovery::StateRequirements& requirements) const;
  void check_capacity(std::uint32_t required_capacity) const;
  // These two throw as check_group_requirements() does.
  void check_saved_requirements();
  bool may_discard_state(const recovery::TableTooSmallError& error);
  bool can_fetch_state();
  [[nodiscard]] DirectoryOwner describe_owner() const;
  // The StateSummary::flags of the directory at the start.
  [[nodiscard]] std::uint64_t get_saved_state_flags() const;
  [[nodiscard]] bool is_state_rolled_back() const;
  [[nodiscard]] bool is_state_outvoted(const recovery::OtherLayoutError& saved) const;
  [[nodiscard]] bool checks_rows() const {
    return config.replication.enabled && config.replication.row_check_interval_ms != 0;
  }
  // A transfer::BulkServer::Handler.
  void dispatch_bulk_request(std::unique_ptr<group::BulkChannel> channel, Bytes request);
  // A primary::Host::ServiceStallFinder.
  std::string_view find_service_stall(MonotonicNs now_ns);

  StallDetector reset_scan_stall_detector_{reset_demoter.get_step_counter()};
  Relaxed<nat::FormatLevel> minimum_level_;
  // The end of the log when check_group_requirements() first saw a limit above the capacity.
  std::optional<BatchIndex> excess_limit_batch_;
};

}  // namespace ftnat::node
