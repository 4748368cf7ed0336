#include "transfer/snapshot_source.h"

namespace ftnat::transfer {

RunningSnapshot::RunningSnapshot(const SnapshotSource& source, std::size_t capture_index,
                                 const replica::StateIdentity& identity, const recovery::SnapshotInfo& info)
    : follower_(source.follower_),
      primary_(source.primary_),
      capture_index_(capture_index),
      identity_(identity),
      scanner_(source.rows_, capture_index, info, source.chunk_entry_count_) {}

bool RunningSnapshot::is_cut_complete() {
  if (follower_.dispatcher.get_folded_batch() < get_info().position.batch) return false;
  if (!awaits_inputs_) return true;
  // The cut is in the log, so an input that starts from now on belongs to a later batch.
  if (!have_inputs_ended_) have_inputs_ended_ = primary_.watch_running_inputs();
  awaits_inputs_ = !have_inputs_ended_();
  return !awaits_inputs_;
}

std::optional<Bytes> RunningSnapshot::poll_chunk() {
  const bool can_scan = is_cut_complete();
  std::optional<Bytes> chunk;
  read_rows([&] {
    if (can_scan) chunk = scanner_.try_scan_chunk();
  });
  return chunk;
}

Bytes RunningSnapshot::scan_rows_chunk(std::vector<std::uint8_t>& buffer) {
  Bytes chunk;
  read_rows([&] { chunk = scanner_.scan_rows_chunk(buffer); });
  return chunk;
}

void RunningSnapshot::read_rows(const std::function<void()>& scan) const {
  if (follower_.state.get_status() == group::StateStatus::kMissing ||
      !follower_.state.read_rows(identity_, scan)) {
    throw recovery::SnapshotError("the state was replaced during the snapshot");
  }
  if (follower_.state.has_lost_cut(capture_index_, get_info().position.batch))
    throw recovery::SnapshotError("the log lost the snapshot's cut");
}

void SnapshotSource::set_last_committed_position(LogPosition position) {
  follower_.state.run_between_steps([&](auto /*replica_position*/) { last_committed_position_ = position; });
}

std::unique_ptr<RunningSnapshot> SnapshotSource::start_snapshot(const Request& request) {
  rows_.captures.snapshots[request.capture_index].prefault();
  rows_.counters.prefault_copy(request.capture_index);
  std::unique_ptr<RunningSnapshot> snapshot;
  follower_.state.run_between_steps([&](std::optional<recovery::StatePosition> replica_position) {
    const replica::StateIdentity identity = follower_.state.get_identity();
    follower_.state.watch_cut(request.capture_index);
    const BatchIndex base = request.get_base(identity);
    const auto arm = [&](const recovery::StatePosition& cut) {
      recovery::SnapshotInfo info{cut.position, cut.group_time_ms, base, identity.slot_layout_id};
      info.committed_position = std::min(cut.position, last_committed_position_.value_or(cut.position));
      info.commit_time_ms = follower_.event_recorder.estimate_commit_time_ms();
      snapshot.reset(new RunningSnapshot(*this, request.capture_index, identity, info));
      snapshot->awaits_inputs_ = !replica_position;
    };
    if (!replica_position) {
      primary_.arm_cut(arm);
    } else if (!request.needs_primary) {
      arm(*replica_position);
    }
  });
  return snapshot;
}

}  // namespace ftnat::transfer
