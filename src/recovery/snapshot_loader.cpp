#include "recovery/snapshot_loader.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat {
namespace {

SnapshotError describe_invalid_chunk(std::uint64_t index) {
  return SnapshotError(
      fmt::format("snapshot chunk {} is missing, corrupt or of another format version", index));
}

}  // namespace

bool SnapshotLoader::load_chunk(Bytes bytes) {
  const auto chunk = parse_chunk(bytes);
  if (!chunk || chunk->header.index != chunk_index_) throw describe_invalid_chunk(chunk_index_);
  if (chunk_index_ == 0) {
    load_start(bytes, chunk->payload);
  } else if (chunk->header.kind == ChunkKind::kEnd) {
    return true;
  } else if (chunk->header.kind != ChunkKind::kRows || !load_rows(chunk->payload)) {
    throw describe_invalid_chunk(chunk_index_);
  }
  ++chunk_index_;
  return false;
}

void SnapshotLoader::load_snapshot(Bytes bytes, std::size_t thread_count, std::span<const int> cpus) {
  std::vector<Bytes> chunks;
  while (!bytes.empty()) {
    const std::size_t size_bytes =
        bytes.size() < sizeof(ChunkHeader) ? 0 : load_unaligned<ChunkHeader>(bytes.data()).size_bytes;
    if (size_bytes < sizeof(ChunkHeader) || size_bytes > bytes.size())
      throw describe_invalid_chunk(chunks.size());
    chunks.push_back(bytes.first(size_bytes));
    bytes = bytes.subspan(size_bytes);
  }
  if (chunks.size() < 2) throw describe_invalid_chunk(chunks.size());
  load_chunk(chunks.front());
  std::atomic<std::size_t> next_index = 1;
  std::atomic<std::size_t> invalid_index = 0;
  run_on_threads(std::min(thread_count, chunks.size() / 64 + 1), cpus, [&](std::size_t) {
    for (std::size_t index = 0; invalid_index == 0 && (index = next_index++) + 1 < chunks.size();) {
      const auto chunk = parse_chunk(chunks[index]);
      if (!chunk || chunk->header.index != index || chunk->header.kind != ChunkKind::kRows ||
          !load_rows(chunk->payload)) {
        invalid_index = index;
      }
    }
  });
  chunk_index_ = chunks.size() - 1;
  if (invalid_index != 0) throw describe_invalid_chunk(invalid_index);
  if (!load_chunk(chunks.back())) throw describe_invalid_chunk(chunks.size());
}

void SnapshotLoader::load_start(Bytes bytes, Bytes payload) {
  const auto info = parse_snapshot_info(bytes);
  auto data = info ? decode_policy(payload.subspan(sizeof *info)) : std::nullopt;
  if (!info || !data || info->position.batch == 0 || info->position.batch > kMaxBatchIndex ||
      info->policy_batch > info->position.batch) {
    throw describe_invalid_chunk(0);
  }
  if (info->layout_hash != compute_layout_hash(state_.layout) ||
      info->connection_end_slot > state_.connections.get_slot_count()) {
    throw SnapshotError(
        "the snapshot is of other nat.inside_prefixes, nat.port_block_size or nat.max_connections");
  }
  info_ = *info;
  std::shared_ptr<Policy> policy;
  try {
    policy = std::make_shared<Policy>(state_.layout, std::move(*data));
  } catch (const InputError& error) {
    throw SnapshotError(error.what());
  }
  policy->set_batch(info_.policy_batch);
  if (info_.base_batch == 0) state_.clear();
  if (policy->get_address_count() < state_.pool.get_address_count()) throw describe_invalid_chunk(0);
  state_.counters.reset_rule_counters();  // A snapshot leaves out the counters that are zero.
  state_.install_policy(policy);
  state_.extend_loaded_slots(info_.connection_end_slot);
}

bool SnapshotLoader::load_rows(Bytes payload) const {
  constexpr std::size_t kRowOffset = 1 + sizeof(std::uint32_t);
  while (!payload.empty()) {
    std::size_t entry_bytes = 0;
    state_.visit_table(payload[0], [&]<class Table>(Table& table, std::uint32_t end_slot) {
      using Row = typename Table::RowType;
      if (payload.size() < kRowOffset + sizeof(Row)) return;
      const auto slot = load_unaligned<std::uint32_t>(&payload[1]);
      if (slot >= end_slot) return;
      prefetch_for_write(table.locate(std::min(slot + 16, end_slot - 1)));
      table.restore(slot, load_unaligned<Row>(&payload[kRowOffset]), info_.position.batch);
      entry_bytes = kRowOffset + sizeof(Row);
    });
    if (entry_bytes == 0) return false;
    payload = payload.subspan(entry_bytes);
  }
  return true;
}

}  // namespace ftnat
