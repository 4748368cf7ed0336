// The JSON files of an agent or a gateway. One machine's file can outrank etcd, so a flipped bit must not
// pass for a newer version.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace ftnat::fleet {

// The object `value`, with a member "checksum" over the others.
std::string format_checked_json(nlohmann::json value);
// Returns the other members. Throws std::runtime_error or nlohmann::json::exception if `text` is damaged. A
// file of release 0.5.0 has no checksum.
nlohmann::json parse_checked_json(const std::string& text);

}  // namespace ftnat::fleet
