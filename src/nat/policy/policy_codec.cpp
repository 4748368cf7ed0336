// The stored form of PolicyData, part of the log and snapshot formats:
//
//   32-bit size | the differences from the previous policy | the other members | RuleSource | rules, or their
//   hash | SettingsVersion | log::History
//
// It ends early if the last one or two of these are zeroes.
//
// It is cereal's binary archive: the members in the order below, little-endian and without padding. A list is
// a 32-bit count and its elements.
#include <xxhash.h>

#include <cereal/archives/binary.hpp>
#include <cereal/types/array.hpp>
#include <sstream>

#include "nat/policy/policy.h"

namespace ftnat::nat {
namespace {

static_assert(sizeof(PortRange) == 4, "an encoded policy has its bytes");

void require(bool condition) {
  if (!condition) throw cereal::Exception("invalid policy");
}

// cereal's own vector allocates whatever count the input states.
template <class Element>
struct List {
  explicit List(std::vector<Element>& list) : elements(list) {}

  void save(cereal::BinaryOutputArchive& archive) const {
    archive(static_cast<std::uint32_t>(elements.size()));
    // A snapshot's receiver times out while this runs, and an archive call for each of millions of elements
    // is slow.
    if constexpr (std::is_same_v<Element, PortRange>) {
      archive(cereal::binary_data(elements.data(), elements.size() * sizeof(PortRange)));
    } else {
      for (const Element& element : elements) archive(element);
    }
  }
  void load(cereal::BinaryInputArchive& archive) {
    constexpr std::uint32_t kMaxReservedCount = 4096;
    std::uint32_t count = 0;
    archive(count);
    elements.reserve(std::min(count, kMaxReservedCount));
    while (elements.size() < count) {
      if constexpr (std::is_same_v<Element, PortRange>) {
        const std::size_t first = elements.size();
        elements.resize(std::min<std::size_t>(count, first + kMaxReservedCount));
        const std::span ranges = std::span(elements).subspan(first);
        archive(cereal::binary_data(ranges.data(), ranges.size_bytes()));
        for (const PortRange range : ranges) require(range.first <= range.last);
      } else {
        archive(elements.emplace_back());
      }
    }
  }

  std::vector<Element>& elements;
};

template <class Archive>
void serialize_flag(Archive& archive, bool& flag) {
  std::uint8_t byte = flag ? 1 : 0;
  archive(byte);
  if constexpr (Archive::is_loading::value) flag = byte != 0;
}

// Calls write(archive), and returns what it wrote.
template <class Write>
std::vector<std::uint8_t> write_archive(Write write) {
  std::ostringstream stream;
  cereal::BinaryOutputArchive archive(stream);
  write(archive);
  const auto* data = reinterpret_cast<const std::uint8_t*>(stream.view().data());
  return {data, data + stream.view().size()};
}

// Calls read(archive, has_input). Returns false if `bytes` are too few or invalid.
template <class Read>
bool read_archive(Bytes bytes, Read read) try {
  struct Buffer : std::streambuf {
    using std::streambuf::setg;
  } buffer;
  char* const data = reinterpret_cast<char*>(const_cast<std::uint8_t*>(bytes.data()));
  buffer.setg(data, data, data + bytes.size());
  std::istream stream(&buffer);
  cereal::BinaryInputArchive archive(stream);
  read(archive, [&] { return buffer.in_avail() > 0; });
  return true;
} catch (const cereal::Exception&) {
  return false;
}

// Without the size in front.
Bytes get_contents(Bytes bytes) {
  const std::size_t size_bytes = get_encoded_policy_size(bytes);
  return size_bytes == 0 ? Bytes() : bytes.first(size_bytes).subspan(sizeof(std::uint32_t));
}

}  // namespace
}  // namespace ftnat::nat

// cereal finds each serialize() in the namespace of its argument, or in its own.
namespace cereal {

template <class Archive>
void serialize(Archive& archive, ftnat::Ipv4Prefix& prefix) {
  archive(prefix.address.value, prefix.length);
  ftnat::nat::require(prefix.length <= 32 && (prefix.address.value & (prefix.get_address_count() - 1)) == 0);
}

}  // namespace cereal

namespace ftnat::nat {

template <class Archive>
void serialize(Archive& archive, PoolRange& range) {
  archive(range.first.value, range.count, range.state);
}

template <class Archive>
void serialize(Archive& archive, SettingsVersion& version) {
  archive(version.file_version, version.granted_address_count);
}

template <class Archive>
void serialize(Archive& archive, StaticMapping& mapping) {
  archive(mapping.protocol, mapping.inside.address.value, mapping.inside.port, mapping.external.address.value,
          mapping.external.port);
}

template <class Archive>
void serialize(Archive& archive, FirewallRule& rule) {
  serialize_flag(archive, rule.is_allowed);
  archive(rule.direction, rule.protocol, List(rule.sources), List(rule.destinations), List(rule.source_ports),
          List(rule.destination_ports));
}

namespace {

// The structured bindings stop the build when a member is added.
template <class Archive>
void serialize_settings(Archive& archive, NatSettings& settings) {
  auto& [external_prefixes, exempt_destinations, max_ports, max_connections, max_rate, inside_mtu,
         outside_mtu, timeouts, static_mappings, firewall_rules] = settings;
  auto& [established_ms, transitory_ms, closed_ms, udp_ms, dns_ms, icmp_ms, quarantine_ms] = timeouts;
  archive(List(external_prefixes), List(exempt_destinations), max_ports, max_connections, max_rate,
          inside_mtu, outside_mtu, List(static_mappings));
  archive(established_ms, transitory_ms, closed_ms, udp_ms, dns_ms, icmp_ms, quarantine_ms);
}

template <class Archive>
void serialize_differences(Archive& archive, PolicyData& data) {
  serialize_flag(archive, data.resets_rule_counters);
  archive(List(data.added_mappings), List(data.removed_mappings));
}

template <class Archive>
void serialize_without_rules(Archive& archive, PolicyData& data) {
  auto& [hash_key, settings, address_ranges, recovery, resets_counters, added_mappings, removed_mappings,
         version, history] = data;
  serialize_differences(archive, data);
  archive(hash_key, List(address_ranges), cereal::binary_data(&recovery, sizeof recovery));
  serialize_settings(archive, settings);
}

}  // namespace

// Saving changes nothing, but shares its functions with loading. Hence the casts.
std::vector<std::uint8_t> encode_rules(const std::vector<FirewallRule>& rules) {
  return write_archive([&](auto& archive) { archive(List(const_cast<std::vector<FirewallRule>&>(rules))); });
}

std::optional<std::vector<FirewallRule>> decode_rules(Bytes bytes) {
  std::vector<FirewallRule> rules;
  const bool is_valid = read_archive(bytes, [&](auto& archive, auto /*has_input*/) { archive(List(rules)); });
  return is_valid && rules.size() <= kMaxFirewallRuleCount ? std::optional(std::move(rules)) : std::nullopt;
}

std::vector<std::uint8_t> encode_policy(const PolicyData& data, RuleSource source, Bytes staged_rules) {
  std::vector<std::uint8_t> bytes = write_archive([&](auto& archive) {
    auto& members = const_cast<PolicyData&>(data);
    archive(std::uint32_t{0});
    serialize_without_rules(archive, members);
    archive(source);
    if (source == RuleSource::kInline) archive(List(members.settings.firewall_rules));
    if (source == RuleSource::kStaged) archive(XXH3_64bits(staged_rules.data(), staged_rules.size()));
    const bool has_history = data.history != log::History();
    if (has_history || data.version != SettingsVersion()) archive(members.version);
    if (has_history) archive(cereal::binary_data(&data.history, sizeof data.history));
  });
  std::ranges::copy(get_object_bytes(static_cast<std::uint32_t>(bytes.size())), bytes.begin());
  return bytes;
}

std::size_t get_encoded_policy_size(Bytes bytes) {
  const std::size_t size_bytes =
      bytes.size() < sizeof(std::uint32_t) ? 0 : load_unaligned<std::uint32_t>(bytes.data());
  return size_bytes < sizeof(std::uint32_t) || size_bytes > bytes.size() ? 0 : size_bytes;
}

std::optional<PolicyData> decode_policy(Bytes bytes, const Policy* previous, Bytes staged_rules,
                                        const Policy* staged_policy) {
  PolicyData data;
  std::vector<FirewallRule>& rules = data.settings.firewall_rules;
  const bool is_valid = read_archive(get_contents(bytes), [&](auto& archive, auto has_input) {
    serialize_without_rules(archive, data);
    RuleSource source{};
    archive(source);
    if (source == RuleSource::kInline) {
      archive(List(rules));
    } else if (source == RuleSource::kStaged) {
      XXH64_hash_t hash = 0;
      archive(hash);
      require(hash == XXH3_64bits(staged_rules.data(), staged_rules.size()) && staged_policy != nullptr);
      rules = staged_policy->get_settings().firewall_rules;
    } else {
      require(source == RuleSource::kPrevious && previous != nullptr);
      rules = previous->get_settings().firewall_rules;
    }
    if (has_input()) archive(data.version);
    if (has_input()) archive(cereal::binary_data(&data.history, sizeof data.history));
    require(data.recovery.optional_tick_count <= data.recovery.end_tick &&
            rules.size() <= kMaxFirewallRuleCount &&
            data.settings.max_connections_per_subscriber <= kMaxConnectionsPerSubscriber);
  });
  return is_valid ? std::optional(std::move(data)) : std::nullopt;
}

std::optional<PolicyData> decode_policy_without_rules(Bytes bytes) {
  PolicyData data;
  const bool is_valid = read_archive(get_contents(bytes), [&](auto& archive, auto /*has_input*/) {
    serialize_without_rules(archive, data);
  });
  return is_valid ? std::optional(std::move(data)) : std::nullopt;
}

std::optional<PolicyData> decode_policy_differences(Bytes bytes) {
  PolicyData data;
  const bool is_valid = read_archive(
      get_contents(bytes), [&](auto& archive, auto /*has_input*/) { serialize_differences(archive, data); });
  return is_valid ? std::optional(std::move(data)) : std::nullopt;
}

}  // namespace ftnat::nat
