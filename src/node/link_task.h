// The task that runs the group protocol.
#pragma once

#include "group/member.h"
#include "node/link_pacer.h"
#include "primary/host.h"

namespace ftnat::node {

// Seals and ships batches, relays requests, and keeps the read lease. An idle step blocks in
// PeerNetwork::poll().
class LinkTask final : public Task {
 public:
  LinkTask(group::Member& member, const datapath::WorkerEnvironment& environment, const log::BatchLog& log,
           primary::Host& host, datapath::LinkFeedback& feedback, MonotonicNs sleep_cost_ns);

  MonotonicNs step(MonotonicNs now_ns) override;

  // Any thread calls the rest.
  // Has a later step call `function`.
  void post(std::function<void(group::Member&)> function);
  // The same, but a whole step of the Member runs first. Until then it may know nothing of a pause.
  void post_after_step(std::function<void(group::Member&)> function) {
    post([this, function = std::move(function)](group::Member& /*member*/) { post(function); });
  }
  // The longest time between two steps since the last call.
  MonotonicNs take_longest_iteration_ns() { return longest_iteration_ns_.exchange(0); }

 private:
  void record_work(MonotonicNs now_ns);
  void measure_iteration(MonotonicNs now_ns);
  void run_posted_functions();

  group::Member& member_;
  group::PeerNetwork& network_;
  const Clock& clock_;
  const datapath::EmitPermission& permission_;
  const log::BatchLog& log_;
  primary::Host& host_;
  datapath::LinkFeedback& feedback_;
  const MonotonicNs busy_poll_ns_;
  LinkPacer pacer_;
  bool has_relayed_ = false;  // In the last step, which may have left more to relay.
  MonotonicNs last_work_ns_ = 0;
  MonotonicNs poll_end_ns_ = 0;
  MonotonicNs last_step_ns_ = 0;
  std::atomic<MonotonicNs> longest_iteration_ns_{0};
  std::mutex mutex_;
  std::vector<std::function<void(group::Member&)>> posted_functions_ GUARDED_BY(mutex_);
  // Written under mutex_. Sequentially consistent: a step that PeerNetwork::wake() causes sees it.
  std::atomic<bool> has_posted_functions_{false};
};

}  // namespace ftnat::node
