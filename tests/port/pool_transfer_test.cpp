#include "port/tunnel/pool_transfer.h"

#include <gtest/gtest.h>

namespace ftnat::port {
namespace {

TEST(PoolTransfer, AdoptsOnlyTheNewestCompletePool) {
  const AddressSet old_pool = parse_address_set("198.18.0.0/22").value();
  const AddressSet new_pool = parse_address_set("198.18.0.7/32,198.18.4.0/22").value();
  const std::vector<PoolChunk> old_chunks = split_pool(old_pool, 1);
  const std::vector<PoolChunk> new_chunks = split_pool(new_pool, 3);
  PoolAssembler assembler;
  for (const PoolChunk& chunk : old_chunks) assembler.add_chunk(chunk);
  for (std::size_t index = new_chunks.size(); index-- > 0;) {
    EXPECT_EQ(assembler.get_version(), 1);
    EXPECT_EQ(assembler.get_pool(), old_pool);
    assembler.add_chunk(split_pool(old_pool, 2).at(index));
    for (int copy = 0; copy < 2; ++copy) assembler.add_chunk(new_chunks[index]);
  }
  EXPECT_EQ(assembler.get_pool(), new_pool);
  assembler.add_chunk(split_pool({}, 4).at(0));
  EXPECT_EQ(assembler.get_version(), 4);
  EXPECT_TRUE(assembler.get_pool().is_empty());
}

}  // namespace
}  // namespace ftnat::port
