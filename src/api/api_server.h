// The admin commands as JSON over HTTPS. `POST /v1/subscriber` with the body {"address": "100.64.0.5"} is the
// admin request {"command": "subscriber", "address": "100.64.0.5", "should_forward": true}. Only the commands
// and members of packaging/openapi.json pass.
#pragma once

#include "admin/admin_server.h"
#include "api/https_server.h"
#include "config/config.h"

namespace ftnat::api {

// Null unless the file has an API.
std::unique_ptr<HttpsServer> start_api_server(const config::Config& config, NodeIndex self,
                                              const admin::AdminHandler& handler);
// Empty unless the file has an API whose certificates or key cannot be loaded.
std::string find_api_file_error(const config::Config& config);

}  // namespace ftnat::api
