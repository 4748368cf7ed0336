#include "recovery/snapshot_reader.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::recovery {
namespace {

std::vector<Bytes> split_chunks(Bytes bytes) {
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
  return chunks;
}

}  // namespace

SnapshotError describe_invalid_chunk(std::uint64_t index) {
  return SnapshotError(
      fmt::format("snapshot chunk {} is missing, corrupt or of another format version", index));
}

SnapshotInfo read_snapshot_info(const nat::NatState& state, Bytes start_chunk) {
  const auto info = parse_snapshot_info(start_chunk);
  if (!info || info->position.batch == 0 || info->position.batch > kMaxBatchIndex ||
      info->policy_batch > info->position.batch) {
    throw describe_invalid_chunk(0);
  }
  if (info->connection_end_slot > state.connections.get_slot_count())
    throw SnapshotError("the snapshot is of a larger nat.max_connections");
  return *info;
}

std::shared_ptr<nat::Policy> read_snapshot_policy(const nat::NatState& state, Bytes start_chunk) try {
  const Chunk chunk = parse_chunk(start_chunk).value();
  const auto previous = state.share_policy();
  auto data = nat::decode_policy(get_policy_bytes(chunk), previous.get());
  if (!data) throw describe_invalid_chunk(0);
  const SnapshotInfo info = parse_snapshot_info(start_chunk).value();
  if (!fits_layout(info, state.layout))
    throw SnapshotError("the snapshot is of other nat.inside_prefixes or another nat.port_block_size");
  auto policy =
      std::make_shared<nat::Policy>(state.layout, std::move(*data), state.share_last_policy().get());
  policy->set_batch(info.policy_batch);
  return policy;
} catch (const InputError& error) {
  throw SnapshotError(error.what());
}

nat::StagedRules read_staged_rules(Bytes start_chunk) {
  const Bytes bytes = get_policy_bytes(parse_chunk(start_chunk).value());
  const auto rules = nat::StagedRules::decode(bytes.subspan(nat::get_encoded_policy_size(bytes)));
  if (!rules) throw describe_invalid_chunk(0);
  return *rules;
}

void read_row_chunks(Bytes snapshot, std::size_t thread_count, std::span<const int> cpus,
                     const std::function<bool(Bytes)>& read_rows) {
  const std::vector<Bytes> chunks = split_chunks(snapshot);
  std::atomic<std::size_t> next_index = 1;
  std::atomic<std::size_t> invalid_index = 0;
  run_on_threads(std::min(thread_count, chunks.size() / 64 + 1), cpus, [&](std::size_t) {
    for (std::size_t index = 0; invalid_index == 0 && (index = next_index++) < chunks.size();) {
      const auto chunk = parse_chunk(chunks[index]);
      const bool is_last = index + 1 == chunks.size();
      if (!chunk || chunk->header.index != index ||
          chunk->header.kind != (is_last ? ChunkKind::kEnd : ChunkKind::kRows) ||
          (!is_last && !read_rows(chunk->payload))) {
        invalid_index = index;
      }
    }
  });
  if (invalid_index != 0) throw describe_invalid_chunk(invalid_index);
}

}  // namespace ftnat::recovery
