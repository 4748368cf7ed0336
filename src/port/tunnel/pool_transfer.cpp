#include "port/tunnel/pool_transfer.h"

#include <algorithm>
#include <utility>

namespace ftnat::port {
namespace {

std::size_t count_pool_chunks(std::size_t address_count) {
  return std::max<std::size_t>((address_count + PoolChunk::kCapacity - 1) / PoolChunk::kCapacity, 1);
}

}  // namespace

std::vector<PoolChunk> split_pool(const AddressSet& pool, std::uint64_t version) {
  std::vector<Ipv4Address> addresses;
  for (const Ipv4Prefix& prefix : pool.get_prefixes()) {
    for (std::uint32_t offset = 0; offset < prefix.get_address_count(); ++offset)
      addresses.push_back({prefix.address.value + offset});
  }
  std::vector<PoolChunk> chunks(count_pool_chunks(addresses.size()),
                                {version, static_cast<std::uint32_t>(addresses.size())});
  for (std::size_t index = 0; index < chunks.size(); ++index) chunks[index].index = index;
  for (std::size_t index = 0; index < addresses.size(); ++index)
    chunks[index / PoolChunk::kCapacity].addresses[index % PoolChunk::kCapacity] = addresses[index];
  return chunks;
}

void PoolAssembler::add_chunk(const PoolChunk& chunk) {
  const std::size_t chunk_count = count_pool_chunks(chunk.pool_address_count);
  if (chunk.version <= version_ || chunk.version < pending_version_ || chunk.index >= chunk_count) return;
  if (std::exchange(pending_version_, chunk.version) != chunk.version) pending_chunks_.clear();
  pending_chunks_[chunk.index] = chunk;
  if (pending_chunks_.size() < chunk_count) return;
  std::vector<Ipv4Prefix> prefixes(chunk.pool_address_count);
  for (std::size_t index = 0; index < prefixes.size(); ++index)
    prefixes[index] = {pending_chunks_[index / PoolChunk::kCapacity].addresses[index % PoolChunk::kCapacity],
                       32};
  pool_ = AddressSet(std::move(prefixes));
  version_ = chunk.version;
}

}  // namespace ftnat::port
