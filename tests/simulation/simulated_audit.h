// An audit trail without files. It checks that it gets only committed batches, in order and without a gap.
#pragma once

#include "audit/audit_sink.h"
#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

class SimulatedAudit final : public audit::AuditSink {
 public:
  explicit SimulatedAudit(std::function<void(LogPosition)> check_committed)
      : check_committed_(std::move(check_committed)) {}

  void set_before_append(std::function<void()> function) { before_append_ = std::move(function); }
  void set_lacks_records(bool lacks_records) { lacks_records_ = lacks_records; }

  void append(const log::BatchHeader& header, std::span<const nat::NatEvent> /*events*/) override {
    if (before_append_) before_append_();
    if (std::exchange(last_batch_, header.position.batch) + 1 != header.position.batch)
      throw Violation("the audit trail gets batch " + std::to_string(last_batch_.get_value()) +
                      " out of order");
    check_committed_(header.position);
  }
  void skip_to(LogPosition position) override {
    last_batch_ = position.batch;
    has_group_ = false;
  }
  void set_group(audit::AuditGroup /*group*/, bool /*is_from_disk*/) override { has_group_ = true; }
  [[nodiscard]] bool has_group() const override { return has_group_; }
  std::uint64_t request_flush() override { return 0; }
  // At every second call, so that the callers have to wait.
  [[nodiscard]] bool is_flushed(std::uint64_t /*ticket*/) const override { return ++poll_count_ % 2 == 0; }
  [[nodiscard]] bool lacks_records() const override { return lacks_records_; }
  [[nodiscard]] const audit::AuditStatistics& get_statistics() const override { return statistics_; }

 private:
  std::function<void()> before_append_;
  std::function<void(LogPosition)> check_committed_;
  audit::AuditStatistics statistics_;
  BatchIndex last_batch_ = 0;
  mutable std::uint64_t poll_count_ = 0;
  bool has_group_ = false;
  bool lacks_records_ = false;
};

}  // namespace ftnat::simulation
