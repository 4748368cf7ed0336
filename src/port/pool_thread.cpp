#include "port/pool_thread.h"

#include "base/threads.h"
#include "port/stall_timer.h"

namespace ftnat::port {
namespace {

class PoolWatchingSteering final : public Steering {
 public:
  explicit PoolWatchingSteering(std::shared_ptr<Steering> steering) : steering_(std::move(steering)) {}

  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override {
    if (const std::uint64_t count = progress_count_.get(); count != 0) stall_.record_progress(count, now_ns);
    steering_->send_heartbeat(heartbeat, now_ns);
  }
  std::string_view get_path_fault(MonotonicNs now_ns) override { return steering_->get_path_fault(now_ns); }
  PathQuality get_path_quality() override {
    PathQuality quality = steering_->get_path_quality();
    if (stall_.is_stalled()) {
      quality.override_impairment("the thread that passes the pool to the traffic port is stalled");
    }
    return quality;
  }
  Epoch get_fence_epoch() override { return steering_->get_fence_epoch(); }
  Epoch get_durable_fence_epoch() override { return steering_->get_durable_fence_epoch(); }

  void record_progress() { progress_count_.add(); }

 private:
  const std::shared_ptr<Steering> steering_;
  Counter progress_count_;
  StallTimer stall_;
};

}  // namespace

TrafficPort watch_pool_thread(TrafficPort port) {
  const auto steering = std::make_shared<PoolWatchingSteering>(std::move(port.steering));
  port.steering = steering;
  port.poll_pool = [steering, poll_pool = std::move(port.poll_pool)] {
    steering->record_progress();
    if (poll_pool) poll_pool();
  };
  return port;
}

std::jthread start_pool_thread(const TrafficPort& port, std::function<void()> update_port) {
  if (!port.poll_pool) return {};
  return std::jthread(
      [poll_pool = port.poll_pool, update_port = std::move(update_port)](const std::stop_token& stop) {
        configure_thread("pool", {});
        for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
          update_port();
          poll_pool();
        }
      });
}

}  // namespace ftnat::port
