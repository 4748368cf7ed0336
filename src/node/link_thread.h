// The thread that runs the group protocol: it seals and ships batches, and keeps the lease.
#pragma once

#include <future>

#include "group/member.h"
#include "replica/host.h"

namespace ftnat::node {

class LinkThread {
 public:
  LinkThread(group::MemberOptions options, const datapath::WorkerEnvironment& environment,
             std::span<const int> cpus, log::BatchLog& log, replica::Host& host,
             datapath::LinkFeedback& feedback);

  // Runs function(member) on the link thread and returns its result. Any other thread may call it.
  template <class Function>
  auto call_member(Function function) {
    std::packaged_task<decltype(function(member_))()> task([&] { return function(member_); });
    auto result = task.get_future();
    run_task(std::ref(task));
    return result.get();
  }

  // The longest iteration since the last call. One that exceeds the lease interrupts service.
  MonotonicNs take_longest_iteration_ns() { return longest_iteration_ns_.exchange(0); }

 private:
  void measure_iteration(MonotonicNs now_ns);
  void run(const std::stop_token& stop_token);
  void run_task(const std::function<void()>& task);

  group::Member member_;
  group::PeerNetwork& network_;
  replica::Host& host_;
  datapath::LinkFeedback& feedback_;
  MonotonicNs busy_poll_ns_;
  MonotonicNs iteration_ns_ = 0;
  std::atomic<MonotonicNs> longest_iteration_ns_{0};
  std::mutex caller_mutex_;
  std::atomic<const std::function<void()>*> task_{nullptr};
  std::jthread thread_;
  std::jthread repeater_thread_;  // On the CPUs of the creating thread. See group/lease_repeater.h.
};

}  // namespace ftnat::node
