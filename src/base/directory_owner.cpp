#include "base/directory_owner.h"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

namespace ftnat {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeName, name, address)

std::string encode_directory_owner(const DirectoryOwner& owner) {
  nlohmann::json object = {{"key_id", owner.key_id}, {"nodes", owner.nodes}, {"self", owner.self}};
  if (owner.group_id != 0) object["group_id"] = fmt::format("{:016x}", owner.group_id);
  if (!owner.file_identity.empty()) object["file_identity"] = owner.file_identity;
  return object.dump() + "\n";
}

std::optional<DirectoryOwner> decode_directory_owner(std::string_view text) try {
  const auto object = nlohmann::json::parse(text);
  DirectoryOwner owner{.key_id = object.at("key_id"),
                       .nodes = object.at("nodes"),
                       .self = object.at("self"),
                       .file_identity = object.value("file_identity", "")};
  const std::string digits = object.value("group_id", "0");
  const char* const end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, owner.group_id, 16).ptr != end) return std::nullopt;
  return owner;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace ftnat
