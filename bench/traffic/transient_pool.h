// One thread's connections that are opening or closing. Each keeps its address until it is removed.
#pragma once

#include <deque>

#include "bench/traffic/connection.h"

namespace ftnat::bench {

class TransientPool {
 public:
  // Up to expected_count connections cause no page fault.
  explicit TransientPool(std::size_t expected_count) {
    free_connections_.resize(expected_count + kChunkSize);
    free_connections_.clear();
    while (free_connections_.size() < expected_count) add_chunk();
  }

  Connection& add_connection(const Connection& connection) {
    if (free_connections_.empty()) add_chunk();
    Connection& transient = *free_connections_.back();
    free_connections_.pop_back();
    return transient = connection;
  }
  void remove_connection(Connection& connection) {
    connection.id = 0;
    free_connections_.push_back(&connection);
  }
  [[nodiscard]] std::size_t get_count() const {
    return chunks_.size() * kChunkSize - free_connections_.size();
  }

 private:
  static constexpr std::size_t kChunkSize = 32'768;  // One huge page.

  void add_chunk() {
    const LargeArray<Connection>& chunk = chunks_.emplace_back(kChunkSize);
    chunk.prefault();
    for (std::size_t index = kChunkSize; index > 0; --index) free_connections_.push_back(&chunk[index - 1]);
  }

  std::deque<LargeArray<Connection>> chunks_;
  std::vector<Connection*> free_connections_;  // A stack: the one removed last is still in the cache.
};

}  // namespace ftnat::bench
