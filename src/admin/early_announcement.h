// A router's fence drops a packet whose source a routed node has not announced to it yet. So before a reload
// adds such sources, all nodes announce their prefixes.
#pragma once

#include "admin/request_forwarder.h"

namespace ftnat::admin {

constexpr std::string_view kAnnouncePrefixesCommand = "announce_prefixes";

// What a routed node announces on the outside under `settings`, once nothing drains.
std::vector<Ipv4Prefix> list_source_prefixes(const nat::NatSettings& settings);

// On the primary. If `next` has sources that `current` lacks, it returns once the routers have had time to
// learn them. A peer that fails or is of an earlier version announces them with the policy.
void announce_added_prefixes(NodeControl& node, RequestForwarder& forwarder, const nat::NatSettings& current,
                             const nat::NatSettings& next);

// The request's "text" has one prefix on each line. Throws InputError for any other line.
nlohmann::json answer_announcement_request(const NodeControl& node, const nlohmann::json& request);

}  // namespace ftnat::admin
