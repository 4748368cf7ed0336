// The one decision about traffic paths. No I/O and no clock.
//
// A candidate is a node or a gateway that could take the traffic. Two rules hold on every port:
//   1. A candidate whose path is faulty or unmeasured is impaired, so the group is not protected.
//   2. It loses its traffic only to a candidate whose path is measurably better. So what all paths share,
//   such
//      as congestion or a router's rate limit, moves nothing.
//
//   Own loss   Best other candidate's   Verdict
//   5%         0%                       Impaired and demoted
//   20%        15%                      Impaired
//   100%       15%                      Impaired and demoted
//   5%         Unmeasured               Impaired
#pragma once

#include <optional>

#include "base/forwarding.h"
#include "port/hold_down_timer.h"

namespace ftnat::port {

enum class Impairment : std::uint8_t { kNone, kUnmeasured, kLoss, kDelay, kMtu };

Impairment find_impairment(const PathMeasurement& path);
// Whether it is measured and impaired.
inline bool is_faulty(const PathMeasurement& path) { return find_impairment(path) > Impairment::kUnmeasured; }
// Whether `path` is impaired, and worse than `other` by more than chance and an uneven load explain.
bool is_measurably_worse(const PathMeasurement& path, const PathMeasurement& other);
// Every path of a link passes that link, so the better of two bounds its fault. Few probes bound it loosely.
const PathMeasurement& select_better_path(const PathMeasurement& first, const PathMeasurement& second);
// The same by their loss alone, for two paths that share every queue.
const PathMeasurement& select_less_lossy_path(const PathMeasurement& first, const PathMeasurement& second);
// For a candidate whose traffic uses both paths.
const PathMeasurement& select_worse_path(const PathMeasurement& first, const PathMeasurement& second);

// Rule 2, for both sides. A fault on one side does not yield to a worse one on the other.
bool is_report_worse(const PathReport& report, const PathReport& other);

// Applies the rules over time, for one candidate.
//
// An impairment or a demotion counts once it has lasted 50 ms, in which the other candidates' reports of a
// common fault arrive. Congestion begins and ends unevenly, so a demotion takes 600 ms if the better path has
// losses or a queue too, or has just had them. Without its traffic a throttled link measures well, so a
// demoted candidate goes on publishing its faulty measurement until its hold-down time ends.
class PathJudge {
 public:
  // Returns the constant text for PathQuality::impairment. `path` is impaired.
  using Describer = std::string_view (*)(const PathMeasurement& path, Side side);

  explicit PathJudge(Describer describe_path) : describe_path_(describe_path) {}

  // The result has `report`, `impairment`, is_peer_better, should_keep_traffic and should_keep_role.
  PathQuality judge_paths(const PathReport& measured, const PeerReports& others, MonotonicNs now_ns);

 private:
  // Tells whether a condition has lasted.
  class ConfirmationTimer {
   public:
    bool confirm_condition(bool is_met, MonotonicNs duration_ns, MonotonicNs now_ns);

   private:
    std::optional<MonotonicNs> start_ns_;
  };

  struct CommonFault {
    ConfirmationTimer timer;
    MonotonicNs end_ns = 0;
  };

  struct TimedMeasurement {
    PathMeasurement path;
    MonotonicNs expiry_ns = 0;
  };

  bool check_clear_demotion(const PathReport& report, const PeerReports& others, MonotonicNs now_ns);
  [[nodiscard]] bool is_fault_refuted(const PathReport& report) const;
  PathReport bridge_gaps(PathReport report, MonotonicNs now_ns);
  PathReport hold_faults(PathReport report, MonotonicNs now_ns);
  [[nodiscard]] std::string_view describe_report(const PathReport& report) const;

  Describer describe_path_;
  std::array<TimedMeasurement, 2> last_measured_;  // By Side, like the next two.
  std::array<TimedMeasurement, 2> worst_faults_;   // Of the current impairment.
  std::array<CommonFault, 2> common_faults_;
  ConfirmationTimer fault_timer_;
  ConfirmationTimer demotion_timer_;
  ConfirmationTimer clear_demotion_timer_;  // For the benefit of a path that has no fault.
  HoldDownTimer hold_down_;
  bool is_demoted_ = false;
  bool was_demoted_ = false;  // During the current impairment.
};

}  // namespace ftnat::port
