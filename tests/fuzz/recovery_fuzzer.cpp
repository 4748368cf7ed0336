// Edits a valid snapshot and the log after it, repairs their checksums, and loads, replays and runs the
// result. The input is a list of edits: a 16-bit offset and a byte.
#include "base/errors.h"
#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "recovery/snapshot_diff.h"
#include "recovery/snapshot_loader.h"
#include "tests/recovery/sample_history.h"

namespace ftnat {
namespace {

using Buffer = std::vector<std::uint8_t>;

struct Sample {
  Buffer earlier_snapshot;  // Never edited.
  std::vector<Buffer> chunks;
  std::vector<Buffer> batches;
};

Sample create_sample() {
  Sample sample;
  SampleHistory history;
  history.run_batch();
  sample.earlier_snapshot = history.take_snapshot(0);
  history.run_batch();
  const Buffer snapshot = history.take_snapshot(0);
  for (Bytes rest = snapshot; !rest.empty(); rest = rest.subspan(sample.chunks.back().size())) {
    sample.chunks.emplace_back(rest.begin(),
                               rest.begin() + load_unaligned<recovery::ChunkHeader>(rest.data()).size_bytes);
  }
  const auto add_batch = [&](log::BatchView batch) {
    sample.batches.emplace_back(batch.get_bytes().begin(), batch.get_bytes().end());
  };
  add_batch(history.run_batch());
  history.nat.reload(history.nat.get_state().get_policy().get_settings());
  log::BatchLog& log = history.nat.get_log();
  for (const BatchIndex index : {log.get_last_batch() - 1, log.get_last_batch()})
    add_batch(log.get_batch(index));
  add_batch(history.run_batch());
  return sample;
}

void edit_sample(Sample& sample, Bytes edits) {
  std::vector<std::uint8_t*> bytes;
  for (Buffer& chunk : sample.chunks) {
    for (std::uint8_t& byte : std::span(chunk).subspan(sizeof(recovery::ChunkHeader))) bytes.push_back(&byte);
  }
  for (Buffer& batch : sample.batches) {
    for (std::uint8_t& byte : std::span(batch).subspan(sizeof(log::BatchHeader))) bytes.push_back(&byte);
  }
  constexpr std::size_t kMaxEditCount = 8;
  for (std::size_t offset = 0; offset + 3 <= std::min(edits.size(), 3 * kMaxEditCount); offset += 3) {
    *bytes[load_unaligned<std::uint16_t>(&edits[offset]) % bytes.size()] = edits[offset + 2];
  }
  for (Buffer& chunk : sample.chunks) {
    const auto header = load_unaligned<recovery::ChunkHeader>(chunk.data());
    recovery::finish_chunk(header.kind, header.index, chunk);
  }
  for (Buffer& batch : sample.batches)
    log::finish_batch(load_unaligned<log::BatchHeader>(batch.data()), batch);
}

// Loads the snapshot into an empty state, or as a diff into the state of the earlier snapshot.
bool load_sample(nat::NatState& state, const Sample& sample, bool uses_diff) try {
  Buffer snapshot;
  for (const Buffer& chunk : sample.chunks) snapshot.insert(snapshot.end(), chunk.begin(), chunk.end());
  recovery::SnapshotLoader(state).load_snapshot(uses_diff ? sample.earlier_snapshot : snapshot);
  const bool is_valid = state.rebuild_derived_state(1);
  if (!uses_diff) return is_valid;
  const recovery::ReplayOptions options;
  recovery::SnapshotDiff diff(state);
  diff.compute(snapshot, 1);
  return diff.apply([&]() -> const recovery::ReplayOptions& { return options; });
} catch (const recovery::SnapshotError&) {
  return false;
}

void recover_from(const Sample& sample, bool uses_diff) {
  nat::StandaloneNat nat(SampleHistory::get_layout());
  nat::NatState& state = nat.get_state();
  if (!load_sample(state, sample, uses_diff)) return;
  for (const Buffer& bytes : sample.batches) {
    const auto batch = log::BatchView::parse(bytes);
    if (!batch) return;
    std::vector<nat::NatEvent> events;
    nat::extract_events(*batch, events);
    Buffer stripped;
    nat::append_disk_batch(*batch, stripped);
    FTNAT_ASSERT(log::BatchView::parse(stripped));
    recovery::fold_counters(state.counters, {&*batch, 1});
    if (!recovery::Replayer(state).replay({&*batch, 1})) return;
  }
  nat.resume(
      {1, std::max<BatchIndex>(recovery::parse_snapshot_info(sample.chunks[0]).value().position.batch, 100)});
  for (const int time_ms : {10'000, 20'000}) nat.advance_time(GroupTimeMs{time_ms});
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const ftnat::Sample original = ftnat::create_sample();
  ftnat::Sample sample = original;
  ftnat::edit_sample(sample, {data, size});
  for (const bool uses_diff : {false, true}) ftnat::recover_from(sample, uses_diff);
  return 0;
}
