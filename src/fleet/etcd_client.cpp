#include "fleet/etcd_client.h"

#include <fmt/format.h>
#include <httplib.h>
#include <sodium.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <random>

#include "base/files.h"

namespace ftnat::fleet {
namespace {

using nlohmann::json;

constexpr int kBase64Variant = sodium_base64_VARIANT_ORIGINAL;

std::string encode_base64(const std::string& bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64Variant), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kBase64Variant);
  text.pop_back();
  return text;
}

std::string decode_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &size, nullptr, kBase64Variant) != 0) {
    throw EtcdError("etcd sent a key or value that is not base64");
  }
  bytes.resize(size);
  return bytes;
}

// The gateway writes a 64-bit integer as a string, and omits a field that has its default value.
std::int64_t get_integer(const json& object, const char* key) { return std::stoll(object.value(key, "0")); }

std::string read_password(const std::filesystem::path& path) {
  constexpr std::size_t kMaxPasswordFileBytes = 4096;
  const std::string text = path.empty() ? "" : read_input_file(path, kMaxPasswordFileBytes);
  return text.substr(0, text.find_first_of("\r\n"));
}

std::string describe_refusal(const httplib::Response& response) {
  if (response.status == 404 && !response.body.starts_with('{'))
    return "HTTP 404: etcd's JSON gateway is off; set `enable-grpc-gateway: true` in its --config-file";
  if (response.body.find("user name is empty") != std::string::npos)
    return "etcd has authentication enabled; set fleet.etcd_user and fleet.etcd_password_file";
  if (response.body.find("CommonName") != std::string::npos) {
    return "with authentication enabled, etcd's JSON gateway refuses a client certificate that has a common "
           "name; issue fleet.etcd_certificate_file without one";
  }
  return fmt::format("HTTP {} {:.200}", response.status, response.body);
}

}  // namespace

EtcdClient::EtcdClient(const LocalSettings& settings)
    : user_(settings.etcd_user),
      password_(read_password(settings.etcd_password_file)),
      endpoints_(settings.etcd_endpoints),
      current_index_(std::random_device()() % endpoints_.size()) {
  std::signal(SIGPIPE, SIG_IGN);  // Raised by a write to a connection that etcd has closed.
  // One dead endpoint must leave time to renew the machine's lease through another.
  const std::chrono::milliseconds timeout(settings.machine_timeout_s * 1000 / 3);
  for (const std::string& endpoint : endpoints_) {
    auto client =
        std::make_unique<httplib::Client>(endpoint, settings.etcd_certificate_file, settings.etcd_key_file);
    // The constructor loads only the file's first certificate, and none of an intermediate authority.
    const bool has_certificate = endpoint.starts_with("https:") && !settings.etcd_certificate_file.empty();
    if (!client->is_valid() ||
        (has_certificate && SSL_CTX_use_certificate_chain_file(
                                client->ssl_context(), settings.etcd_certificate_file.c_str()) != 1)) {
      throw EtcdError("cannot load etcd_certificate_file and etcd_key_file");
    }
    if (!settings.etcd_ca_file.empty()) client->set_ca_cert_path(settings.etcd_ca_file);
    client->set_keep_alive(true);
    client->set_tcp_nodelay(true);
    client->set_connection_timeout(timeout);
    client->set_read_timeout(timeout);
    client->set_write_timeout(timeout);
    clients_.push_back(std::move(client));
  }
}

EtcdClient::~EtcdClient() = default;

json EtcdClient::post_once(const std::string& path, const json& request) {
  httplib::Request http_request;
  http_request.method = "POST";
  http_request.path = "/v3/" + path;
  http_request.body = request.dump();
  http_request.set_header("Content-Type", "application/json");
  if (!token_.empty()) http_request.set_header("Authorization", token_);
  httplib::Response response;
  auto error = httplib::Error::Success;
  // A refusal ends with an HTTP trailer. httplib 0.11 fails on that, after it has read the status and the
  // body.
  if (!clients_[current_index_]->send(http_request, response, error) && response.status < 400)
    throw EtcdError(httplib::to_string(error) + " error");
  json reply = json::parse(response.body, nullptr, false);
  // A streaming call, such as a lease renewal, reports its error with status 200.
  if (response.status == 200 && reply.is_object() && !reply.contains("error")) return reply;
  token_.clear();  // It may have expired, or predate a restart of etcd or a change of its users.
  throw EtcdError(describe_refusal(response));
}

json EtcdClient::post_with_token(const std::string& path, const json& request) {
  if (user_.empty()) return post_once(path, request);
  try {
    if (!token_.empty()) return post_once(path, request);
  } catch (const EtcdError&) {
    if (!token_.empty()) throw;
  }
  token_ = post_once("auth/authenticate", {{"name", user_}, {"password", password_}}).value("token", "");
  return post_once(path, request);
}

json EtcdClient::post(const std::string& path, const json& request) {
  std::vector<std::string> errors;
  while (errors.size() < clients_.size()) {
    try {
      return post_with_token(path, request);
    } catch (const EtcdError& error) {
      errors.push_back(fmt::format("{}: {}", endpoints_[current_index_], error.what()));
    }
    current_index_ = (current_index_ + 1) % clients_.size();
  }
  std::ranges::sort(errors);
  throw EtcdError(fmt::format("etcd is unavailable ({})", fmt::join(errors, "; ")));
}

std::map<std::string, EtcdEntry> EtcdClient::read_range(const std::string& prefix, bool include_values) {
  std::string range_end = prefix;
  ++range_end.back();
  json request = {{"key", encode_base64(prefix)},
                  {"range_end", encode_base64(range_end)},
                  {"keys_only", !include_values},
                  {"limit", kEtcdPageKeyCount}};
  std::map<std::string, EtcdEntry> entries;
  while (true) {
    const json reply = post("kv/range", request);
    for (const json& entry : reply.value("kvs", json::array())) {
      entries[decode_base64(entry.at("key")).substr(prefix.size())] = {
          decode_base64(entry.value("value", "")), get_integer(entry, "mod_revision"),
          get_integer(entry, "lease")};
    }
    if (!reply.value("more", false)) return entries;
    // Every page has the revision of the first one, so the result is one snapshot.
    request.emplace("revision", reply.at("header").at("revision"));
    request["key"] = encode_base64(decode_base64(reply.at("kvs").back().at("key")) + '\0');
  }
}

bool EtcdClient::commit(const EtcdTransaction& transaction) {
  json comparisons = json::array();
  json operations = json::array();
  for (const auto& [key, revision] : transaction.expected_revisions) {
    comparisons.push_back({{"key", encode_base64(key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(revision)}});
  }
  for (const auto& [key, value] : transaction.puts) {
    operations.emplace_back()["request_put"] = {{"key", encode_base64(key)},
                                                {"value", encode_base64(value)},
                                                {"lease", std::to_string(transaction.lease)}};
  }
  for (const std::string& key : transaction.deletes) {
    operations.emplace_back()["request_delete_range"]["key"] = encode_base64(key);
  }
  return post("kv/txn", {{"compare", comparisons}, {"success", operations}}).value("succeeded", false);
}

EtcdLease EtcdClient::grant_lease(std::uint32_t timeout_s, EtcdLease lease) {
  return get_integer(post("lease/grant", {{"TTL", timeout_s}, {"ID", std::to_string(lease)}}), "ID");
}

std::optional<std::int64_t> EtcdClient::get_lease_age_s(EtcdLease lease) {
  const json reply = post("lease/timetolive", {{"ID", std::to_string(lease)}});
  // TTL is rounded down, and -1 for an expired lease.
  const std::int64_t remaining_s = get_integer(reply, "TTL");
  if (remaining_s < 0) return std::nullopt;
  return get_integer(reply, "grantedTTL") - remaining_s - 1;
}

bool EtcdClient::renew_lease(EtcdLease lease) {
  return get_integer(post("lease/keepalive", {{"ID", std::to_string(lease)}}).at("result"), "TTL") > 0;
}

}  // namespace ftnat::fleet
