#include "audit/lookup_request.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "audit/request_members.h"
#include "base/clock.h"
#include "base/errors.h"

namespace ftnat::audit {
namespace {

// How long a running node may take to write the batches up to a recent time.
constexpr WallTimeMs kMaxTrailDelayMs = 2500;

}  // namespace

LookupQuery parse_lookup_query(const LookupRequest& request) {
  LookupQuery query{.protocol = request.protocol, .time = parse_wall_time(request.time)};
  if (request.end_time) {
    query.time.last_ms = parse_wall_time(*request.end_time).last_ms;
    if (query.time.last_ms < query.time.first_ms) throw InputError("--until is before --at");
    query.scope = LookupScope::kPort;
  }
  if (const auto subscriber = nat::parse_subscriber_name(request.subscriber)) {
    query.subscriber = *subscriber;
    query.scope = LookupScope::kSubscriber;
  } else if (const auto address = parse_address(request.endpoint)) {
    query.external.address = *address;
    // Port 0 has the records of a protocol without ports.
    query.scope =
        packet::is_shareable_protocol(request.protocol) ? LookupScope::kPort : LookupScope::kAddress;
  } else if (const auto endpoint = parse_endpoint(request.endpoint)) {
    check_protocol_port(request.protocol, endpoint->port);
    query.external = *endpoint;
  } else {
    throw InputError(fmt::format("expected ADDRESS:PORT, ADDRESS or --subscriber ADDRESS, found {:?}",
                                 request.endpoint + request.subscriber));
  }
  return query;
}

LookupResult look_up_in_directory(const std::filesystem::path& directory, const LookupQuery& query) try {
  return look_up_port(directory, query);
} catch (const std::runtime_error& error) {
  return {.warnings = {error.what()}, .has_unreadable_file = true};
}

bool wait_for_recent_records(const LookupQuery& query) {
  if (std::abs((get_wall_time_ms() - query.time.last_ms).get_value()) >= kMaxTrailDelayMs) return false;
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  return true;
}

nlohmann::json describe_holding(const Holding& holding) {
  const nat::NatEvent& event = holding.allocation;
  const auto format_time = [](WallTimeMs time_ms) {
    return time_ms == INT64_MIN || time_ms == INT64_MAX ? nlohmann::json()
                                                        : nlohmann::json(format_wall_time(time_ms));
  };
  nlohmann::json description = {
      {"subscriber", format_subscriber_name(event.get_subscriber())},
      {"external_address", to_string(event.external_address)},
      {"first_port", event.first_port},
      {"last_port", event.last_port},
      {"protocol", packet::get_name(event.protocol)},
      {"allocated_at", format_time(event.wall_time_ms)},
      {"released_at", holding.is_end_inexact ? nlohmann::json() : format_time(holding.end_ms)}};
  if (event.has_remote()) description["remote_address"] = to_string(event.remote_address);
  return description;
}

nlohmann::json describe_answer(const LookupResult& result, const nlohmann::json& holdings,
                               const LookupQuery& query) {
  return {{"holdings", holdings},
          {"is_certain", result.warnings.empty()},
          {"warnings", result.warnings},
          {"query_start", format_wall_time(query.time.first_ms)},
          {"query_end", format_wall_time(query.time.last_ms)}};
}

}  // namespace ftnat::audit
