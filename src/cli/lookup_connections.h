// `ftnat lookup --remote`.
#pragma once

#include "audit/lookup_request.h"
#include "cli/operator_options.h"

namespace ftnat::cli {

// Prints the answer, and returns it. It reads `directory` if that is set. Otherwise a running node asks all
// nodes, or if none runs on this host it reads their directories here. `request` has "remote".
nlohmann::json look_up_connections(const OperatorOptions& options, const std::filesystem::path& directory,
                                   const audit::LookupRequest& arguments, nlohmann::json request);

}  // namespace ftnat::cli
