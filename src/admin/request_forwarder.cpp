#include "admin/request_forwarder.h"

#include <charconv>

#include "admin/admin_client.h"
#include "base/errors.h"
#include "base/logging.h"

namespace ftnat::admin {
namespace {

// Covers a promotion, and the time until the new primary's replicas have caught up.
constexpr MonotonicNs kRefusalTimeoutNs = 3 * kSecondNs;
constexpr std::chrono::milliseconds kAttemptInterval(5);
constexpr std::size_t kTextPartBytes = std::size_t{1} << 20;

// The peer failed after it had received the whole request.
class InterruptedError : public NotPrimaryError {
 public:
  using NotPrimaryError::NotPrimaryError;
};

// The peer has not received the whole request.
class UnsentRequestError : public NotPrimaryError {
 public:
  using NotPrimaryError::NotPrimaryError;
};

Bytes get_line_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

std::string_view receive_line(peer::BlockingChannel& channel) {
  const Bytes message = channel.receive();
  return {reinterpret_cast<const char*>(message.data()), message.size()};
}

NodeIndex find_primary(const group::MemberStatus& status) {
  if (!status.has_primary()) throw NotPrimaryError("no primary is known: " + status.reason);
  return status.primary;
}

}  // namespace

void check_client() {
  if (has_client_disconnected())
    throw NotPrimaryError("the client is gone, or the node stops; a change may or may not have taken effect");
}

void check_repetition(const nlohmann::json& request, const nat::Policy& policy) {
  const auto batch = policy.get_batch().get_value();
  const auto first_batch = request.value("first_policy_batch", batch);
  if (first_batch == batch) return;
  if (first_batch == 0) {
    throw InputError(
        "the policy before the first attempt is unknown, as with a primary of release 0.5.0, so check the "
        "result and run the command again; nothing was applied");
  }
  throw InputError("another change has come between the two attempts; nothing was applied");
}

std::string describe_failed_repetition(std::string_view error_message) {
  return fmt::format(
      "the request was interrupted and may or may not have taken effect; its repetition failed: {}",
      error_message.substr(0, error_message.rfind("; nothing was applied")));
}

RequestForwarder::RequestForwarder(NodeControl& node, AdminHandler handler, StateDescriber describe_state,
                                   const Clock& clock)
    : node_(node), handler_(std::move(handler)), describe_state_(std::move(describe_state)), clock_(clock) {
  node_.set_admin_channel_handler([this](std::unique_ptr<group::BulkChannel> channel, Bytes header) {
    std::erase_if(peer_requests_, [](const std::future<void>& request) {
      return request.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    if (is_stopping() || header.size() != 2 || header[1] >= kGroupSize ||
        peer_requests_.size() >= kMaxAdminClientCount)
      return;
    try {
      peer_requests_.push_back(std::async(std::launch::async, &RequestForwarder::serve_request, this,
                                          std::move(channel), header[1]));
    } catch (const std::system_error& error) {
      log_warning("cannot create a thread for a peer's command: {}", error.what());
    }
  });
}

RequestForwarder::~RequestForwarder() {
  begin_stop();
  node_.set_admin_channel_handler({});
}

void RequestForwarder::begin_stop() {
  if (!is_stopping()) stop_deadline_ns_.set(clock_.get_monotonic_ns() + kChannelStopTimeoutNs);
}

void RequestForwarder::check_stop_deadline() const {
  if (is_stopping() && clock_.get_monotonic_ns() >= stop_deadline_ns_.get())
    throw NotPrimaryError("the node stops");
}

nlohmann::json RequestForwarder::run_request(nlohmann::json request, bool is_read_only,
                                             const AdminLineSink& write_line,
                                             const std::function<void()>& check_request,
                                             AttemptHistory* history) {
  const std::uint64_t limit = request.value("limit", UINT64_MAX);
  std::uint64_t line_count = 0;
  // A switchover that fails causes an election itself.
  const MonotonicNs timeout_ns =
      request.at("command") == "switchover" ? 2 * kRefusalTimeoutNs : kRequestTimeoutNs;
  MonotonicNs deadline_ns = clock_.get_monotonic_ns() + timeout_ns;
  PendingTerminations terminations;
  const AdminLineSink count_line = [&](std::string_view line) {
    terminations.remove_connection(line);
    ++line_count;
    write_line(line);
    deadline_ns = clock_.get_monotonic_ns() + timeout_ns;
  };
  std::optional<Epoch> refusing_epoch;
  MonotonicNs refusal_deadline_ns = 0;
  std::optional<Epoch> attempt_epoch;  // Of the last attempt that had a target.
  const auto record_interruption = [&](bool is_interrupted) {
    if (is_interrupted && history != nullptr) history->was_interrupted = true;
  };
  for (;; std::this_thread::sleep_for(kAttemptInterval)) {
    const group::MemberStatus status = node_.get_member_status();
    record_interruption(attempt_epoch && (*attempt_epoch != status.epoch || !status.has_primary()));
    check_request();
    const bool is_repetition = history != nullptr && history->was_interrupted;
    if (is_repetition) request["first_policy_batch"] = history->policy_batch.get_value();
    // Only the first attempt sets it, since this node may learn late that an election has followed that one.
    BatchIndex* const policy_batch =
        history != nullptr && !is_repetition && !attempt_epoch ? &history->policy_batch : nullptr;
    const std::optional<Epoch> previous_attempt_epoch = attempt_epoch;
    try {
      const NodeIndex target =
          is_read_only && status.health != Health::kWithdrawn ? node_.get_index() : find_primary(status);
      attempt_epoch = status.epoch;
      const auto run_on_target = [&](const nlohmann::json& attempt) {
        if (target != node_.get_index()) {
          return send_request(target, attempt, count_line, kRequestTimeoutNs, &terminations, {},
                              check_request, policy_batch);
        }
        if (policy_batch != nullptr) *policy_batch = get_policy_batch();
        return handler_(attempt, count_line);
      };
      if (!terminations.is_empty()) {
        run_on_target(terminations.make_request());
        terminations.write_lines(count_line);
      }
      if (request.contains("limit")) request["limit"] = limit - line_count;
      nlohmann::json reply = run_on_target(request);
      if (!is_read_only && reply.contains("count")) reply["count"] = line_count;  // Of all attempts.
      return reply;
    } catch (const NotPrimaryError& error) {
      record_interruption(dynamic_cast<const InterruptedError*>(&error) != nullptr);
      if (dynamic_cast<const UnsentRequestError*>(&error) != nullptr) attempt_epoch = previous_attempt_epoch;
      if (is_read_only && line_count > 0)
        throw std::runtime_error("the node stopped following the log, so the listing is incomplete");
      const Epoch epoch = node_.get_member_status().epoch;
      const MonotonicNs now_ns = clock_.get_monotonic_ns();
      if (std::exchange(refusing_epoch, epoch) != epoch) refusal_deadline_ns = now_ns + kRefusalTimeoutNs;
      if (now_ns >= std::min(refusal_deadline_ns, deadline_ns)) throw UnavailableError(error.what());
    }
  }
}

peer::BlockingBulkChannel RequestForwarder::wrap_channel(std::unique_ptr<group::BulkChannel> channel,
                                                         NodeIndex peer, MonotonicNs timeout_ns,
                                                         const std::stop_token& stop_token) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + timeout_ns;
  return peer::BlockingBulkChannel(std::move(channel), [this, peer, deadline_ns, stop_token] {
    if (stop_token.stop_requested()) throw std::runtime_error("the node stops");
    check_stop_deadline();
    return !has_client_disconnected() && get_monotonic_ns() < deadline_ns &&
           node_.get_member_status().peers[peer].is_reachable;
  });
}

nlohmann::json RequestForwarder::send_request(NodeIndex peer, nlohmann::json request,
                                              const AdminLineSink& write_line, MonotonicNs timeout_ns,
                                              PendingTerminations* terminations,
                                              const std::stop_token& stop_token,
                                              const std::function<void()>& check_request,
                                              BatchIndex* policy_batch) {
  const std::string text = request.value("text", "");
  request.erase("text");
  const bool should_announce = terminations != nullptr && request.value("end", false);
  request["should_announce"] = should_announce;
  const std::string& name = node_.get_config().nodes[peer].name;
  std::optional<peer::BlockingBulkChannel> channel;
  bool is_last_message = false;
  try {
    channel = wrap_channel(node_.get_network().open_bulk_channel(peer), peer, timeout_ns, stop_token);
    channel->send(std::array{kAdminChannelTag, static_cast<std::uint8_t>(node_.get_index())});
    const std::string_view greeting = receive_line(*channel);
    std::uint64_t batch = 0;
    std::from_chars(greeting.data(), greeting.data() + greeting.size(), batch);
    if (policy_batch != nullptr) *policy_batch = BatchIndex{batch};
    channel->send(get_line_bytes(format_admin_line(request)));
    for (std::size_t offset = 0; offset < text.size(); offset += kTextPartBytes)
      channel->send(get_line_bytes(std::string_view(text).substr(offset, kTextPartBytes)));
    check_request();
    is_last_message = true;
    channel->send({});
  } catch (const std::runtime_error& error) {
    const std::string message = fmt::format("cannot reach node {}: {}", name, error.what());
    if (is_last_message) throw NotPrimaryError(message);
    throw UnsentRequestError(message);
  }
  const auto read_line = [&] {
    try {
      while (true) {
        const std::string_view line = receive_line(channel.value());
        if (!should_announce || !line.starts_with(kAnnouncementPrefix)) return line;
        if (line == kAnnouncementPrefix) {
          check_client();  // These connections may be newer than the abandoned command.
          channel.value().send({});
        } else {
          terminations->add_announcement(line.substr(kAnnouncementPrefix.size()));
        }
      }
    } catch (const std::runtime_error& error) {
      const std::string message =
          fmt::format("node {} failed while it ran the command, which may or may not have taken effect: {}",
                      name, error.what());
      // The next primary applies or confirms the change.
      if (const std::string command = request.value("command", "");
          should_announce || command == "reload_settings" || command == "add_mapping" ||
          command == "remove_mapping")
        throw InterruptedError(message);
      throw std::runtime_error(message);
    }
  };
  return read_admin_reply(read_line, write_line);
}

BatchIndex RequestForwarder::get_policy_batch() const {
  const auto policy = node_.share_policy();
  return policy ? policy->get_batch() : BatchIndex{0};
}

void RequestForwarder::serve_request(std::unique_ptr<group::BulkChannel> channel, NodeIndex peer) try {
  peer::BlockingBulkChannel blocking_channel = wrap_channel(std::move(channel), peer);
  const AdminLineSink write_line = [&](std::string_view line) {
    check_stop_deadline();
    blocking_channel.send(get_line_bytes(line));
    if (line == kAnnouncementPrefix) blocking_channel.receive();
  };
  const nlohmann::json state = describe_state_();
  const auto read_request = [&] {
    nlohmann::json request = parse_admin_line(receive_line(blocking_channel));
    std::string text;
    for (std::string_view part; !(part = receive_line(blocking_channel)).empty();) text += part;
    request["text"] = std::move(text);
    request["state_at_greeting"] = state;
    return request;
  };
  write_line(std::to_string(get_policy_batch().get_value()));
  blocking_channel.send(get_line_bytes(format_admin_line(
      answer_admin_request(read_request, handler_, write_line, [this] { return is_stopping(); }))));
} catch (const std::runtime_error& error) {
  log_warning("the reply to a command from node {} failed: {}", node_.get_config().nodes[peer].name,
              error.what());
}

}  // namespace ftnat::admin
