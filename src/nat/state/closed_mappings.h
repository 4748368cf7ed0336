// The static mappings that a running reload is about to remove. They open no connection, so that their rows
// run out. Meanwhile the inside endpoints and the port blocks of the mappings that it adds get no dynamic
// mapping, which would make the reload fail after it has ended connections. All of this is local to the
// primary, and replay does not read it.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/threads.h"
#include "nat/state/connection.h"

namespace ftnat::nat {

class ClosedMappings {
 public:
  // What the added mappings need.
  struct Additions {
    std::vector<std::pair<packet::Protocol, Endpoint>> inside_endpoints;
    std::vector<std::uint32_t> blocks;
  };

  // Replaces the set. No worker may be running.
  void close_mappings(std::vector<StaticMapping> mappings, Additions additions = {}) {
    additions_ = std::move(additions);
    std::ranges::sort(additions_.inside_endpoints);
    std::ranges::sort(additions_.blocks);
    mappings_ = std::move(mappings);
    std::ranges::sort(mappings_, {}, get_fields);
    is_active_.set(true);
  }
  // Empties the set. Workers may be running.
  void reopen_mappings() { is_active_.set(false); }

  [[nodiscard]] bool is_active() const { return is_active_.get(); }
  [[nodiscard]] bool has_mapping_of(const Connection& connection) const {
    return connection.has_flag(Connection::kStatic) && is_active_.get() &&
           std::ranges::binary_search(
               mappings_,
               Fields(connection.protocol, connection.get_local_endpoint(Side::kInside),
                      connection.get_local_endpoint(Side::kOutside)),
               {}, get_fields);
  }
  [[nodiscard]] bool has_added_endpoint(packet::Protocol protocol, Endpoint inside) const {
    return is_active_.get() &&
           std::ranges::binary_search(additions_.inside_endpoints, std::pair(protocol, inside));
  }
  [[nodiscard]] bool has_block(std::uint32_t block) const {
    return is_active_.get() && std::ranges::binary_search(additions_.blocks, block);
  }

 private:
  using Fields = std::tuple<packet::Protocol, Endpoint, Endpoint>;
  static Fields get_fields(const StaticMapping& mapping) {
    return {mapping.protocol, mapping.inside, mapping.external};
  }

  std::vector<StaticMapping> mappings_;  // Sorted.
  Additions additions_;                  // Sorted.
  Relaxed<bool> is_active_;
};

}  // namespace ftnat::nat
