#include "fleet/checked_json.h"

#include "fleet/address_ledger.h"

namespace ftnat::fleet {

std::string format_checked_json(nlohmann::json value) {
  const std::string checksum = compute_text_digest(value.dump());
  value["checksum"] = checksum;
  return value.dump();
}

nlohmann::json parse_checked_json(const std::string& text) {
  nlohmann::json value = nlohmann::json::parse(text);
  if (!value.contains("checksum")) return value;
  const std::string checksum = value["checksum"];
  value.erase("checksum");
  if (checksum != compute_text_digest(value.dump())) throw std::runtime_error("its checksum is wrong");
  return value;
}

}  // namespace ftnat::fleet
