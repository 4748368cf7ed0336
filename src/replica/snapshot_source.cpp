#include "replica/snapshot_source.h"

#include "recovery/snapshot_scanner.h"

namespace ftnat::replica {

std::optional<SnapshotSource::Result> SnapshotSource::take_snapshot(const Request& request) {
  const std::unique_lock capture_lock(capture_mutexes_[request.capture_index], std::try_to_lock);
  if (!capture_lock) return std::nullopt;
  state_.captures[request.capture_index].prefault();
  state_.counters.prefault_copy(request.capture_index);
  std::optional<recovery::SnapshotScanner> scanner;
  StateIdentity identity;
  bool is_primary = false;
  follower_.run_between_rounds([&](std::optional<recovery::StatePosition> replica_position) {
    identity = follower_.get_identity();
    const BatchIndex base = request.get_base(identity);
    const auto arm = [&](const recovery::StatePosition& cut) {
      scanner.emplace(state_, request.capture_index,
                      recovery::SnapshotInfo{cut.position, cut.group_time_ms, base, identity.slot_layout_id});
    };
    if (!replica_position) {
      is_primary = writer_.arm_cut(arm);
    } else if (!request.needs_primary) {
      arm(*replica_position);
    }
  });
  if (!scanner) return std::nullopt;

  const auto read_rows = [&](const std::function<void()>& function) {
    if (follower_.get_status() == group::StateStatus::kMissing || !follower_.read_rows(identity, function)) {
      throw recovery::SnapshotError("the state was replaced during the snapshot");
    }
  };
  while (follower_.get_folded_batch() < scanner->get_info().position.batch) {
    read_rows([] {});
    request.consume({});
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  if (is_primary) writer_.wait_for_running_inputs();
  while (true) {
    Bytes chunk;
    read_rows([&] { chunk = scanner->scan_chunk(); });
    if (chunk.empty()) return Result{scanner->get_info(), identity};
    request.consume(chunk);
  }
}

}  // namespace ftnat::replica
