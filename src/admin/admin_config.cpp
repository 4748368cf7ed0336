// The admin requests that read the running configuration.
#include "admin/admin_commands.h"
#include "config/nat_config.h"
#include "config/pool_config.h"
#include "config/settings_changes.h"
#include "nat/policy/assignment_change.h"
#include "nat/policy/port_forwards.h"
#include "nat/policy/table_demand.h"

namespace ftnat::admin {
namespace {

// These bound the size of a reply's lines.
constexpr std::size_t kMaxListedChangeCount = 1000;
constexpr std::size_t kMaxChangeValueBytes = 400;
constexpr std::size_t kConfigChunkBytes = 1 << 16;

nlohmann::json truncate_value(const std::optional<std::string>& value) {
  if (!value) return nullptr;
  return value->size() <= kMaxChangeValueBytes
             ? *value
             : fmt::format("{}... ({} bytes)", value->substr(0, kMaxChangeValueBytes), value->size());
}

bool is_utf8_continuation(char byte) { return (byte & 0xC0) == 0x80; }

// An address keeps the block size that it was added with.
std::vector<std::string> find_block_size_warnings(const nat::Policy& before, const nat::NatSettings& after) {
  std::vector<std::string> warnings;
  for (const config::LocatedPool& pool : config::list_pools(after)) {
    std::uint32_t count = 0;
    for (const Ipv4Prefix& prefix : pool.prefixes) {
      for (std::uint32_t offset = 0; offset < prefix.get_address_count(); ++offset) {
        const auto index = before.find_address_index({prefix.address.value + offset});
        count += index && before.get_blocks().find_address_range(*index).block_size != pool.port_block_size
                     ? 1
                     : 0;
      }
    }
    if (count == 0) continue;
    warnings.push_back(
        fmt::format("pool {}: port_block_size = {} does not apply to {} of its addresses, which keep the "
                    "size that they were "
                    "added with; remove them, and add them again once they have drained",
                    pool.name, pool.port_block_size, count));
  }
  return warnings;
}

}  // namespace

nlohmann::json AdminCommands::show_config(const AdminLineSink& write_line) {
  config::Config running = node_.get_config();
  running.nat = read_committed_policy(node_)->get_settings();
  running.layout.max_connections = running.nat.max_connections;
  {
    const std::scoped_lock lock(nodes_mutex_);
    running.nodes = nodes_;
  }
  const std::string text = config::format_config(running);
  for (std::size_t start = 0, end = 0; start < text.size(); start = end) {
    end = start + kConfigChunkBytes;
    while (end < text.size() && is_utf8_continuation(text[end])) ++end;
    write_line(format_admin_line({{"text", text.substr(start, end - start)}}));
  }
  return {{"node", running.nodes[node_.get_index()].name},
          {"settings_digest", config::compute_settings_digest(running.nat)}};
}

nlohmann::json AdminCommands::compare_settings(const nlohmann::json& request) {
  const std::scoped_lock reload_lock(reload_mutex_);
  const config::Config& next = parse_file(request.at("text").get_ref<const std::string&>());
  const auto policy = read_committed_policy(node_);
  nat::measure_table_demand(policy.get(), next.nat);  // A dry run reports its errors too.
  nat::PolicyData data{.settings = next.nat,
                       .address_ranges = policy->get_data().address_ranges,
                       .port_forwards = nat::fit_port_forwards(next.nat, policy->get_data().port_forwards)};
  nat::derive_assignments(policy.get(), 0, data);
  nlohmann::json reply = describe_changes(*policy, next.nat);
  reply["previous_settings_digest"] = config::compute_settings_digest(policy->get_settings());
  return reply;
}

nlohmann::json AdminCommands::describe_changes(const nat::Policy& before, const nat::NatSettings& after) {
  const auto changes = config::find_setting_changes(before.get_settings(), after);
  nlohmann::json listed_changes = nlohmann::json::array();
  for (const auto& [key, old_value, new_value] :
       std::span(changes).first(std::min(changes.size(), kMaxListedChangeCount)))
    listed_changes.push_back(
        {{"key", key}, {"before", truncate_value(old_value)}, {"after", truncate_value(new_value)}});
  return {{"changes", listed_changes},
          {"change_count", changes.size()},
          {"block_size_warnings", find_block_size_warnings(before, after)}};
}

}  // namespace ftnat::admin
