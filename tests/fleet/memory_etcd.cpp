#include "tests/fleet/memory_etcd.h"

namespace ftnat::fleet {

class MemoryEtcd::Client : public Etcd {
 public:
  Client(MemoryEtcd& server, const bool& is_reachable) : server_(server), is_reachable_(is_reachable) {}

  std::map<std::string, EtcdEntry> read_range(const std::string& prefix, bool include_values) override {
    begin_request();
    std::map<std::string, EtcdEntry> entries;
    for (const auto& [key, entry] : server_.entries_) {
      if (key.starts_with(prefix))
        entries[key.substr(prefix.size())] = {include_values ? entry.value : "", entry.revision, entry.lease};
    }
    return entries;
  }

  bool commit(const EtcdTransaction& transaction) override {
    begin_request();
    auto& entries = server_.entries_;
    for (const auto& [key, revision] : transaction.expected_revisions) {
      if ((entries.contains(key) ? entries.at(key).revision : 0) != revision) return false;
    }
    if (transaction.lease != 0 && !server_.leases_.contains(transaction.lease))
      throw EtcdError("lease not found");
    ++server_.revision_;
    for (const auto& [key, value] : transaction.puts)
      entries[key] = {value, server_.revision_, transaction.lease};
    for (const std::string& key : transaction.deletes) entries.erase(key);
    return true;
  }

  EtcdLease grant_lease(std::uint32_t timeout_s, EtcdLease lease) override {
    begin_request();
    if (lease == 0) lease = ++server_.last_lease_;
    if (!server_.leases_.try_emplace(lease, Lease{timeout_s, get_now_ns() + convert_s_to_ns(timeout_s)})
             .second)
      throw EtcdError("lease already exists");
    return lease;
  }

  bool renew_lease(EtcdLease lease) override {
    Lease* entry = find_lease(lease);
    if (entry) entry->expiry_ns = get_now_ns() + convert_s_to_ns(entry->timeout_s);
    return entry != nullptr;
  }

  std::optional<std::int64_t> get_lease_age_s(EtcdLease lease) override {
    const Lease* entry = find_lease(lease);
    if (!entry) return std::nullopt;
    // A real request comes at least a nanosecond after the renewal.
    return std::int64_t{entry->timeout_s} - (entry->expiry_ns - get_now_ns() - 1) / kSecondNs - 1;
  }

 private:
  [[nodiscard]] MonotonicNs get_now_ns() const { return server_.clock_.get_monotonic_ns(); }

  void begin_request() {
    if (!is_reachable_ || !server_.is_running_) throw EtcdError("etcd is unavailable");
    server_.expire_leases();
  }

  Lease* find_lease(EtcdLease lease) {
    begin_request();
    return server_.leases_.contains(lease) ? &server_.leases_.at(lease) : nullptr;
  }

  MemoryEtcd& server_;
  const bool& is_reachable_;
};

std::unique_ptr<Etcd> MemoryEtcd::connect(const bool& is_reachable) {
  return std::make_unique<Client>(*this, is_reachable);
}

void MemoryEtcd::elect_leader() {
  is_running_ = true;
  for (auto& [id, lease] : leases_)
    lease.expiry_ns = clock_.get_monotonic_ns() + convert_s_to_ns(lease.timeout_s) + kSecondNs;
}

void MemoryEtcd::expire_leases() {
  std::erase_if(leases_,
                [&](const auto& entry) { return entry.second.expiry_ns <= clock_.get_monotonic_ns(); });
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.lease != 0 && !leases_.contains(entry.second.lease);
  });
}

}  // namespace ftnat::fleet
