// Lets a forwarded `connections --end` survive the primary's crash. The primary announces the connections
// to the forwarding node before it ends them. If it fails before it has listed them, that node has the next
// primary end the same ones, and lists them itself.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/admin_socket.h"
#include "primary/connection_key.h"

namespace ftnat::admin {

// An announcement is this, then for each connection its packet::FlowKey, its line and a newline. Alone, it
// ends a series, which the forwarding node acknowledges with an empty message.
constexpr std::string_view kAnnouncementPrefix = "?";

class PendingTerminations {
 public:
  // `announcement` is without kAnnouncementPrefix.
  void add_announcement(std::string_view announcement);
  // The primary has listed this connection as ended.
  void remove_connection(std::string_view line);

  [[nodiscard]] bool is_empty() const { return announcements_.empty(); }
  // The request `end_connections`, which may be repeated.
  [[nodiscard]] nlohmann::json make_request() const;
  // The inverse. Throws std::runtime_error if the request names an IPv6 host only by its ID, as 0.5.0 does.
  static std::vector<primary::ConnectionKey> parse_request(const nlohmann::json& request);
  // Removes every connection.
  void write_lines(const AdminLineSink& write_line);

 private:
  std::map<std::string, std::string> announcements_;  // By the part of the line that does not change.
};

}  // namespace ftnat::admin
