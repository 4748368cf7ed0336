// The request "capture": a line for each frame that matches on any node. The command line turns the lines
// into pcapng.
#pragma once

#include "admin/request_forwarder.h"

namespace ftnat::admin {

constexpr std::uint64_t kMaxCaptureSeconds = 100;  // Below kRequestTimeoutNs.
constexpr std::uint64_t kDefaultCapturePacketCount = 100'000;
constexpr std::uint64_t kMaxCapturePacketCount = 1'000'000;

nlohmann::json capture_on_all_nodes(NodeControl& node, RequestForwarder& forwarder,
                                    const nlohmann::json& request, const AdminLineSink& write_line);

// A peer's part. It also writes an empty object now and then, to learn that its client is gone.
constexpr std::string_view kNodeCaptureCommand = "node_capture";
nlohmann::json capture_on_node(NodeControl& node, const nlohmann::json& request,
                               const AdminLineSink& write_line);

}  // namespace ftnat::admin
