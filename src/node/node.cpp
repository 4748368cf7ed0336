#include "node/node.h"

#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "config/log_size.h"
#include "nat/policy/policy_change.h"
#include "node/host_check.h"
#include "node/network_factory.h"
#include "node/port_factory.h"
#include "peer/shared_key.h"
#include "replica/saved_state.h"
#include "replica/snapshot_probe.h"
#include "replica/state_migration.h"

namespace ftnat::node {
namespace {

constexpr MonotonicNs kPolicyTimeoutNs = 8'000'000'000;  // Several of a cold replica's snapshot intervals.
constexpr std::size_t kMaxBackgroundThreadCount = 4;

FileDescriptor lock_directory(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("another ftnat process uses the data directory {}", directory.string()));
  }
  return lock;
}

template <class Component, class Wrapper>
Component apply_wrapper(Component component, const Wrapper& wrapper) {
  return wrapper ? wrapper(std::move(component)) : std::move(component);
}

std::size_t count_available_cpus() {
  cpu_set_t cpus;
  check_system_call(sched_getaffinity(0, sizeof cpus, &cpus), "sched_getaffinity");
  return CPU_COUNT(&cpus);
}

recovery::ReplayOptions get_takeover_replay(const config::Config& config, const config::NodeConfig& node) {
  const std::size_t cpu_count = node.worker_cpus.empty() ? count_available_cpus() : node.worker_cpus.size();
  return {std::min<std::size_t>(config.datapath.worker_count, cpu_count), node.worker_cpus};
}

recovery::ReplayOptions get_background_replay() {
  return {std::min(kMaxBackgroundThreadCount, count_available_cpus())};
}

}  // namespace

// Writer indexes: the workers or the replay threads, then the operator.
Node::Node(const config::Config& config, NodeIndex self, const NodeOptions& options)
    : config_(config),
      self_(self),
      node_config_(config_.nodes[self]),
      directory_lock_(lock_directory(node_config_.data_directory)),
      network_(std::make_unique<peer::ClockExchange>(
          apply_wrapper(create_peer_network(config_, self), options.wrap_network), self, *options.clock)),
      port_(apply_wrapper(create_traffic_port(config_, self), options.wrap_port)),
      state_(config_.layout, config_.datapath.worker_count + 1),
      log_(config::get_log_bytes(config_)),
      sequencer_(config_.datapath.worker_count + 1, config::get_stream_bytes(config_)),
      audit_trail_(create_audit_trail(*options.clock)),
      files_(recovery::open_directory(node_config_.data_directory / "state")),
      // Before the tables are committed, so that a migration has their memory.
      recorder_(state_, audit_trail_.get(), ipfix_exporter_.get(),
                replica::migrate_node_state(*files_, config_.layout, get_background_replay().thread_count,
                                            audit_trail_.get())),
      initial_policy_(prepare_memory()),
      disk_store_(*files_),
      follower_(state_, log_, recorder_, clock_,
                {.start = loaded_position_,
                 .log_id = disk_store_.choose_log_id(),
                 .random = generate_random_word,
                 .replay = {
                     .standby = config_.replication.standby,
                     .takeover_replay = get_takeover_replay(config_, node_config_),
                     .background_replay = get_background_replay(),
                     .read_cpu_time_ns = [this] { return replay_cpu_clock_.read_ns(); },
                     .prepare_promotion = [this](recovery::StatePosition end) { writer_.prepare_epoch(end); },
                     .on_promotion = [this] { network_->wake(); }},
                 .store_batches =
                     [this](std::span<const log::BatchView> batches, std::uint64_t log_id) {
                       disk_writer_.get_log().queue_batches(batches, log_id);
                     }}),
      writer_(environment_, log_, follower_, group_clock_, *network_, initial_policy_),
      disk_writer_(config_.replication, disk_store_, snapshot_source_, follower_, clock_,
                   {self, audit_trail_.get(), [this] { network_->wake(); }}),
      fetcher_(
          config_.replication, state_, log_, follower_, *network_, clock_,
          {self, get_background_replay().thread_count, [this] { return disk_writer_.get_required_batch(); }}),
      host_(config_.replication, clock_, follower_, workers_, emit_controller_, writer_, port_controller_,
            fetcher_, disk_writer_.get_log(), audit_trail_.get()),
      bulk_server_(*network_, snapshot_source_, self,
                   std::bind_front(&audit::BackfillServer::start_transfer, &backfill_server_)),
      link_(create_member_options(options.bootstrap), environment_, node_config_.link_cpus, log_, host_,
            workers_.get_link_feedback()) {}

std::shared_ptr<nat::Policy> Node::prepare_memory() {
  nat::HashKey hash_key;
  peer::fill_random_bytes(hash_key);
  auto policy = nat::derive_policy(state_, config_.nat, hash_key);
  spdlog::info("committing {} MiB of tables and log", check_memory(config_) >> 20);
  state_.prefault();
  state_.pool.prefault(*policy);
  log_.prefault();
  sequencer_.prefault();
  return policy;
}

std::unique_ptr<audit::AuditTrail> Node::create_audit_trail(const Clock& clock) {
  if (!config_.telemetry.is_audit_enabled) return nullptr;
  audit::AuditOptions options{
      .directory = node_config_.data_directory / audit::kAuditDirectoryName,
      .retention_ms = static_cast<std::int64_t>(config_.telemetry.audit_retention_days * 86'400'000),
      .open_channel =
          [this](NodeIndex peer) {
            return std::make_unique<peer::BlockingBulkChannel>(network_->open_bulk_channel(peer));
          },
      .clock = &clock};
  if (config_.replication.enabled) options.peers = {(self_ + 1) % kGroupSize, (self_ + 2) % kGroupSize};
  return std::make_unique<audit::AuditTrail>(std::move(options));
}

recovery::StatePosition Node::load_state() {
  const recovery::StatePosition loaded =
      replica::load_saved_state(disk_store_, state_, log_, recorder_, get_background_replay(), [this] {
        if (!config_.replication.enabled) return false;
        replica::SnapshotProbe probe(*network_, self_);
        run_task_until(probe, [&] { return probe.is_finished(); });
        return probe.can_fetch_snapshot();
      });
  if (const auto policy = state_.share_policy(); policy && policy->get_settings() != config_.nat)
    spdlog::warn("the file's settings differ from the group's; `ftnat reload` applies them");
  return loaded;
}

group::MemberOptions Node::create_member_options(bool bootstrap) {
  group::MemberOptions options{.self = self_,
                               .lease_ms = config_.replication.lease_ms,
                               .disk_sync_interval_ms = config_.replication.disk_sync_interval_ms,
                               .waits_for_disk = config_.replication.wait_for_disk,
                               .is_replicated = config_.replication.enabled,
                               .bootstrap = bootstrap,
                               .nonce = generate_random_word(),
                               .read_clock = get_monotonic_ns};
  if (saved_clean_stop_.size() == sizeof(group::CleanStopState))
    options.clean_stop = load_unaligned<group::CleanStopState>(saved_clean_stop_.data());
  for (NodeIndex index = 0; index < std::min<std::size_t>(config_.nodes.size(), kGroupSize); ++index) {
    options.node_names[index] = config_.nodes[index].name;
  }
  return options;
}

void Node::stop() {
  if (const group::MemberStatus status = get_member_status();
      status.is_serving && std::ranges::count(status.peers, true, &group::PeerStatus::is_caught_up) == 2) {
    try {
      switch_over(std::nullopt);
    } catch (const std::runtime_error& error) {
      spdlog::warn("stopping without a switchover: {}", error.what());
    }
  }
  link_.call_member([](group::Member& member) { member.request_stop(); });
  while (!link_.call_member([](group::Member& member) { return member.has_stopped(); })) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  const auto clean_stop =
      link_.call_member([](group::Member& member) { return member.get_clean_stop_state(); });
  if (!clean_stop || clean_stop->position.batch == 0) return;
  follower_.finish();
  disk_thread_ = {};
  disk_log_thread_ = {};
  disk_writer_.begin_final_snapshot();
  run_task_until(disk_writer_, [this] { return disk_writer_.has_final_snapshot(); });
  disk_store_.save_clean_stop(get_object_bytes(*clean_stop));
  spdlog::info("saved the state at batch {}", clean_stop->position.batch);
}

group::MemberStatus Node::get_member_status() {
  return link_.call_member([](group::Member& member) { return member.get_status(); });
}

NodeStatistics Node::get_statistics() const {
  NodeStatistics statistics{.packets = workers_.get_statistics(),
                            .is_fenced = emit_controller_.get_permission().is_fenced(),
                            .table_entry_count = state_.slots.get_used_count(),
                            .log_bytes = log_.get_appended_bytes(),
                            .replay_debt_bytes = follower_.replay.get_lag_bytes(),
                            .replayed_record_count = follower_.replay.get_replayed_record_count(),
                            .disk_error = disk_writer_.get_error()};
  if (const MonotonicNs time_ns = disk_writer_.get_last_snapshot_ns())
    statistics.snapshot_age_s = (get_monotonic_ns() - time_ns) / 1e9;
  return statistics;
}

GroupTimeMs Node::get_group_time() const { return group_clock_.get_time(get_monotonic_ns()); }

void Node::switch_over(std::optional<NodeIndex> target) {
  run_operation([target](group::Member& member) { return member.request_switchover(target); });
}

void Node::recover() {
  run_operation([](group::Member& member) { return member.request_recover(); });
}

void Node::run_operation(const std::function<std::optional<std::string>(group::Member&)>& request) {
  if (const auto refusal = link_.call_member(request)) throw std::runtime_error(*refusal);
  group::OperationStatus operation;
  do {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    operation = get_member_status().operation;
  } while (operation.state == group::OperationStatus::State::kRunning);
  if (operation.state == group::OperationStatus::State::kFailed) throw std::runtime_error(operation.error);
}

std::shared_ptr<const nat::Policy> Node::wait_for_current_policy() const {
  const BatchIndex last_batch = log_.get_last_batch();
  const MonotonicNs deadline_ns = get_monotonic_ns() + kPolicyTimeoutNs;
  for (; get_monotonic_ns() < deadline_ns; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    if (follower_.dispatcher.get_delivered_batch() < last_batch) continue;
    auto policy = state_.share_policy();
    if (policy && policy->get_batch() >= recorder_.get_last_barrier_batch()) return policy;
  }
  return nullptr;
}

void Node::read_state(const std::function<void(const nat::NatState&, const nat::Policy&)>& function) const {
  bool has_state = false;
  follower_.state.read_rows(follower_.state.get_identity(), [&] {
    const auto policy = state_.share_policy();
    has_state = policy != nullptr;
    if (has_state) function(state_, *policy);
  });
  if (!has_state) throw std::runtime_error("this node has no state yet");
}

}  // namespace ftnat::node
