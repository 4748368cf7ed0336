// The values of RoleStatus::reason on which a fleet acts.
#pragma once

#include <string>

namespace ftnat::group {

inline std::string describe_lossy_link(const std::string& node_name) {
  return "a peer's link to " + node_name + " loses packets";
}

}  // namespace ftnat::group
