// A client of etcd's version 3 API, through its JSON gateway.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "fleet/etcd.h"
#include "fleet/fleet.h"

namespace httplib {
class Client;
}

namespace ftnat::fleet {

constexpr std::size_t kEtcdPageKeyCount = 128;  // Of one reply to a range request.

// Not thread-safe. Stays with one random endpoint until it fails, then tries the others in turn. Every call
// throws EtcdError if all fail. A repeated request is harmless: a transaction that already ran reports a
// conflict.
class EtcdClient : public Etcd {
 public:
  explicit EtcdClient(const LocalSettings& settings);
  ~EtcdClient() override;

  std::map<std::string, EtcdEntry> read_range(const std::string& prefix, bool include_values) override;
  bool commit(const EtcdTransaction& transaction) override;
  EtcdLease grant_lease(std::uint32_t timeout_s, EtcdLease lease) override;
  bool renew_lease(EtcdLease lease) override;
  std::optional<std::int64_t> get_lease_age_s(EtcdLease lease) override;

 private:
  nlohmann::json post(const std::string& path, const nlohmann::json& request);
  // These two use the current endpoint.
  nlohmann::json post_with_token(const std::string& path, const nlohmann::json& request);
  nlohmann::json post_once(const std::string& path, const nlohmann::json& request);

  std::string user_;
  std::string password_;
  std::string token_;  // Empty until the user is authenticated.
  std::vector<std::string> endpoints_;
  std::vector<std::unique_ptr<httplib::Client>> clients_;
  std::size_t current_index_;
};

}  // namespace ftnat::fleet
