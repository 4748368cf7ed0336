// Names the firewall rules that cannot do what they say. They are warnings, since a file that has run must
// keep starting its nodes.
#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace ftnat::config {

constexpr std::size_t kMaxRuleWarningCount = 100;

// A sentence for each rule that can never match, or whose destinations are pool addresses although it applies
// to inbound connections. Past kMaxRuleWarningCount, one more counts the rest. Every warning is true, but a
// rule may be missed if it takes several earlier rules to cover one of its directions and protocols, or if
// another earlier rule overlaps it.
std::vector<std::string> find_rule_warnings(const nat::NatSettings& settings);
// Config::warnings, and then those.
std::vector<std::string> find_warnings(const Config& config);

}  // namespace ftnat::config
