#include "replica/snapshot_transfer.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "recovery/snapshot_loader.h"

namespace ftnat::replica {
namespace {

constexpr MonotonicNs kWaitTimeoutNs = 10'000'000'000;
constexpr std::chrono::milliseconds kRetryDelay(50);
// An increment is fetched early at these shares, since the debt keeps growing during the fetch.
constexpr double kIncrementLogFill = 0.25;
constexpr double kIncrementDebtRatio = 0.5;

struct SnapshotRequest {
  std::uint8_t tag = kSnapshotChannelTag;
  std::uint8_t reserved = 0;
  std::uint16_t version = recovery::kSnapshotFormatVersion;
  NodeIndex receiver = 0;
  // The snapshot that the receiver holds; base_batch is 0 if it has none.
  std::uint64_t slot_layout_id = 0;
  BatchIndex base_batch = 0;
};

// A full snapshot of full tables, if each subscriber has sent and received and has one port block.
std::size_t estimate_snapshot_bytes(const nat::NatState& state) {
  return std::size_t{state.layout.max_connections} * (5 + sizeof(nat::Connection)) +
         std::min<std::size_t>(state.numbering.get_count(), state.layout.max_connections) * 80;
}

}  // namespace

void serve_snapshot(SnapshotSource& source, group::BulkChannel& channel, Bytes request_bytes,
                    const std::stop_token& stop_token) {
  if (request_bytes.size() != sizeof(SnapshotRequest))
    throw recovery::SnapshotError("invalid snapshot request");
  const auto request = load_unaligned<SnapshotRequest>(request_bytes.data());
  if (request.version != recovery::kSnapshotFormatVersion || request.receiver >= kGroupSize)
    throw recovery::SnapshotError("invalid snapshot request");
  const auto send = [&](Bytes chunk) {
    if (stop_token.stop_requested()) throw recovery::SnapshotError("the node is stopping");
    channel.send(chunk);
  };
  const auto get_base = [&](const StateIdentity& identity) {
    return identity.slot_layout_id == request.slot_layout_id ? request.base_batch : 0;
  };
  // A new primary may still be replaying, and the receiver's previous transfer may not have timed out yet.
  const MonotonicNs deadline_ns = get_monotonic_ns() + kWaitTimeoutNs / 2;
  while (!source.take_snapshot({request.receiver, get_base, send, /*needs_primary=*/true})) {
    if (get_monotonic_ns() >= deadline_ns) throw recovery::SnapshotError("this node is not the primary");
    send({});
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

bool can_fetch_snapshot(group::PeerNetwork& network, NodeIndex self) {
  std::atomic<bool> has_chunk = false;
  run_on_threads(kGroupSize - 1, [&](std::size_t index) {
    try {
      const auto channel = network.open_bulk_channel((self + 1 + index) % kGroupSize);
      channel->send(get_object_bytes(SnapshotRequest{.receiver = self}));
      while (!has_chunk) {
        if (!channel->receive().empty()) has_chunk = true;
      }
    } catch (const std::runtime_error& error) {
      spdlog::info("a peer cannot supply the state: {}", error.what());
    }
  });
  return has_chunk;
}

SnapshotFetcher::SnapshotFetcher(const datapath::WorkerEnvironment& environment, NodeIndex self,
                                 const log::BatchLog& log, LogFollower& follower,
                                 recovery::ReplayOptions rebuild_options,
                                 std::function<BatchIndex()> get_required_batch)
    : config_(environment.config.replication),
      state_(environment.state),
      network_(environment.network),
      self_(self),
      log_(log),
      follower_(follower),
      rebuild_options_(std::move(rebuild_options)),
      get_required_batch_(std::move(get_required_batch)),
      // Only address space: the margin is for duplicate entries, port blocks and the policy.
      staging_(3 * estimate_snapshot_bytes(state_) + (std::size_t{1} << 32)) {
  if (config_.enabled && config_.standby == config::Standby::kCold)
    staging_.prefault(estimate_snapshot_bytes(state_));
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
}

void SnapshotFetcher::request_state(NodeIndex primary, std::uint64_t log_id) {
  {
    const std::lock_guard guard(job_mutex_);
    job_ = {primary, log_id};
  }
  wakeup_.signal();
}

void SnapshotFetcher::run(const std::stop_token& stop_token) {
  configure_thread("fetch", {});
  stop_token_ = stop_token;
  while (!stop_token.stop_requested()) {
    wakeup_.wait_for(kRetryDelay);
    std::unique_lock lock(job_mutex_);
    const std::optional<Job> job = std::exchange(job_, std::nullopt);
    lock.unlock();
    try {
      if (job) {
        fetch_state(*job);
      } else if (is_increment_due()) {
        fetch_increment({static_cast<NodeIndex>(follower_.get_log_epoch() % kGroupSize),
                         follower_.get_identity().log_id});
      }
    } catch (const std::runtime_error& error) {
      spdlog::warn("fetching a snapshot failed: {}", error.what());
      std::this_thread::sleep_for(kRetryDelay);
      if (job) {
        follower_.report_failed_fetch(job->log_id);
      } else {
        follower_.report_failed_update();
      }
    }
  }
}

bool SnapshotFetcher::is_increment_due() const {
  const std::uint64_t debt_bytes = follower_.get_replay_debt_bytes();
  if (config_.standby != config::Standby::kCold || !follower_.is_following() ||
      follower_.get_status() != group::StateStatus::kReady || debt_bytes == 0 ||
      follower_.get_log_epoch() % kGroupSize == self_) {
    return false;
  }
  const MonotonicNs interval_ns = MonotonicNs{config_.cold_snapshot_interval_ms} * 1'000'000;
  const BatchIndex applied_batch = follower_.get_applied_batch();
  return log_.compute_fill_after(applied_batch) > kIncrementLogFill ||
         follower_.compute_debt_ratio() > kIncrementDebtRatio || applied_batch < get_required_batch_() ||
         get_monotonic_ns() - last_fetch_ns_ >= interval_ns;
}

void SnapshotFetcher::check_job(const Job& job) const {
  if (stop_token_.stop_requested() || follower_.get_identity().log_id != job.log_id ||
      !follower_.is_following()) {
    throw recovery::SnapshotError("it is no longer needed");
  }
}

void SnapshotFetcher::receive_chunks(const Job& job, const std::optional<recovery::SnapshotInfo>& base,
                                     const std::function<bool(Bytes)>& consume) {
  const auto channel = network_.open_bulk_channel(job.primary);
  channel->send(get_object_bytes(SnapshotRequest{.receiver = self_,
                                                 .slot_layout_id = base ? base->slot_layout_id : 0,
                                                 .base_batch = base ? base->position.batch : 0}));
  for (Bytes chunk; chunk.empty() || !consume(chunk); chunk = channel->receive()) check_job(job);
}

void SnapshotFetcher::fetch_state(const Job& job) {
  const MonotonicNs start_ns = get_monotonic_ns();
  const auto write_rows = [&](const std::function<void()>& function) {
    if (!follower_.write_rows(job.log_id, function)) throw recovery::SnapshotError("it is no longer needed");
  };
  write_rows([this] { state_.clear(); });  // Before the primary starts to queue pre-images.
  recovery::SnapshotLoader loader(state_);
  receive_chunks(job, std::nullopt, [&](Bytes chunk) {
    bool is_last = false;
    write_rows([&] { is_last = loader.load_chunk(chunk); });
    return is_last;
  });
  const MonotonicNs rebuild_start_ns = get_monotonic_ns();
  write_rows([this] {
    state_.pool.prefault(state_.get_policy());
    if (!state_.rebuild_derived_state(rebuild_options_.thread_count)) {
      throw recovery::SnapshotError("its rows contradict each other");
    }
  });
  wait_for_cut(job, loader.get_info());
  if (!follower_.adopt_state(job.log_id, loader.get_info()))
    throw recovery::SnapshotError("its cut is not in this node's log");
  last_fetch_ns_ = start_ns;
  spdlog::info("fetched the state at batch {} in {} ms and rebuilt its indexes in {} ms",
               loader.get_info().position.batch, (rebuild_start_ns - start_ns) / 1'000'000,
               (get_monotonic_ns() - rebuild_start_ns) / 1'000'000);
}

void SnapshotFetcher::fetch_increment(const Job& job) {
  const MonotonicNs start_ns = get_monotonic_ns();
  std::size_t size_bytes = 0;
  receive_chunks(job, follower_.get_held_snapshot(), [&](Bytes bytes) {
    const auto chunk = recovery::parse_chunk(bytes);
    if (!chunk || size_bytes + bytes.size() > staging_.size())
      throw recovery::SnapshotError("a chunk is corrupt");
    std::ranges::copy(bytes, &staging_[size_bytes]);
    size_bytes += bytes.size();
    return chunk->header.kind == recovery::ChunkKind::kEnd;
  });
  const Bytes snapshot(staging_.data(), size_bytes);
  const auto info = recovery::parse_snapshot_info(snapshot);
  if (!info) throw recovery::SnapshotError("its first chunk is missing");
  wait_for_cut(job, *info);
  const MonotonicNs update_start_ns = get_monotonic_ns();
  if (!follower_.update_state(job.log_id, snapshot))
    throw recovery::SnapshotError("it no longer fits this node's log and state");
  last_fetch_ns_ = start_ns;
  spdlog::debug("fetched {} bytes of snapshot in {} ms and applied them in {} ms", size_bytes,
                (update_start_ns - start_ns) / 1'000'000, (get_monotonic_ns() - update_start_ns) / 1'000'000);
}

void SnapshotFetcher::wait_for_cut(const Job& job, const recovery::SnapshotInfo& info) const {
  const MonotonicNs deadline_ns = get_monotonic_ns() + kWaitTimeoutNs / 5;
  while (log_.get_last_batch() < info.position.batch && get_monotonic_ns() < deadline_ns) {
    check_job(job);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace ftnat::replica
