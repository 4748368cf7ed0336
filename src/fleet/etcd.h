// The part of etcd's API that a fleet uses.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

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

// Not thread-safe. Every call may throw EtcdError.
class Etcd {
 public:
  virtual ~Etcd() = default;

  // A linearizable read of the keys that start with `prefix`. The keys of the result omit the prefix.
  std::map<std::string, EtcdEntry> get_entries(const std::string& prefix) { return read_range(prefix, true); }
  virtual std::map<std::string, EtcdEntry> read_range(const std::string& prefix, bool include_values) = 0;
  // Returns false, having changed nothing, if a key does not have its expected revision.
  virtual bool commit(const EtcdTransaction& transaction) = 0;
  // With `lease` 0, etcd chooses the ID. It refuses an ID that exists.
  virtual EtcdLease grant_lease(std::uint32_t timeout_s, EtcdLease lease) = 0;
  // Returns false if the lease has expired.
  virtual bool renew_lease(EtcdLease lease) = 0;
  // The whole seconds since the last renewal, or nothing if the lease has expired. A new leader of etcd
  // renews every lease, and adds its election timeout, so the result can be negative.
  virtual std::optional<std::int64_t> get_lease_age_s(EtcdLease lease) = 0;
};

}  // namespace ftnat::fleet
