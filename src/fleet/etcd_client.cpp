#include "fleet/etcd_client.h"

#include <fmt/format.h>
#include <httplib.h>
#include <sodium.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <random>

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

}  // namespace

EtcdClient::EtcdClient(const LocalSettings& settings)
    : endpoints_(settings.etcd_endpoints), current_index_(std::random_device()() % endpoints_.size()) {
  std::signal(SIGPIPE, SIG_IGN);  // Raised by a write to a connection that etcd has closed.
  // One dead endpoint must leave time to renew the machine's lease through another.
  const std::chrono::milliseconds timeout(settings.machine_timeout_s * 1000 / 3);
  for (const std::string& endpoint : endpoints_) {
    auto client =
        std::make_unique<httplib::Client>(endpoint, settings.etcd_certificate_file, settings.etcd_key_file);
    if (!client->is_valid()) throw EtcdError("cannot load etcd_certificate_file and etcd_key_file");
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

json EtcdClient::post(const std::string& path, const json& request) {
  const std::string body = request.dump();
  std::vector<std::string> errors;
  while (errors.size() < clients_.size()) {
    const httplib::Result response = clients_[current_index_]->Post("/v3/" + path, body, "application/json");
    std::string error = httplib::to_string(response.error()) + " error";
    if (response) {
      json reply = json::parse(response->body, nullptr, false);
      // A streaming call, such as a lease renewal, reports its error with status 200.
      if (response->status == 200 && reply.is_object() && !reply.contains("error")) return reply;
      error = fmt::format("HTTP {} {:.200}", response->status, response->body);
    }
    errors.push_back(fmt::format("{}: {}", endpoints_[current_index_], error));
    current_index_ = (current_index_ + 1) % clients_.size();
  }
  std::ranges::sort(errors);
  throw EtcdError(fmt::format("etcd is unavailable ({})", fmt::join(errors, "; ")));
}

std::map<std::string, EtcdEntry> EtcdClient::get_entries(const std::string& prefix, bool include_values) {
  std::string range_end = prefix;
  ++range_end.back();
  const json reply = post("kv/range", {{"key", encode_base64(prefix)},
                                       {"range_end", encode_base64(range_end)},
                                       {"keys_only", !include_values}});
  std::map<std::string, EtcdEntry> entries;
  for (const json& entry : reply.value("kvs", json::array())) {
    entries[decode_base64(entry.at("key")).substr(prefix.size())] = {decode_base64(entry.value("value", "")),
                                                                     get_integer(entry, "mod_revision"),
                                                                     get_integer(entry, "lease")};
  }
  return entries;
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

EtcdLease EtcdClient::grant_lease(std::uint32_t timeout_s) {
  return get_integer(post("lease/grant", {{"TTL", timeout_s}}), "ID");
}

bool EtcdClient::renew_lease(EtcdLease lease) {
  return get_integer(post("lease/keepalive", {{"ID", std::to_string(lease)}}).at("result"), "TTL") > 0;
}

}  // namespace ftnat::fleet
