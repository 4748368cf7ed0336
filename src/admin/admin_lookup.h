#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/config.h"

namespace ftnat::admin {

// Answers the command `lookup` from the audit trail of node `self`.
nlohmann::json look_up_holdings(const config::Config& config, NodeIndex self, const nlohmann::json& request);

}  // namespace ftnat::admin
