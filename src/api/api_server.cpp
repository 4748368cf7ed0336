#include "api/api_server.h"

#include <fmt/format.h>
#include <strings.h>

#include "base/errors.h"
#include "base/logging.h"
#include "base/logging/service_logger.h"

namespace ftnat::api {
namespace {

using nlohmann::json;

constexpr std::string_view kOpenApiText =
#include "openapi_text.inc"
    ;
constexpr std::string_view kJsonType = "application/json";
constexpr std::size_t kResponsePartBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxLoggedValueBytes = 200;

constexpr unsigned kOk = 200;
constexpr unsigned kBadRequest = 400;
constexpr unsigned kNotFound = 404;
constexpr unsigned kMethodNotAllowed = 405;
constexpr unsigned kUnsupportedMediaType = 415;
constexpr unsigned kInternalServerError = 500;
constexpr unsigned kServiceUnavailable = 503;

TlsFiles get_tls_files(const config::ApiConfig& api) {
  return {api.client_ca_file, api.certificate_file, api.key_file};
}

bool matches_schema(const json& value, const json& schema) {
  if (schema.contains("enum")) return std::ranges::count(schema["enum"], value) != 0;
  return schema.at("type") == "integer" ? value.is_number_unsigned() : schema.at("type") == value.type_name();
}

// Throws InputError. A misspelled filter must not widen a command.
json parse_members(const std::string& body, const json& schema) try {
  const json& properties = schema.at("properties");
  // No member is nested, and the parser's time and memory must not grow with an invalid body.
  const auto check_event = [&](int depth, json::parse_event_t event, const json& value) {
    if (event == json::parse_event_t::array_start ||
        (event == json::parse_event_t::object_start && depth > 0))
      throw InputError("expected a JSON object without nested values");
    if (event == json::parse_event_t::key && !properties.contains(value.get_ref<const std::string&>()))
      throw InputError(fmt::format("unknown member \"{:.100}\"", value.get_ref<const std::string&>()));
    return true;
  };
  json members = body.empty() ? json::object() : json::parse(body, check_event);
  if (!members.is_object()) throw InputError("expected a JSON object");
  for (const auto& [name, value] : members.items()) {
    const json& property = properties[name];
    if (!matches_schema(value, property)) {
      throw InputError(fmt::format("\"{}\": expected {}{}", name,
                                   property.value("enum", property.at("type")).dump(),
                                   property.contains("minimum") ? ", 0 or more" : ""));
    }
  }
  for (const json& name : schema.value("required", json::array())) {
    if (!members.contains(name)) throw InputError(fmt::format("the member {} is missing", name.dump()));
  }
  return members;
} catch (const json::exception& error) {
  throw InputError(fmt::format("the body is not JSON: {:.200}", error.what()));
}

// The lines of a reply become the array "items", and the members of its last line follow that.
class ReplyWriter {
 public:
  explicit ReplyWriter(HttpsExchange& exchange) : exchange_(exchange) {}

  void add_item(std::string_view line) {
    text_ += std::exchange(has_items_, true) ? ",\n" : "{\"items\":[\n";
    text_ += line;
    if (text_.size() >= kResponsePartBytes) exchange_.write_response(kOk, std::exchange(text_, {}));
  }
  void end_reply(unsigned status, json last_line) {
    if (!has_items_ && last_line.contains("count")) last_line["items"] = json::array();
    const std::string members = admin::format_admin_line(last_line);
    exchange_.write_response(status, (has_items_ ? text_ + "\n]," + members.substr(1) : members) + "\n");
  }

 private:
  HttpsExchange& exchange_;
  std::string text_;
  bool has_items_ = false;
};

// Throws UnavailableError if the log takes no line, so that no such request runs without one.
void log_request(const HttpsExchange& exchange, const json& request) {
  json members = json::object();
  for (const auto& [name, value] : request.items()) {
    const std::size_t size_bytes = value.is_string() ? value.get_ref<const std::string&>().size() : 0;
    members[name] = size_bytes > kMaxLoggedValueBytes ? json(fmt::format("({} bytes)", size_bytes)) : value;
  }
  if (!log_access(fmt::format("API client {} requests {} {}", exchange.client_name, exchange.target,
                              members.dump(-1, ' ', /*ensure_ascii=*/true))))
    throw admin::UnavailableError("the node's log is blocked, so the request cannot be logged");
}

void run_command(HttpsExchange& exchange, const json& operation, const admin::AdminHandler& handler) {
  const auto read_request = [&] {
    json request = parse_members(
        exchange.body, operation.value(json::json_pointer("/requestBody/content/application~1json/schema"),
                                       json{{"properties", json::object()}}));
    const auto has_filter = [&](const char* name) { return !request.value(name, "").empty(); };
    if (request.value("end", false) && !request.value("all", false) &&
        std::ranges::none_of(std::array{"inside", "external", "remote"}, has_filter))
      throw InputError(R"("end" needs "inside", "external", "remote" or "all")");
    if (operation.value("x-is-logged", false) || request.value("end", false)) log_request(exchange, request);
    request["command"] = operation.at("operationId");
    request["should_forward"] = true;
    return request;
  };
  ReplyWriter writer(exchange);
  std::string config_text;  // The lines of that command are its parts.
  const auto write_line = [&, is_config = operation.at("operationId") == "config"](std::string_view line) {
    if (!is_config) return writer.add_item(line);
    config_text += admin::parse_admin_line(line).at("text").get<std::string>();
  };
  json last_line = admin::answer_admin_request(read_request, handler, write_line,
                                               [&] { return exchange.is_disconnected(); });
  if (!config_text.empty() && last_line.contains("ok")) last_line["text"] = config_text;
  const bool is_unavailable = last_line.contains("needs_primary") || last_line.contains("is_unavailable");
  writer.end_reply(last_line.contains("ok")               ? kOk
                   : last_line.contains("is_input_error") ? kBadRequest
                   : is_unavailable                       ? kServiceUnavailable
                                                          : kInternalServerError,
                   last_line);
}

void answer_request(HttpsExchange& exchange, const json& paths, const admin::AdminHandler& handler) {
  const auto write_error = [&](unsigned status, const char* message) {
    ReplyWriter(exchange).end_reply(status, {{"error", message}});
  };
  if (exchange.method == "GET" && exchange.target == "/openapi.json")
    return exchange.write_response(kOk, kOpenApiText);
  if (!paths.contains(exchange.target)) return write_error(kNotFound, "unknown path; see GET /openapi.json");
  if (exchange.method != "POST") return write_error(kMethodNotAllowed, "expected the method POST");
  // A web page cannot make a browser that has the certificate send this type to another origin.
  if (strncasecmp(exchange.content_type.c_str(), kJsonType.data(), kJsonType.size()) != 0)
    return write_error(kUnsupportedMediaType, "expected Content-Type: application/json, as with curl --json");
  run_command(exchange, paths[exchange.target].at("post"), handler);
}

}  // namespace

std::unique_ptr<HttpsServer> start_api_server(const config::Config& config, NodeIndex self,
                                              const admin::AdminHandler& handler) {
  if (config.api.address.empty()) return nullptr;
  if (const std::string error = find_api_file_error(config); !error.empty()) log_error("{}", error);
  const std::string& own_address = config.nodes[self].api_address;
  const auto answer = [paths = json::parse(kOpenApiText).at("paths"), handler](HttpsExchange& exchange) {
    answer_request(exchange, paths, handler);
  };
  return std::make_unique<HttpsServer>(own_address.empty() ? config.api.address : own_address,
                                       get_tls_files(config.api), answer,
                                       HttpsLimits{.max_body_bytes = admin::kMaxAdminRequestBytes});
}

std::string find_api_file_error(const config::Config& config) try {
  if (!config.api.address.empty()) check_tls_files(get_tls_files(config.api));
  return {};
} catch (const InputError& error) {
  return fmt::format("the API refuses every client: {}", error.what());
}

}  // namespace ftnat::api
