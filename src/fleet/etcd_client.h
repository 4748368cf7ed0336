// A client of etcd's version 3 API, through its JSON gateway.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>

#include "fleet/fleet.h"

namespace httplib {
class Client;
}

namespace ftnat::fleet {

// No endpoint answered, or etcd refused the request. A write may still have taken effect.
class EtcdError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

using EtcdLease = std::int64_t;
using EtcdRevision = std::int64_t;

struct EtcdEntry {
  std::string value;
  EtcdRevision revision = 0;  // Of the last write.
  EtcdLease lease = 0;
};

struct EtcdTransaction {
  std::map<std::string, EtcdRevision> expected_revisions;  // 0: the key must not exist.
  std::map<std::string, std::string> puts;
  std::vector<std::string> deletes;
  EtcdLease lease = 0;  // Owns the keys of `puts`.
};

// Not thread-safe. Stays with one random endpoint until it fails, then tries the others in turn. Every call
// throws EtcdError if all fail. A repeated request is harmless: a transaction that already ran reports a
// conflict.
class EtcdClient {
 public:
  explicit EtcdClient(const LocalSettings& settings);
  ~EtcdClient();

  // A linearizable read of the keys that start with `prefix`. The keys of the result omit the prefix.
  std::map<std::string, EtcdEntry> get_entries(const std::string& prefix, bool include_values = true);
  // Returns false, having changed nothing, if a key does not have its expected revision.
  bool commit(const EtcdTransaction& transaction);
  EtcdLease grant_lease(std::uint32_t timeout_s);
  // Returns false if the lease has expired.
  bool renew_lease(EtcdLease lease);
  // A lower bound on the time since the last renewal.
  std::int64_t get_min_lease_age_s(EtcdLease lease);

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
