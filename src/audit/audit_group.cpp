#include "audit/audit_group.h"

#include <fmt/format.h>
#include <sodium.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files.h"

namespace ftnat::audit {
namespace {

constexpr std::string_view kLabelName = "group.json";
constexpr std::string_view kArchivePrefix = "before-";
constexpr std::size_t kMaxLabelBytes = std::size_t{1} << 30;

// A corrupt digit leaves valid JSON, which would name another group or port.
std::uint64_t compute_label_checksum(const nlohmann::json& label) {
  const std::string text = label.at("id").dump() + label.at("static_ports").dump();
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace

AuditGroup describe_audit_group(Bytes hash_key, std::span<const nat::StaticMapping> static_mappings) {
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), hash_key.data(), hash_key.size(), nullptr, 0);
  AuditGroup group{.id = load_unaligned<GroupId>(hash.data())};
  for (const nat::StaticMapping& mapping : static_mappings) {
    if (!mapping.is_static_address())
      group.static_ports.insert({mapping.external, mapping.protocol, mapping.extra_port_count});
  }
  return group;
}

std::optional<AuditGroup> read_group_label(const std::filesystem::path& directory) try {
  if (!std::filesystem::exists(directory / kLabelName)) return std::nullopt;
  const auto label = nlohmann::json::parse(read_input_file(directory / kLabelName, kMaxLabelBytes));
  if (label.at("checksum") != compute_label_checksum(label)) return std::nullopt;
  AuditGroup group{.id = label.at("id")};
  for (const nlohmann::json& ports : label.at("static_ports")) {
    group.static_ports.insert({{{ports.at(0)}, ports.at(1)},
                               ports.at(2),
                               ports.size() > 3 ? ports[3].get<std::uint16_t>() : std::uint16_t{0}});
  }
  return group;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

void write_group_label(const std::filesystem::path& directory, const AuditGroup& group) {
  nlohmann::json ports = nlohmann::json::array();
  for (const auto& [first, protocol, extra_port_count] : group.static_ports) {
    ports.push_back({first.address.value, first.port, protocol});
    if (extra_port_count != 0) ports.back().push_back(extra_port_count);
  }
  nlohmann::json label{{"id", group.id}, {"static_ports", ports}};
  label["checksum"] = compute_label_checksum(label);
  replace_file(directory / kLabelName, label.dump(), 0640);
}

std::optional<DirectoryOwner> read_trail_owner(const std::filesystem::path& directory) try {
  return decode_directory_owner(read_input_file(directory / kOwnerFileName, kMaxLabelBytes));
} catch (const InputError&) {
  return std::nullopt;
}

void write_trail_owner(const std::filesystem::path& directory, const DirectoryOwner& owner) {
  if (read_trail_owner(directory) != owner)
    replace_file(directory / kOwnerFileName, encode_directory_owner(owner), 0640);
}

std::vector<std::filesystem::path> list_group_directories(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> directories{directory};
  if (!std::filesystem::exists(directory)) return directories;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().filename().native().starts_with(kArchivePrefix) && entry.is_directory())
      directories.push_back(entry.path());
  }
  std::sort(directories.begin() + 1, directories.end(), std::greater());
  return directories;
}

std::filesystem::path create_archive(const std::filesystem::path& directory, const AuditGroup& group,
                                     WallTimeMs time_ms) {
  std::filesystem::path archive;
  do {
    archive = directory / fmt::format("{}{:015}", kArchivePrefix, time_ms++);
  } while (!std::filesystem::create_directories(archive));
  write_group_label(archive, group);
  return archive;
}

std::optional<WallTimeMs> parse_archive_time(const std::filesystem::path& directory) {
  const std::string name = directory.filename();
  std::int64_t time_ms = 0;
  if (!name.starts_with(kArchivePrefix) ||
      std::from_chars(name.data() + kArchivePrefix.size(), name.data() + name.size(), time_ms).ec !=
          std::errc())
    return std::nullopt;
  return WallTimeMs{time_ms};
}

}  // namespace ftnat::audit
