// Carries the on-link pool, draining addresses included, from the nodes to a gateway. No I/O and no clock.
#pragma once

#include <map>

#include "base/address_set.h"
#include "port/tunnel/protocol.h"

namespace ftnat::port {

// At least one chunk, also for an empty pool.
std::vector<PoolChunk> split_pool(const AddressSet& pool, std::uint64_t version);

// For one session.
class PoolAssembler {
 public:
  void add_chunk(const PoolChunk& chunk);

  // Of the last complete pool, or 0.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] const AddressSet& get_pool() const { return pool_; }

 private:
  std::uint64_t version_ = 0;
  AddressSet pool_;
  std::uint64_t pending_version_ = 0;
  std::map<std::uint32_t, PoolChunk> pending_chunks_;  // By index.
};

}  // namespace ftnat::port
