#include "admin/admin_lookup.h"

#include <sys/resource.h>

#include <future>
#include <nlohmann/json.hpp>

#include "admin/request_members.h"
#include "audit/audit_file.h"
#include "audit/lookup_request.h"
#include "base/errors.h"

namespace ftnat::admin {
namespace {

audit::LookupQuery parse_lookup_members(const nlohmann::json& members) {
  if (members.contains("external") == members.contains("subscriber"))
    throw InputError(R"(expected either "external" or "subscriber")");
  audit::LookupRequest request{.endpoint = members.value("external", ""),
                               .subscriber = members.value("subscriber", ""),
                               .time = members.value("at", "")};
  if (members.contains("until")) request.end_time = members["until"];
  request.protocol = parse_protocol_member(members);
  return audit::parse_lookup_query(request);
}

// One at a time and at the lowest priority, since it may read the whole trail beside the node's own threads.
audit::LookupResult read_trail(const std::filesystem::path& directory, const audit::LookupQuery& query) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  return std::async(std::launch::async,
                    [&] {
                      setpriority(PRIO_PROCESS, gettid(), PRIO_MAX);
                      return audit::look_up_in_directory(directory, query);
                    })
      .get();
}

}  // namespace

nlohmann::json look_up_holdings(const config::Config& config, NodeIndex self, const nlohmann::json& request) {
  const audit::LookupQuery query = parse_lookup_members(request);
  const std::filesystem::path directory = config.nodes[self].data_directory / audit::kAuditDirectoryName;
  audit::LookupResult result = read_trail(directory, query);
  while (result.is_after_end && audit::wait_for_recent_records(query)) result = read_trail(directory, query);
  if (result.has_unreadable_file)
    throw std::runtime_error("the audit trail is unreadable: " + result.warnings.back());
  nlohmann::json holdings = nlohmann::json::array();
  for (const audit::Holding& holding : result.holdings) holdings.push_back(audit::describe_holding(holding));
  return audit::describe_answer(result, holdings, query);
}

}  // namespace ftnat::admin
