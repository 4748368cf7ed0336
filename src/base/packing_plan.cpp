#include "base/packing_plan.h"

namespace ftnat {
namespace {

// A wake-up for each input costs less than polling below about this rate. The gap is hysteresis.
constexpr double kMinPackedStepsPerSecond = 10'000;
constexpr double kMaxUnpackedStepsPerSecond = 20'000;
// Of a thread with several tasks: when it gets them, and to keep them.
constexpr double kMaxPlannedShare = 0.85;
constexpr double kMaxKeptShare = 0.95;

double sum_loads(std::span<const TaskLoad> loads, double TaskLoad::*member) {
  double sum = 0;
  for (const TaskLoad& load : loads) sum += load.*member;
  return sum;
}

PackingPlan pack_tasks(std::span<const TaskLoad> loads) {
  PackingPlan plan = 1;
  double share = 0;
  for (std::size_t index = 0; index < loads.size(); ++index) {
    share += loads[index].busy_share;
    if (share <= kMaxPlannedShare) continue;
    plan = spread_tasks(plan, index, index + 1);
    share = loads[index].busy_share;
  }
  return plan;
}

bool has_overloaded_thread(PackingPlan plan, std::span<const TaskLoad> loads) {
  for (std::size_t thread = 0, end = 0; thread < loads.size(); thread = end) {
    end = find_task_end(plan, thread, loads.size());
    const auto own_loads = loads.subspan(thread, end - thread);
    if (own_loads.size() > 1 && sum_loads(own_loads, &TaskLoad::busy_share) > kMaxKeptShare) return true;
  }
  return false;
}

}  // namespace

PackingPlan choose_plan(PackingPlan plan, std::span<const TaskLoad> loads) {
  if (sum_loads(loads, &TaskLoad::work_steps_per_second) <
      (plan == kUnpackedPlan ? kMaxUnpackedStepsPerSecond : kMinPackedStepsPerSecond))
    return kUnpackedPlan;
  const PackingPlan packed_plan = pack_tasks(loads);
  const bool keeps_plan = plan != kUnpackedPlan && std::popcount(plan) <= std::popcount(packed_plan) &&
                          !has_overloaded_thread(plan, loads);
  return keeps_plan ? plan : packed_plan;
}

}  // namespace ftnat
