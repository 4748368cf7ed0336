// The part of a policy change that empties the static mappings which it removes, since a policy batch needs
// every static row to have its mapping. It also empties the inside endpoints of the added mappings that
// displace dynamic ones. It closes those endpoints to new connections, ends their connections, and waits
// until the sweeper has removed those rows, when no node can emit by them any more.
#pragma once

#include "primary/operator_change.h"

namespace ftnat::primary {

class MappingRemoval final : public OperatorChange {
 public:
  // The workers are paused. The endpoints stay closed until this object's destruction.
  MappingRemoval(LogWriter& writer, nat::NatState& rows, const nat::Policy& policy,
                 const std::vector<nat::StaticMapping>& displacing_mappings);
  ~MappingRemoval() override { rows_.closed_mappings.reopen_mappings(); }

  // Needs running workers. Returns nothing once the mappings have no row.
  std::optional<MonotonicNs> step(MonotonicNs now_ns) override;

 private:
  // These two return whether they have advanced their index.
  bool end_connections(nat::Executor& executor, GroupTimeMs now_ms);
  bool skip_empty_mappings();

  nat::NatState& rows_;
  std::vector<nat::StaticMapping> mappings_;  // The removed and the displacing ones.
  const std::uint32_t end_slot_;              // No later slot gets a row of the mappings.
  std::uint32_t next_slot_ = 0;
  std::size_t empty_mapping_count_ = 0;
  std::optional<MonotonicNs> progress_ns_;  // When an index last advanced.
};

}  // namespace ftnat::primary
