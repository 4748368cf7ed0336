#include "nat/state/mapping_table.h"

namespace ftnat::nat {

std::uint32_t MappingTable::count_terminated(const MappingKey& key) const {
  const auto element = find_element(key);
  return element ? terminated_counts_[element->bucket][element->index] : 0;
}

void MappingTable::add_terminated(const MappingKey& key, int change) {
  const Element element = find_element(key).value();
  terminated_counts_[element.bucket][element.index] += change;
}

}  // namespace ftnat::nat
