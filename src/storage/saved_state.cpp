#include "storage/saved_state.h"

#include "base/logging.h"

namespace ftnat::storage {

recovery::StatePosition load_saved_state(
    recovery::DiskStore& store, nat::NatState& rows, log::BatchLog& log, replica::EventRecorder& recorder,
    const recovery::ReplayOptions& options,
    const std::function<bool(const recovery::TableTooSmallError&)>& may_discard_state,
    std::uint16_t format_version, const std::function<bool(const recovery::OtherLayoutError&)>& is_outvoted,
    recovery::LoadScope scope) {
  // Only for the audit records of their logs, so their connections need not fit.
  store.visit_retained_states([&](recovery::DiskStore& retained) {
    try {
      load_saved_state(
          retained, rows, log, recorder, options, [](const auto& /*error*/) { return true; }, format_version);
    } catch (const std::runtime_error& error) {
      log_warning("ignoring a retained state: {}", error.what());
    }
    rows.clear();
  });
  bool has_started = false;
  const auto start_at_snapshot = [&](LogPosition position) {
    if (std::exchange(has_started, true)) return;
    recorder.get_cursor().restore_state(store.load_audit_cursor(), position);
    recorder.skip_to(position, /*is_from_disk=*/true);
  };
  recovery::StatePosition loaded;
  std::optional<log::BatchHeader> last_held_header;
  try {
    const auto visit_batch = [&](LogPosition predecessor, log::BatchView batch,
                                 const nat::NatState& loaded_rows) {
      start_at_snapshot(predecessor);
      recorder.identify_group(loaded_rows, /*is_from_disk=*/true);
      // Each batch is held until it is known whether a recovery follows it.
      if (batch.get_header().follows_recovery()) {
        recorder.record_batch(batch);
        last_held_header.reset();
      } else {
        recorder.hold_batch(batch, /*was_committed=*/true);
        last_held_header = batch.get_header();
      }
    };
    const auto visit_checkpoint = [&](const log::BatchHeader& header) {
      has_started = true;
      recorder.get_cursor().restore_state(store.load_audit_cursor(), header.position);
      recorder.resume_after(header);
    };
    loaded = store.load(rows, options, visit_batch, format_version, scope, visit_checkpoint);
  } catch (const recovery::TableTooSmallError& error) {
    if (!may_discard_state(error)) throw;
    loaded = {};  // GCC 12 drops the initialization as a dead store, although the call above can throw.
  } catch (const recovery::OtherLayoutError& error) {
    if (!is_outvoted || !is_outvoted(error)) throw;
    loaded = {};
  }
  if (last_held_header) recorder.record_held_batches(*last_held_header);
  log.reset(loaded.position);
  start_at_snapshot(loaded.position);
  recorder.skip_to(loaded.position, /*is_from_disk=*/true);
  if (loaded.position.batch != 0) recorder.identify_group(rows, /*is_from_disk=*/true);
  if (const auto policy = rows.share_policy()) {
    if (store.has_skipped_rows()) {
      log_info("the disk has batch {} of epoch {}, and the node will fetch the rows of the running group",
               loaded.position.batch, loaded.position.epoch);
    } else {
      log_info("loaded {} connections at batch {} of epoch {}", rows.slots.get_used_count(),
               loaded.position.batch, loaded.position.epoch);
    }
    rows.prefault_tables(*policy);
  }
  return loaded;
}

}  // namespace ftnat::storage
