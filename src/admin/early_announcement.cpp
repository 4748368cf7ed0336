#include "admin/early_announcement.h"

#include <sstream>

#include "base/address_set.h"
#include "base/errors.h"
#include "base/logging.h"

namespace ftnat::admin {
namespace {

constexpr MonotonicNs kAnnouncementRequestTimeoutNs = 2 * kSecondNs;
constexpr std::chrono::seconds kRoutePropagationTime(1);

}  // namespace

std::vector<Ipv4Prefix> list_source_prefixes(const nat::NatSettings& settings) {
  std::vector<Ipv4Prefix> prefixes = settings.external_prefixes;
  if (!settings.exempt_destinations.empty())
    prefixes.insert(prefixes.end(), settings.inside_prefixes.begin(), settings.inside_prefixes.end());
  return prefixes;
}

void announce_added_prefixes(NodeControl& node, RequestForwarder& forwarder, const nat::NatSettings& current,
                             const nat::NatSettings& next) {
  if (!node.get_port().set_early_prefixes) return;
  const config::Config& config = node.get_config();
  const std::vector<Ipv4Prefix> prefixes = list_source_prefixes(next);
  if (AddressSet(list_source_prefixes(current)).contains(AddressSet(prefixes))) return;
  std::string text;
  for (const Ipv4Prefix& prefix : prefixes) text += to_string(prefix) + '\n';
  node.get_port().set_early_prefixes(prefixes);
  const group::MemberStatus status = node.get_member_status();
  for (NodeIndex peer = 0; config.replication.enabled && peer < kGroupSize; ++peer) {
    if (peer == node.get_index() || !status.peers[peer].is_reachable) continue;
    try {
      forwarder.send_request(peer, {{"command", kAnnouncePrefixesCommand}, {"text", text}}, {},
                             kAnnouncementRequestTimeoutNs);
    } catch (const std::runtime_error& error) {
      log_warning("node {} does not announce the added prefixes before the reload: {}",
                  config.nodes[peer].name, error.what());
    }
  }
  std::this_thread::sleep_for(kRoutePropagationTime);
}

nlohmann::json answer_announcement_request(const NodeControl& node, const nlohmann::json& request) {
  std::vector<Ipv4Prefix> prefixes;
  std::istringstream lines(request.at("text").get<std::string>());
  for (std::string line; std::getline(lines, line);) {
    const std::optional<Ipv4Prefix> prefix = parse_prefix(line);
    if (!prefix) throw InputError(R"("text" has a line that is not an IPv4 prefix)");
    prefixes.push_back(*prefix);
  }
  if (node.get_port().set_early_prefixes) node.get_port().set_early_prefixes(prefixes);
  return nlohmann::json::object();
}

}  // namespace ftnat::admin
