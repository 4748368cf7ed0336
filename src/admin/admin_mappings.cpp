// The admin requests that change the port forwards.
#include <fmt/format.h>

#include "admin/admin_commands.h"
#include "admin/mapping_requests.h"
#include "base/errors.h"
#include "base/logging.h"
#include "config/log_size.h"
#include "nat/policy/port_forwards.h"

namespace ftnat::admin {
namespace {

// A subscriber can take the block of a chosen port before the policy batch.
constexpr int kPortChoiceAttemptCount = 3;

// The static mapping that already is what `requested` asks for.
std::optional<nat::StaticMapping> find_requested_mapping(const nat::Policy& policy,
                                                         nat::StaticMapping requested) {
  const nat::StaticMapping* existing =
      policy.get_static_index().find_mapping(Side::kInside, requested.protocol, requested.inside);
  if (existing == nullptr) return std::nullopt;
  if (requested.external.address == Ipv4Address{}) requested.external.address = existing->external.address;
  if (requested.external.port == 0) requested.external.port = existing->external.port;
  return requested == *existing ? std::optional(requested) : std::nullopt;
}

void check_log_for_forwards(const config::Config& config, const nat::Policy& policy) {
  const std::size_t required_bytes = config::get_policy_log_bytes(policy.get_settings(), &policy.get_data());
  if (required_bytes < config::get_log_bytes(config)) return;
  throw InputError("replication.log_buffer_mb is too small for another port forward; raise it on each node");
}

}  // namespace

nlohmann::json AdminCommands::request_mapping_change(const nlohmann::json& request) {
  const bool is_removal = request.at("command") == "remove_mapping";
  const nat::StaticMapping requested =
      is_removal ? parse_removed_mapping(request) : parse_added_mapping(request);
  if (is_fleet_member_) {
    throw InputError(
        "this node is a member of a fleet, so add [[nat.static_mapping]] to the fleet's file instead");
  }
  AttemptHistory history;
  nlohmann::json reply;
  for (int attempt = 1; reply.is_null(); ++attempt) {
    try {
      reply = request.value("should_forward", false)
                  ? forwarder_.run_request(request, /*is_read_only=*/false, {}, check_client, &history)
                  : run_local_request(request, {});
    } catch (const InputError& error) {
      if (requested.external.port == 0 && attempt < kPortChoiceAttemptCount) continue;
      if (!history.was_interrupted) throw;
      throw std::runtime_error(describe_failed_repetition(error.what()));
    } catch (const std::runtime_error&) {
      if (is_removal) unconfirmed_removals_.add_removal(requested);
      throw;
    }
  }
  if (!is_removal) return reply;
  // An earlier command, or the interrupted attempt, may have removed it.
  const bool is_repetition = reply.erase("is_repetition") != 0;
  if (!unconfirmed_removals_.confirm_removal(requested) && !is_repetition && !reply.contains("mapping") &&
      !history.was_interrupted) {
    throw InputError(fmt::format("no port forward has {} {}; see `ftnat mapping list`",
                                 packet::get_name(requested.protocol),
                                 nat::format_mapping_side(requested, Side::kOutside)));
  }
  return reply;
}

void AdminCommands::change_port_forwards(const nlohmann::json& request, primary::PortForwardEdit edit) {
  if (!node_.get_member_status().is_serving) throw NotPrimaryError("this node is not the serving primary");
  primary::OperatorTask& task = node_.get_operator_task();
  std::unique_lock reload_lock(reload_mutex_);
  const Epoch epoch = task.get_epoch();
  // A request whose client has given up must not undo a later one.
  check_state_at_greeting(request, epoch);
  check_client();
  ++reload_count_;
  const std::shared_future<void> change =
      request.at("command") == "remove_mapping"
          ? task.remove_port_forwards(std::move(edit), epoch)
          : task.change_port_forwards(std::move(edit), request.value("end_connections", false), epoch);
  reload_lock.unlock();
  task.wait_for_change(change);
}

nlohmann::json AdminCommands::add_mapping(const nlohmann::json& request) {
  const nat::StaticMapping requested = parse_added_mapping(request);
  // The operator task may outlast this call.
  const auto reply = std::make_shared<nlohmann::json>();
  const auto edit = [request, requested, reply](const nat::NatState& state, GroupTimeMs now,
                                                std::vector<nat::StaticMapping>& forwards) {
    const auto existing = find_requested_mapping(state.get_policy(), requested);
    if (!existing) {
      check_repetition(request, state.get_policy());
      forwards.push_back(nat::choose_external_endpoint(state, requested, now));
    }
    const nat::StaticMapping& mapping = existing ? *existing : forwards.back();
    *reply = {{"mapping", describe_static_mapping(mapping, std::ranges::count(forwards, mapping) != 0)},
              {"is_new", !existing}};
  };
  check_log_for_forwards(node_.get_config(), *read_committed_policy(node_));
  change_port_forwards(request, edit);
  if (reply->at("is_new")) log_info("added the port forward {}", reply->at("mapping").dump());
  return *reply;
}

nlohmann::json AdminCommands::remove_mapping(const nlohmann::json& request) {
  const nat::StaticMapping requested = parse_removed_mapping(request);
  const auto reply = std::make_shared<nlohmann::json>(nlohmann::json::object());
  const auto edit = [request, requested, reply](const nat::NatState& state, GroupTimeMs /*now*/,
                                                std::vector<nat::StaticMapping>& forwards) {
    const nat::StaticMapping* mapping = state.get_policy().get_static_index().find_mapping(
        Side::kOutside, requested.protocol, requested.external);
    if (mapping == nullptr) return;
    check_repetition(request, state.get_policy());
    if (std::ranges::count(state.get_policy().get_data().port_forwards, *mapping) == 0) {
      throw InputError(fmt::format("{} is in the configuration file; remove it there, and reload",
                                   nat::describe_mapping(*mapping)));
    }
    if (mapping->external != requested.external || mapping->extra_port_count != requested.extra_port_count) {
      throw InputError(fmt::format("the port forward is {}; name its whole external range",
                                   nat::describe_mapping(*mapping)));
    }
    std::erase(forwards, *mapping);
    (*reply)["mapping"] = describe_static_mapping(*mapping, /*is_port_forward=*/true);
  };
  try {
    change_port_forwards(request, edit);
  } catch (const primary::NotDurableError&) {
    if (reply->contains("mapping")) unconfirmed_removals_.add_removal(requested);
    throw;
  }
  if (unconfirmed_removals_.confirm_removal(requested)) (*reply)["is_repetition"] = true;
  if (reply->contains("mapping")) log_info("removed the port forward {}", reply->at("mapping").dump());
  return *reply;
}

}  // namespace ftnat::admin
