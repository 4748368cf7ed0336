#include "admin/capture_requests.h"

#include <sodium.h>

#include "admin/all_nodes.h"
#include "admin/drop_reports.h"
#include "audit/request_members.h"
#include "base/logging.h"

namespace ftnat::admin {
namespace {

constexpr std::chrono::milliseconds kCapturePollInterval(5);
constexpr int kPollsPerKeepalive = 10;

struct CaptureRequest {
  datapath::CaptureFilter filter;
  MonotonicNs duration_ns;
  std::uint64_t max_packet_count;
};

CaptureRequest parse_capture_request(const NodeControl& node, const nlohmann::json& request) {
  const std::shared_ptr<const nat::Policy> policy = node.share_policy();
  if (!policy) throw std::runtime_error("this node has no state yet");
  const auto parse_filter = [&](const char* name) {
    const std::string text = request.value(name, "");
    return text.empty() ? std::nullopt : std::optional(EndpointFilter::parse(text));
  };
  CaptureRequest parsed{
      {.external = parse_filter("external"),
       .remote = parse_filter("remote"),
       .protocol = audit::parse_protocol_member(request),
       .has_only_drops = request.value("only_drops", false),
       .snap_length = static_cast<std::uint16_t>(
           audit::parse_integer_member(request, "snap_length", UINT16_MAX, 14, UINT16_MAX))},
      convert_s_to_ns(audit::parse_integer_member(request, "seconds", 10, 1, kMaxCaptureSeconds)),
      audit::parse_integer_member(request, "count", kDefaultCapturePacketCount, 1, kMaxCapturePacketCount)};
  if (const std::string inside = request.value("inside", ""); !inside.empty())
    parsed.filter.subscribers = nat::parse_subscriber_range(*policy, inside);
  return parsed;
}

// Ends the capture, and frees its rings on this thread unless a worker is stalled.
struct RunningCapture {
  ~RunningCapture() {
    constexpr int kMaxPollCount = 20;
    diagnostics.stop_capture(capture);
    for (int poll = 0; poll < kMaxPollCount && capture.use_count() > 1; ++poll)
      std::this_thread::sleep_for(kCapturePollInterval);
  }

  datapath::Diagnostics& diagnostics;
  const std::shared_ptr<datapath::PacketCapture> capture;
};

std::string format_packet(const NodeControl& node, const datapath::CapturedPacket& packet, Bytes bytes,
                          std::int64_t wall_offset_ns) {
  constexpr int kVariant = sodium_base64_VARIANT_ORIGINAL;
  std::string data(sodium_base64_encoded_len(bytes.size(), kVariant), '\0');
  sodium_bin2base64(data.data(), data.size(), bytes.data(), bytes.size(), kVariant);
  data.pop_back();
  nlohmann::json line = {{"node", node.get_config().nodes[node.get_index()].name},
                         {"time_us", (packet.time_ns.get_value() + wall_offset_ns) / 1000},
                         {"side", packet.side == Side::kInside ? "inside" : "outside"},
                         {"is_translated", !packet.is_received},
                         {"length", packet.length},
                         {"data", std::move(data)}};
  if (packet.drop_reason != packet::DropReason::kNone) line["reason"] = packet::get_name(packet.drop_reason);
  if (const auto policy = packet.rule != nat::kNoRule ? node.share_policy() : nullptr)
    line["rule"] = find_rule_label(*policy, packet.rule, packet.rule_name_hash);
  return format_admin_line(line);
}

nlohmann::json run_capture(NodeControl& node, const CaptureRequest& request, const AdminLineSink& write_line,
                           const std::function<bool()>& should_stop) {
  const RunningCapture running{node.get_diagnostics(), node.get_diagnostics().start_capture(request.filter)};
  log_info("a packet capture has started");
  const MonotonicNs start_ns = get_monotonic_ns();
  const std::int64_t wall_offset_ns =
      std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count() -
      start_ns.get_value();
  std::uint64_t count = 0;
  bool is_over = false;
  for (int poll = 1; !is_over && count < request.max_packet_count && !should_stop(); ++poll) {
    std::this_thread::sleep_for(kCapturePollInterval);
    is_over = get_monotonic_ns() - start_ns >= request.duration_ns;
    running.capture->take_packets([&](const datapath::CapturedPacket& packet, Bytes bytes) {
      if (count++ < request.max_packet_count) write_line(format_packet(node, packet, bytes, wall_offset_ns));
    });
    if (poll % kPollsPerKeepalive == 0) write_line(kKeepaliveLine);
  }
  check_client();  // A capture that the node's stop has cut short is no success.
  return {{"missed_packets", running.capture->count_missed_packets()}};
}

}  // namespace

nlohmann::json capture_on_node(NodeControl& node, const nlohmann::json& request,
                               const AdminLineSink& write_line) {
  return run_capture(node, parse_capture_request(node, request), write_line, has_client_disconnected);
}

nlohmann::json capture_on_all_nodes(NodeControl& node, RequestForwarder& forwarder,
                                    const nlohmann::json& request, const AdminLineSink& write_line) {
  struct CaptureEnded {};
  const CaptureRequest parsed = parse_capture_request(node, request);
  std::mutex mutex;
  std::uint64_t count = 0;
  std::atomic<bool> has_ended{false};
  const AdminLineSink write_packet = [&](std::string_view line) {
    const std::lock_guard guard(mutex);
    if (line == kKeepaliveLine || has_ended) return;
    write_line(line);
    if (++count == parsed.max_packet_count) has_ended = true;
  };
  const auto ask_self = [&] {
    try {
      return run_capture(node, parsed, write_packet, [&] {
        if (has_client_disconnected()) has_ended = true;
        return has_ended.load();
      });
    } catch (...) {
      has_ended = true;
      throw;
    }
  };
  nlohmann::json peer_request = request;
  peer_request["command"] = kNodeCaptureCommand;
  const auto ask_peer = [&](NodeIndex peer) -> nlohmann::json {
    try {
      return forwarder.send_request(peer, peer_request, [&](std::string_view line) {
        if (has_ended) throw CaptureEnded();
        write_packet(line);
      });
    } catch (const CaptureEnded&) {
      return nlohmann::json::object();
    }
  };
  const NodeReplies replies = ask_all_nodes(node, ask_self, ask_peer);
  nlohmann::json nodes = nlohmann::json::array();
  for (auto [name, reply] : replies.replies) {
    reply["node"] = name;
    nodes.push_back(reply);
  }
  return {{"count", count}, {"nodes", nodes}, {"absent_nodes", replies.absent_nodes}};
}

}  // namespace ftnat::admin
