// The stored form of PolicyData, part of the log and snapshot formats:
//
//   32-bit size | the differences from the previous policy | the other members | RuleSource | rules, or their
//   hash | SettingsVersion | log::History | tagged sections
//
// It ends early where the rest is zeroes, and a section that is zero is absent. So a policy of format
// versions 2 to 4 is one without sections.
//
// It is cereal's binary archive: the members in the order below, little-endian and without padding. A list is
// a 32-bit count and its elements.
#include <xxhash.h>

#include <cereal/archives/binary.hpp>
#include <cereal/types/array.hpp>
#include <sstream>

#include "base/tagged_parts.h"
#include "nat/policy/policy.h"

namespace ftnat::nat {
namespace {

static_assert(sizeof(PortRange) == 4, "an encoded policy has its bytes");

void require(bool condition) {
  if (!condition) throw cereal::Exception("invalid policy");
}

bool is_block_size(std::uint32_t size) { return size >= 1 && size <= kDynamicPortCount; }

// An 8-bit length and the characters.
struct Name {
  template <class Archive>
  void serialize(Archive& archive) {
    auto length = static_cast<std::uint8_t>(text.size());
    archive(length);
    if constexpr (Archive::is_loading::value) text.resize(length);
    archive(cereal::binary_data(text.data(), length));
  }

  std::string& text;
};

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
    } else if constexpr (std::is_same_v<Element, std::string>) {
      for (std::string& element : elements) archive(Name{element});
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
      } else if constexpr (std::is_same_v<Element, std::string>) {
        archive(Name{elements.emplace_back()});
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

// Calls read(archive, get_unread_bytes). Returns false if `bytes` are too few or invalid.
template <class Read>
bool read_archive(Bytes bytes, Read read) try {
  struct Buffer : std::streambuf {
    using std::streambuf::setg;
  } buffer;
  char* const data = reinterpret_cast<char*>(const_cast<std::uint8_t*>(bytes.data()));
  buffer.setg(data, data, data + bytes.size());
  std::istream stream(&buffer);
  cereal::BinaryInputArchive archive(stream);
  read(archive, [&] { return bytes.last(buffer.in_avail()); });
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

template <class Archive>
void serialize(Archive& archive, ftnat::Ipv6Prefix& prefix) {
  archive(prefix.address.high, prefix.address.low, prefix.length);
  ftnat::nat::require(prefix.length <= 128 && prefix.contains(prefix.address));
}

}  // namespace cereal

namespace ftnat::nat {

template <class Archive>
void serialize(Archive& archive, PoolRange& range) {
  archive(range.first.value, range.count, range.state);
  if constexpr (Archive::is_loading::value)
    require(range.state <= AddressState::kPrefixIds && range.get_end() <= std::uint64_t{1} << 32);
}

template <class Archive>
void serialize(Archive& archive, BlockRange& range) {
  archive(range.address_count, range.block_size);
  if constexpr (Archive::is_loading::value) require(is_block_size(range.block_size));
}

template <class Archive>
void serialize(Archive& archive, Quota& quota) {
  archive(quota.max_ports, quota.max_connections);
}

template <class Archive>
void serialize(Archive& archive, Timeouts& timeouts) {
  auto& [established_ms, transitory_ms, closed_ms, udp_ms, dns_ms, icmp_ms, quarantine_ms] = timeouts;
  archive(established_ms, transitory_ms, closed_ms, udp_ms, dns_ms, icmp_ms, quarantine_ms);
}

template <class Archive>
void serialize(Archive& archive, AddressPool& pool) {
  auto& [name, prefixes, excluded_addresses, block_size, pairing, allocation] = pool;
  std::uint8_t modes = static_cast<unsigned>(pairing) | static_cast<unsigned>(allocation) << 7;
  archive(Name{name}, List(prefixes), List(excluded_addresses), block_size, modes);
  if constexpr (Archive::is_loading::value) {
    pairing = static_cast<Pairing>(modes & 0x7F);
    allocation = static_cast<Allocation>(modes >> 7);
  }
}

template <class Archive>
void serialize(Archive& archive, Assignment& assignment) {
  auto& [subscribers, addresses, block_size] = assignment;
  archive(List(subscribers), List(addresses), block_size);
  if constexpr (Archive::is_loading::value) require(find_assignment_error(assignment).empty());
}

template <class Archive>
void serialize(Archive& archive, SubscriberClass& keys) {
  auto& [name, subscribers, pool, filtering, max_ports, max_connections, max_rate, protocol_quotas, timeouts,
         ipv6_subscribers, log_connections, pcp] = keys;
  archive(Name{name}, List(subscribers), Name{pool}, filtering, max_ports, max_connections, max_rate,
          protocol_quotas, timeouts);
}

template <class Archive>
void serialize(Archive& archive, Nat64Settings& settings) {
  auto& [prefix, inside_prefixes, length, max_subscribers, max_hosts, max_own_hosts, lowest_mtu] = settings;
  archive(prefix, List(inside_prefixes), length, max_subscribers, max_hosts, max_own_hosts, lowest_mtu);
  require(is_valid_nat64_prefix(prefix) && length >= kMinSubscriberPrefixLength &&
          length <= kMaxSubscriberPrefixLength && max_subscribers <= kMaxIpv6SubscriberCount &&
          max_hosts <= kMaxHostCount && lowest_mtu >= kMinIpv6InsideMtu);
}

template <class Archive>
void serialize(Archive& archive, ClassPrefix& entry) {
  archive(entry.prefix, entry.class_number);
}

template <class Archive>
void serialize(Archive& archive, ClosedCones& cones) {
  archive(List(cones.ipv4_bounds), List(cones.ipv6_bounds));
  require(std::ranges::is_sorted(cones.ipv4_bounds) && std::ranges::is_sorted(cones.ipv6_bounds));
}

template <class Archive>
void serialize(Archive& archive, QuarantinedBlock& block) {
  archive(block.first_port.address.value, block.first_port.port, block.end_tick);
}

template <class Archive>
void serialize(Archive& archive, SettingsVersion& version) {
  archive(version.file_version, version.granted_address_count);
}

template <class Archive>
void serialize(Archive& archive, StaticMapping& mapping) {
  constexpr unsigned kHasExtraPorts = 0x80;
  std::uint8_t first_byte =
      static_cast<unsigned>(mapping.protocol) | (mapping.extra_port_count != 0 ? kHasExtraPorts : 0);
  archive(first_byte, mapping.inside.address.value, mapping.inside.port, mapping.external.address.value,
          mapping.external.port);
  if ((first_byte & kHasExtraPorts) != 0) archive(mapping.extra_port_count);
  if constexpr (Archive::is_loading::value) {
    mapping.protocol = static_cast<packet::Protocol>(first_byte & ~kHasExtraPorts);
    require(std::max(mapping.inside.port, mapping.external.port) + mapping.extra_port_count <= UINT16_MAX &&
            (!mapping.is_static_address() || mapping.extra_port_count == UINT16_MAX));
  }
}

template <class Archive>
void serialize(Archive& archive, FirewallRule& rule) {
  constexpr unsigned kIsAllowed = 1;
  constexpr unsigned kNotifiesSender = 2;
  constexpr unsigned kHasName = 4;
  constexpr unsigned kHasClass = 8;
  std::uint8_t flags = (rule.is_allowed ? kIsAllowed : 0) | (rule.notifies_sender ? kNotifiesSender : 0) |
                       (rule.name.empty() ? 0 : kHasName) | (rule.class_name.empty() ? 0 : kHasClass);
  archive(flags);
  if constexpr (Archive::is_loading::value) {
    require(flags < 2 * kHasClass);
    rule.is_allowed = (flags & kIsAllowed) != 0;
    rule.notifies_sender = (flags & kNotifiesSender) != 0;
  }
  if ((flags & kHasName) != 0) archive(Name{rule.name});
  if ((flags & kHasClass) != 0) archive(Name{rule.class_name});
  archive(rule.direction, rule.protocol, List(rule.sources), List(rule.destinations), List(rule.source_ports),
          List(rule.destination_ports));
}

namespace {

// The structured bindings stop the build when a member is added.
template <class Archive>
void serialize_settings(Archive& archive, NatSettings& settings) {
  auto& [inside_prefixes, external_prefixes, excluded_addresses, exempt_destinations, block_size, pairing,
         filtering, max_ports, max_connections, max_rate, protocol_quotas, inside_mtu, outside_mtu,
         max_tcp_mss, timeouts, pools, classes, static_mappings, firewall_rules, table_limit, nat64,
         log_connections, pcp, pcp_address] = settings;
  archive(List(external_prefixes), List(exempt_destinations), max_ports, max_connections, max_rate,
          inside_mtu, outside_mtu, List(static_mappings), timeouts);
}

template <class Archive>
void serialize_differences(Archive& archive, PolicyData& data) {
  constexpr unsigned kResetsRuleCounters = 1;
  constexpr unsigned kHasAssignments = 2;
  std::uint8_t flags =
      (data.resets_rule_counters ? kResetsRuleCounters : 0) |
      (data.reported_assignments.empty() && data.retired_assignments.empty() ? 0 : kHasAssignments);
  archive(flags, List(data.added_mappings), List(data.removed_mappings));
  if constexpr (Archive::is_loading::value) data.resets_rule_counters = (flags & kResetsRuleCounters) != 0;
  if ((flags & kHasAssignments) != 0)
    archive(List(data.reported_assignments), List(data.retired_assignments));
}

template <class Archive>
void serialize_without_rules(Archive& archive, PolicyData& data) {
  auto& [hash_key, settings, address_ranges, recovery, resets_counters, added_mappings, removed_mappings,
         reported_assignments, retired_assignments, version, history, format_level, slot_numbering_id,
         subscriber_ranges, block_ranges, quarantined_blocks, class_names, port_forwards, assignments,
         assignment_report_tick, host_count, recovery_tick, closed_cones] = data;
  serialize_differences(archive, data);
  archive(hash_key, List(address_ranges), cereal::binary_data(&recovery, sizeof recovery));
  serialize_settings(archive, settings);
}

enum class Section : std::uint8_t {
  kFormatLevel = 1,
  kMaxConnections = 2,
  kSlotNumberingId = 3,
  kSubscriberRanges = 4,
  kBlockRanges = 5,
  kQuarantinedBlocks = 6,
  kClassNames = 7,
  kInsidePrefixes = 8,
  kPortBlockSize = 9,
  kFiltering = 10,
  kExcludedAddresses = 11,
  kPairing = 12,
  kProtocolQuotas = 13,
  kPools = 14,
  kClasses = 15,
  kMaxTcpMss = 16,
  kPortForwards = 17,
  kAssignments = 18,
  kAssignmentReportTick = 19,
  kPcp = 20,
  kPcpClasses = 21,
  kNat64 = 22,
  kIpv6ClassPrefixes = 23,
  kHostCount = 24,
  kLogConnections = 26,
  kLoggedClasses = 27,
  kPcpAddress = 29,
  kRecoveryTick = 30,
  kClosedCones = 31,
};

// The classes have no IPv6 subscribers yet.
void add_class_prefixes(std::span<const ClassPrefix> entries, NatSettings& settings) {
  for (const ClassPrefix& entry : entries) {
    require(entry.class_number - 1 < settings.classes.size());
    settings.classes[entry.class_number - 1].ipv6_subscribers.push_back(entry.prefix);
  }
}

// Calls visit(section, member) for each section, in the order of the tags.
template <class Visitor>
void visit_sections(PolicyData& data, Visitor visit) {
  // The section has the positions of the classes in which `flag` is set.
  const auto visit_class_flags = [&](Section section, bool SubscriberClass::*flag) {
    std::vector<SubscriberClass>& classes = data.settings.classes;
    std::vector<std::uint8_t> positions;
    for (std::size_t position = 0; position < classes.size(); ++position) {
      if (classes[position].*flag) positions.push_back(position);
    }
    visit(section, positions);
    for (const std::size_t position : positions) {
      require(position < classes.size());
      if (!(classes[position].*flag)) classes[position].*flag = true;  // Saving writes nothing.
    }
  };
  visit(Section::kFormatLevel, data.format_level);
  visit(Section::kMaxConnections, data.settings.max_connections);
  visit(Section::kSlotNumberingId, data.slot_numbering_id);
  visit(Section::kSubscriberRanges, data.subscriber_ranges);
  visit(Section::kBlockRanges, data.block_ranges);
  visit(Section::kQuarantinedBlocks, data.quarantined_blocks);
  visit(Section::kClassNames, data.class_names);
  visit(Section::kInsidePrefixes, data.settings.inside_prefixes);
  visit(Section::kPortBlockSize, data.settings.port_block_size);
  visit(Section::kFiltering, data.settings.filtering);
  visit(Section::kExcludedAddresses, data.settings.excluded_addresses);
  visit(Section::kPairing, data.settings.pairing);
  visit(Section::kProtocolQuotas, data.settings.protocol_quotas);
  visit(Section::kPools, data.settings.pools);
  visit(Section::kClasses, data.settings.classes);
  visit(Section::kMaxTcpMss, data.settings.max_tcp_mss);
  visit(Section::kPortForwards, data.port_forwards);
  visit(Section::kAssignments, data.assignments);
  visit(Section::kAssignmentReportTick, data.assignment_report_tick);
  visit(Section::kPcp, data.settings.pcp);
  visit_class_flags(Section::kPcpClasses, &SubscriberClass::pcp);
  visit(Section::kNat64, data.settings.nat64);
  std::vector<ClassPrefix> class_prefixes = list_ipv6_class_prefixes(data.settings);
  const bool has_class_prefixes = !class_prefixes.empty();
  visit(Section::kIpv6ClassPrefixes, class_prefixes);
  if (!has_class_prefixes) add_class_prefixes(class_prefixes, data.settings);
  visit(Section::kHostCount, data.host_count);
  visit(Section::kLogConnections, data.settings.log_connections);
  visit_class_flags(Section::kLoggedClasses, &SubscriberClass::log_connections);
  visit(Section::kPcpAddress, data.settings.pcp_address.value);
  visit(Section::kRecoveryTick, data.recovery_tick);
  visit(Section::kClosedCones, data.closed_cones);
}

template <class Archive, class Member>
void serialize_section(Archive& archive, Member& member) {
  if constexpr (requires { member.clear(); }) {
    archive(List(member));
  } else if constexpr (std::is_same_v<Member, bool>) {
    serialize_flag(archive, member);
  } else {
    archive(member);
  }
}

bool has_valid_pools_and_classes(const PolicyData& data) {
  const auto is_valid_pool = [](const auto& keys) {
    return is_block_size(keys.port_block_size) && keys.pairing <= Pairing::kPreferred;
  };
  const auto is_valid_class = [](const auto& keys) {
    return keys.filtering <= Filtering::kEndpointIndependent &&
           keys.max_connections_per_subscriber <= kMaxConnectionsPerSubscriber;
  };
  const NatSettings& settings = data.settings;
  return is_valid_pool(settings) && std::ranges::all_of(settings.pools, is_valid_pool) &&
         is_valid_class(settings) && std::ranges::all_of(settings.classes, is_valid_class) &&
         settings.pools.size() < kMaxPoolCount && data.class_names.size() < kMaxClassCount &&
         settings.classes.size() <= data.class_names.size();
}

std::vector<std::uint8_t> encode_sections(PolicyData& data) {
  std::vector<std::uint8_t> bytes;
  const NatSettings defaults;
  const auto has_nonzero_default = [&](Section section) {
    return (section == Section::kPortBlockSize &&
            data.settings.port_block_size == defaults.port_block_size) ||
           (section == Section::kPcpAddress && data.settings.pcp_address == defaults.pcp_address);
  };
  visit_sections(data, [&]<class Member>(Section section, Member& member) {
    if (member != Member() && !has_nonzero_default(section))
      append_tagged_part(bytes, section,
                         write_archive([&](auto& archive) { serialize_section(archive, member); }));
  });
  return bytes;
}

// Stops at an unknown tag.
bool decode_sections(Bytes bytes, PolicyData& data) {
  return visit_tagged_parts<Section>(bytes, [&](Section tag, Bytes value) {
    bool is_valid = false;
    visit_sections(data, [&](Section section, auto& member) {
      if (section != tag) return;
      is_valid = read_archive(value, [&](auto& archive, auto get_unread_bytes) {
        serialize_section(archive, member);
        require(get_unread_bytes().empty());
      });
    });
    return is_valid;
  });
}

struct RuleReference {
  RuleSource source{};
  XXH64_hash_t staged_hash = 0;
};

// `data` gets the rules only if they are inline.
bool decode_members(Bytes bytes, PolicyData& data, RuleReference& rules) {
  return read_archive(get_contents(bytes), [&](auto& archive, auto get_unread_bytes) {
    serialize_without_rules(archive, data);
    archive(rules.source);
    if (rules.source == RuleSource::kInline) archive(List(data.settings.firewall_rules));
    if (rules.source == RuleSource::kStaged) archive(rules.staged_hash);
    if (!get_unread_bytes().empty()) archive(data.version);
    if (!get_unread_bytes().empty()) archive(cereal::binary_data(&data.history, sizeof data.history));
    require(decode_sections(get_unread_bytes(), data) && has_valid_pools_and_classes(data) &&
            rules.source <= RuleSource::kStaged &&
            data.recovery.optional_tick_count <= data.recovery.end_tick &&
            data.settings.firewall_rules.size() <= kMaxFirewallRuleCount &&
            data.settings.max_connections <= kMaxConnectionCount);
  });
}

}  // namespace

// Saving changes nothing, but shares its functions with loading. Hence the casts.
std::vector<std::uint8_t> encode_rules(const std::vector<FirewallRule>& rules) {
  return write_archive([&](auto& archive) { archive(List(const_cast<std::vector<FirewallRule>&>(rules))); });
}

std::optional<std::vector<FirewallRule>> decode_rules(Bytes bytes) {
  std::vector<FirewallRule> rules;
  const bool is_valid =
      read_archive(bytes, [&](auto& archive, auto /*get_unread_bytes*/) { archive(List(rules)); });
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
    const std::vector<std::uint8_t> sections = encode_sections(members);
    const bool has_history = !sections.empty() || data.history != log::History();
    if (has_history || data.version != SettingsVersion()) archive(members.version);
    if (has_history) archive(cereal::binary_data(&data.history, sizeof data.history));
    if (!sections.empty()) archive(cereal::binary_data(sections.data(), sections.size()));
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
  RuleReference rules;
  if (!decode_members(bytes, data, rules)) return std::nullopt;
  if (rules.source == RuleSource::kInline) return data;
  const bool is_staged = rules.source == RuleSource::kStaged;
  const Policy* const source = is_staged ? staged_policy : previous;
  if (source == nullptr ||
      (is_staged && rules.staged_hash != XXH3_64bits(staged_rules.data(), staged_rules.size())))
    return std::nullopt;
  data.settings.firewall_rules = source->get_settings().firewall_rules;
  return data;
}

std::optional<PolicyData> decode_policy_without_rules(Bytes bytes) {
  PolicyData data;
  RuleReference rules;
  if (!decode_members(bytes, data, rules)) return std::nullopt;
  data.settings.firewall_rules.clear();
  return data;
}

FormatLevel decode_format_level(Bytes bytes) {
  PolicyData data;
  RuleReference rules;
  decode_members(bytes, data, rules);  // The level is the first section.
  return data.format_level;
}

std::optional<PolicyData> decode_policy_differences(Bytes bytes) {
  PolicyData data;
  const bool is_valid = read_archive(get_contents(bytes), [&](auto& archive, auto /*get_unread_bytes*/) {
    serialize_differences(archive, data);
  });
  return is_valid ? std::optional(std::move(data)) : std::nullopt;
}

}  // namespace ftnat::nat
