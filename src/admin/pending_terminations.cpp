#include "admin/pending_terminations.h"

#include <utility>

#include "packet/flow.h"

namespace ftnat::admin {
namespace {

constexpr std::size_t kFlowKeyBytes = sizeof(packet::FlowKey);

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
  for (const auto& [endpoints, announcement] : announcements_) keys.append(announcement, 0, kFlowKeyBytes);
  return {{"command", "end_connections"}, {"text", keys}};
}

void PendingTerminations::write_lines(const AdminLineSink& write_line) {
  for (const auto& [endpoints, announcement] : std::exchange(announcements_, {}))
    write_line(std::string_view(announcement).substr(kFlowKeyBytes));
}

}  // namespace ftnat::admin
