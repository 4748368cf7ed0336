// The static mappings that a running reload is about to remove. They open no connection, so that their rows
// run out. They are local to the primary, and replay does not read them.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/threads.h"
#include "nat/state/connection.h"

namespace ftnat::nat {

class ClosedMappings {
 public:
  // Replaces the set. No worker may be running.
  void close_mappings(std::vector<StaticMapping> mappings) {
    mappings_ = std::move(mappings);
    std::ranges::sort(mappings_, {}, get_fields);
    is_active_.set(true);
  }
  // Empties the set. Workers may be running.
  void reopen_mappings() { is_active_.set(false); }

  [[nodiscard]] bool has_mapping_of(const Connection& connection) const {
    return connection.has_flag(Connection::kStatic) && is_active_.get() &&
           std::ranges::binary_search(
               mappings_,
               Fields(connection.protocol, connection.get_local_endpoint(Side::kInside),
                      connection.get_local_endpoint(Side::kOutside)),
               {}, get_fields);
  }

 private:
  using Fields = std::tuple<packet::Protocol, Endpoint, Endpoint>;
  static Fields get_fields(const StaticMapping& mapping) {
    return {mapping.protocol, mapping.inside, mapping.external};
  }

  std::vector<StaticMapping> mappings_;  // Sorted.
  Relaxed<bool> is_active_;
};

}  // namespace ftnat::nat
