// An etcd in memory, on a test's clock. Its leases follow etcd's, as FleetStoreTest checks for the real one.
#pragma once

#include <memory>

#include "base/clock.h"
#include "fleet/etcd.h"

namespace ftnat::fleet {

class MemoryEtcd {
 public:
  explicit MemoryEtcd(const Clock& clock) : clock_(clock) {}

  // Its calls throw EtcdError while is_reachable, which outlives it, is false.
  std::unique_ptr<Etcd> connect(const bool& is_reachable);
  // No lease expires until elect_leader().
  void stop() { is_running_ = false; }
  // Renews every lease, and adds an election timeout of 1 s.
  void elect_leader();
  void erase_data() {
    entries_.clear();
    leases_.clear();
  }
  [[nodiscard]] EtcdRevision get_revision() const { return revision_; }

 private:
  class Client;
  struct Lease {
    std::uint32_t timeout_s = 0;
    MonotonicNs expiry_ns = 0;
  };

  void expire_leases();

  const Clock& clock_;
  bool is_running_ = true;
  std::map<std::string, EtcdEntry> entries_;
  std::map<EtcdLease, Lease> leases_;
  EtcdRevision revision_ = 1;
  EtcdLease last_lease_ = 0;
};

}  // namespace ftnat::fleet
