// Installs the fence of switch_filter.bpf.c on a Linux switch. It stays after the process exits.
#pragma once

#include <string>
#include <vector>

#include "base/types.h"

namespace ftnat::attach {

// Attaches one filter, whose highest epoch is 0, to all of `interfaces`. It replaces the group's earlier
// filter on them.
void attach_switch_filter(std::uint8_t group_id, const std::vector<std::string>& interfaces);
void detach_switch_filter(std::uint8_t group_id, const std::vector<std::string>& interfaces);

}  // namespace ftnat::attach
