#include "recovery/snapshot_loader.h"

#include "base/background_yield.h"
#include "recovery/migration/version4_rows.h"

namespace ftnat::recovery {

bool SnapshotLoader::load_chunk(Bytes bytes) {
  const auto chunk = parse_chunk(bytes);
  if (!chunk || chunk->header.index != chunk_index_) throw describe_invalid_chunk(chunk_index_);
  if (chunk_index_ == 0) {
    version_ = chunk->header.version;
    load_start(bytes);
  } else if (chunk->header.kind == ChunkKind::kEnd) {
    return true;
  } else if (chunk->header.kind != ChunkKind::kRows || !load_rows(chunk->payload)) {
    throw describe_invalid_chunk(chunk_index_);
  }
  ++chunk_index_;
  return false;
}

std::uint64_t SnapshotLoader::load_rows_chunk(Bytes bytes, bool has_yields) const {
  const auto chunk = parse_chunk(bytes);
  if (!chunk || chunk->header.kind != ChunkKind::kRows || !load_rows(chunk->payload, has_yields))
    throw SnapshotError("a snapshot chunk is corrupt or of another format version");
  return chunk->header.index;
}

void SnapshotLoader::load_snapshot(Bytes bytes, std::size_t thread_count, std::span<const int> cpus) {
  load_chunk(bytes);
  read_row_chunks(bytes, thread_count, cpus, [this](Bytes payload) { return load_rows(payload); });
}

void SnapshotLoader::load_start(Bytes bytes) {
  info_ = read_snapshot_info(state_, bytes);
  const auto policy = read_snapshot_policy(state_, bytes);
  if (info_.base_batch == 0) state_.clear();
  if (policy->get_address_count() < state_.pool.get_address_count()) throw describe_invalid_chunk(0);
  state_.counters.reset_rule_counters();  // A snapshot leaves out the counters that are zero.
  state_.rule_stage.set_rules(read_staged_rules(bytes));
  state_.install_policy(policy);
  // A migration has not committed the tables that depend on the policy.
  if (version_ <= version4::kVersion) state_.prefault_tables(*policy);
  state_.slots.extend_to(info_.connection_end_slot);
  state_.bindings.snapshot_batch.set(info_.position.batch);
}

bool SnapshotLoader::load_rows(Bytes payload, bool has_yields) const {
  if (version_ <= version4::kVersion) return version4::restore_rows(state_, payload, info_.position.batch);
  constexpr std::size_t kRowsPerYield = 512;
  std::size_t row_count = 0;
  return visit_entries(state_, payload,
                       [&]<class Table>(std::uint8_t, Table& table, std::uint32_t end_slot,
                                        std::uint32_t slot, const std::uint8_t* row) {
                         if (slot >= end_slot) return false;
                         if (has_yields && ++row_count % kRowsPerYield == 0) yield_to_foreground();
                         prefetch_for_write(table.locate(std::min(slot + 32, end_slot - 1)));
                         table.restore(slot, load_unaligned<typename Table::RowType>(row),
                                       info_.position.batch);
                         return true;
                       });
}

}  // namespace ftnat::recovery
