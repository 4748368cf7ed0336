#include "admin/pending_terminations.h"

#include <utility>

#include "nat/policy/ipv6_ids.h"

namespace ftnat::admin {
namespace {

constexpr std::size_t kFlowKeyBytes = sizeof(packet::FlowKey);

// In a request, two of these follow each key with a host ID, for the high and the low half of the host's
// address. 0.5.0 takes them for keys of the host slot 0, which is never used.
struct HostAddressHalf {
  Ipv4Address marker = nat::get_host_id(0);
  std::uint32_t reserved = 0;
  std::uint64_t bits = 0;
};
static_assert(sizeof(HostAddressHalf) == kFlowKeyBytes);

// `text` has at least kFlowKeyBytes.
template <class Entry>
Entry take_request_entry(std::string_view& text) {
  std::array<char, kFlowKeyBytes> bytes{};
  text.remove_prefix(text.copy(bytes.data(), bytes.size()));
  return std::bit_cast<Entry>(bytes);
}

std::uint64_t take_host_address_half(std::string_view& text) {
  if (text.size() >= kFlowKeyBytes) {
    const auto half = take_request_entry<HostAddressHalf>(text);
    if (half.marker == HostAddressHalf().marker) return half.bits;
  }
  throw std::runtime_error(
      "the primary changed, and this node's release cannot name IPv6 hosts to the next one; some connections "
      "may have been ended, so repeat the command");
}

// `line` has "inside":"[ADDRESS]:PORT".
Ipv6Address parse_listed_host(std::string_view line) {
  line.remove_prefix(line.find('[') + 1);
  const auto host = parse_ipv6_address(line.substr(0, line.find(']')));
  if (!host) throw std::runtime_error("an announced IPv6 connection has no host address");
  return *host;
}

std::string get_endpoint_text(std::string_view line) {
  return std::string(line.substr(0, line.find("\"state\"")));
}

}  // namespace

void PendingTerminations::add_announcement(std::string_view announcement) {
  for (std::size_t end = 0; (end = announcement.find('\n', kFlowKeyBytes)) != std::string_view::npos;
       announcement.remove_prefix(end + 1))
    announcements_[get_endpoint_text(announcement.substr(kFlowKeyBytes))] = announcement.substr(0, end);
}

void PendingTerminations::remove_connection(std::string_view line) {
  if (!is_empty()) announcements_.erase(get_endpoint_text(line));
}

nlohmann::json PendingTerminations::make_request() const {
  std::string keys;
  for (const auto& [endpoints, announcement] : announcements_) {
    keys.append(announcement, 0, kFlowKeyBytes);
    std::string_view text = announcement;
    if (!nat::is_host_id(take_request_entry<packet::FlowKey>(text).local_address)) continue;
    const Ipv6Address host = parse_listed_host(text);
    for (const std::uint64_t bits : {host.high, host.low}) {
      const auto bytes = std::bit_cast<std::array<char, kFlowKeyBytes>>(HostAddressHalf{.bits = bits});
      keys.append(bytes.data(), bytes.size());
    }
  }
  return {{"command", "end_connections"}, {"text", keys}};
}

std::vector<primary::ConnectionKey> PendingTerminations::parse_request(const nlohmann::json& request) {
  std::vector<primary::ConnectionKey> keys;
  for (std::string_view text = request.at("text").get_ref<const std::string&>();
       text.size() >= kFlowKeyBytes;) {
    primary::ConnectionKey& key = keys.emplace_back();
    key.flow = take_request_entry<packet::FlowKey>(text);
    if (!nat::is_host_id(key.flow.local_address)) continue;
    key.host.high = take_host_address_half(text);
    key.host.low = take_host_address_half(text);
  }
  return keys;
}

void PendingTerminations::write_lines(const AdminLineSink& write_line) {
  for (const auto& [endpoints, announcement] : std::exchange(announcements_, {}))
    write_line(std::string_view(announcement).substr(kFlowKeyBytes));
}

}  // namespace ftnat::admin
