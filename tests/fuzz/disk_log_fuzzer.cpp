// Edits a valid log on disk, repairs its checksums and loads it. A state that loads must be one that a
// snapshot can carry. The input is a list of edits: a batch, a 16-bit offset and a byte.
#include "recovery/snapshot_loader.h"
#include "tests/recovery/random_primary.h"
#include "tests/recovery/record_parts.h"
#include "tests/recovery/store_writer.h"

namespace ftnat {
namespace {

using Batches = std::vector<std::vector<std::uint8_t>>;

nat::NatLayout get_layout() { return RandomPrimary::create_layout(4032, nat::Filtering::kAddressDependent); }

// With every part of a record, and some batches after a recovery.
Batches create_batches() {
  RandomPrimary primary(get_layout(), 1);
  Batches batches;
  std::uint16_t parts = 0;
  const auto add_batch = [&](log::BatchView batch) {
    nat::append_disk_batch(batch, batches.emplace_back());
    parts |= collect_record_parts(batch);
  };
  add_batch(primary.log.get_batch(1));
  while (parts != kAllRecordParts || primary.state.pool.get_quarantined_group_count() == 0)
    primary.run_step(add_batch);
  for (int step = 0; step < 5; ++step) primary.run_step(add_batch);
  return batches;
}

// policy_fuzzer covers the barriers.
void edit_batches(Batches& batches, Bytes edits) {
  constexpr std::size_t kMaxEditCount = 4;
  for (std::size_t offset = 0; offset + 4 <= std::min(edits.size(), 4 * kMaxEditCount); offset += 4) {
    auto& batch = batches[edits[offset] % batches.size()];
    const auto header = load_unaligned<log::BatchHeader>(batch.data());
    const auto body = std::span(batch).subspan(sizeof header);
    if (body.empty() || header.kind == log::BatchKind::kPolicy) continue;
    body[load_unaligned<std::uint16_t>(&edits[offset + 1]) % body.size()] = edits[offset + 3];
    log::finish_batch(header, batch);
  }
}

void load_batches(const Batches& batches) {
  nat::NatState state(get_layout(), 1);
  recovery::LogApplier applier(state);
  for (const auto& bytes : batches) {
    const auto batch = log::BatchView::parse(bytes);
    if (!batch) return;
    std::vector<nat::NatEvent> events;
    nat::extract_events(*batch, events);
    if (!applier.apply_batches({&*batch, 1})) return;
  }
  recovery::SnapshotScanner scanner(
      state, 0, {.position = log::BatchView(batches.back().data()).get_header().position});
  nat::NatState copy(get_layout(), 1);
  recovery::SnapshotLoader(copy).load_snapshot(scan_snapshot(scanner));
  FTNAT_ASSERT(copy.rebuild_derived_state(1) && copy.compute_digest() == state.compute_digest());
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const ftnat::Batches original = ftnat::create_batches();
  ftnat::Batches batches = original;
  ftnat::edit_batches(batches, {data, size});
  ftnat::load_batches(batches);
  return 0;
}
