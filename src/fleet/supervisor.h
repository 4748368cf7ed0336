// Starts and retires a machine's members.
#pragma once

#include "config/host_check.h"
#include "fleet/etcd_session.h"
#include "fleet/member_runner.h"
#include "fleet/pending_withdrawals.h"
#include "fleet/stranded_records.h"

namespace ftnat::fleet {

class Supervisor {
 public:
  Supervisor(AgentEnvironment& environment, const LocalSettings& local, std::string machine)
      : environment_(environment),
        local_(local),
        machine_(std::move(machine)),
        key_(load_fleet_keys(local)),
        withdrawals_(environment, local, machine_) {}
  ~Supervisor() { stop_members(); }

  // The nodes stop in parallel.
  void stop_members();

  AgentReport follow_instructions(const Instructions& instructions);

  // How far this host's wall clock is ahead of the time in its members' audit trails, or 0.
  [[nodiscard]] WallTimeMs get_clock_lead_ms() const;

 private:
  void retire_member(const std::string& shard, MemberRunner& runner);

  AgentEnvironment& environment_;
  const LocalSettings& local_;
  const std::string machine_;
  const peer::KeyRing key_;
  // Read once, since a balloon driver changes it, and each change would be a write to etcd.
  const std::size_t memory_bytes_ = config::read_memory_bytes();
  std::map<std::string, MemberRunner> runners_;
  PendingWithdrawals withdrawals_;
  StrandedRecordFinder stranded_record_finder_{environment_, local_.data_directory / machine_};
};

}  // namespace ftnat::fleet
