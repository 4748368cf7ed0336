// The differences between two sets of [nat] and [firewall] settings, as `ftnat reload` prints them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "nat/policy/settings.h"

namespace ftnat::config {

struct SettingChange {
  std::string key;  // Such as "nat.timeouts.udp", "nat.class[business].pool" or "firewall.rule[2]".
  std::optional<std::string> before;  // Empty for an added list element, whose key has its new index.
  std::optional<std::string> after;   // Empty for a removed list element, whose key has its old index.
  bool operator==(const SettingChange&) const = default;
};

// Changed numbers come first, then removals, then additions. A list element that was edited or moved is both
// removed and added. The result is empty only if before == after.
std::vector<SettingChange> find_setting_changes(const nat::NatSettings& before,
                                                const nat::NatSettings& after);

}  // namespace ftnat::config
