#include "base/directory_owner.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

namespace ftnat {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeName, name, address)

bool DirectoryOwner::has_other_key(const DirectoryOwner& other) const {
  const auto is_common = [&](const std::string& id) {
    return id == other.key_id || std::ranges::count(other.accepted_key_ids, id) != 0;
  };
  return !key_id.empty() && !other.key_id.empty() && !is_common(key_id) &&
         std::ranges::none_of(accepted_key_ids, is_common);
}

std::string encode_directory_owner(const DirectoryOwner& owner) {
  nlohmann::json object = {{"key_id", owner.key_id}, {"nodes", owner.nodes}, {"self", owner.self}};
  if (owner.group_id != 0) object["group_id"] = fmt::format("{:016x}", owner.group_id);
  if (!owner.file_identity.empty()) object["file_identity"] = owner.file_identity;
  if (!owner.accepted_key_ids.empty()) object["accepted_key_ids"] = owner.accepted_key_ids;
  return object.dump() + "\n";
}

std::optional<DirectoryOwner> decode_directory_owner(std::string_view text) try {
  const auto object = nlohmann::json::parse(text);
  DirectoryOwner owner{.key_id = object.at("key_id"),
                       .nodes = object.at("nodes"),
                       .self = object.at("self"),
                       .file_identity = object.value("file_identity", ""),
                       .accepted_key_ids = object.value("accepted_key_ids", std::vector<std::string>())};
  const std::string digits = object.value("group_id", "0");
  const char* const end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, owner.group_id, 16).ptr != end) return std::nullopt;
  return owner;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace ftnat
