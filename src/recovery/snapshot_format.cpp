#include "recovery/snapshot_format.h"

#include <xxh_x86dispatch.h>  // Selects the widest vectors of the processor. The hashes are the same.

#include <algorithm>
#include <memory>
#include <utility>

#include "log/batch.h"

namespace ftnat::recovery {
namespace {

std::uint64_t compute_checksum(Bytes chunk) {
  return XXH3_64bits(chunk.data() + sizeof(ChunkHeader::checksum),
                     chunk.size() - sizeof(ChunkHeader::checksum));
}

}  // namespace

std::optional<Chunk> parse_chunk(Bytes bytes) {
  if (bytes.size() < sizeof(ChunkHeader)) return std::nullopt;
  const auto header = load_unaligned<ChunkHeader>(bytes.data());
  if (header.version < log::kOldestParsedFormatVersion || header.version > kSnapshotFormatVersion ||
      header.size_bytes < sizeof header || header.size_bytes > bytes.size() ||
      header.checksum != compute_checksum(bytes.first(header.size_bytes))) {
    return std::nullopt;
  }
  return Chunk{header, bytes.first(header.size_bytes).subspan(sizeof header)};
}

void finish_chunk(ChunkKind kind, std::uint64_t index, MutableBytes chunk) {
  const ChunkHeader header{
      .size_bytes = static_cast<std::uint32_t>(chunk.size()), .kind = kind, .index = index};
  std::ranges::copy(get_object_bytes(header), chunk.begin());
  std::ranges::copy(get_object_bytes(compute_checksum(chunk)), chunk.begin());
}

ChunkHeader renumber_chunk(Bytes chunk, std::uint64_t index) {
  auto header = load_unaligned<ChunkHeader>(chunk.data());
  if (std::exchange(header.index, index) == index) return header;
  const std::unique_ptr<XXH3_state_t, XXH_errorcode (*)(XXH3_state_t*)> state(XXH3_createState(),
                                                                              XXH3_freeState);
  if (!state) throw std::bad_alloc();
  XXH3_64bits_reset(state.get());
  for (const Bytes part :
       {get_object_bytes(header).subspan(sizeof header.checksum), chunk.subspan(sizeof header)})
    XXH3_64bits_update(state.get(), part.data(), part.size());
  header.checksum = XXH3_64bits_digest(state.get());
  return header;
}

std::optional<SnapshotInfo> parse_snapshot_info(Bytes bytes) {
  const auto chunk = parse_chunk(bytes);
  if (!chunk || chunk->header.kind != ChunkKind::kStart) return std::nullopt;
  const std::size_t size_bytes = get_snapshot_info_size(chunk->header.version);
  if (chunk->payload.size() < size_bytes) return std::nullopt;
  std::array<std::uint8_t, sizeof(SnapshotInfo)> info{};
  std::ranges::copy(chunk->payload.first(size_bytes), info.begin());
  return load_unaligned<SnapshotInfo>(info.data());
}

std::uint64_t compute_layout_hash(const nat::UnloggedSettings& settings) {
  auto prefixes = settings.inside_prefixes;
  std::ranges::sort(prefixes);
  std::vector<std::uint32_t> words{settings.port_block_size};
  for (const Ipv4Prefix& prefix : prefixes) words.insert(words.end(), {prefix.address.value, prefix.length});
  return XXH3_64bits(words.data(), words.size() * sizeof words[0]);
}

}  // namespace ftnat::recovery
