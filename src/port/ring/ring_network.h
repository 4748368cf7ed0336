// The network's end of the shared-memory ring port.
#pragma once

#include <memory>
#include <vector>

#include "port/ring/ring_file.h"

namespace ftnat::port {

// Creates the ring file, which should be on a tmpfs, and removes it when destroyed. It starts no thread: an
// instance whose links nobody calls is an idle network.
class RingNetwork final : public NetworkEnd {
 public:
  RingNetwork(std::filesystem::path path, const RingLayout& layout,
              SteeringMode steering = SteeringMode::kPrimary, const ForwardingLimits& limits = {});
  ~RingNetwork() override;

  NetworkLink& get_link(std::size_t link_index) override { return *links_.at(link_index); }
  [[nodiscard]] std::size_t get_queue_count() const override { return file_.get_layout().queue_count; }
  [[nodiscard]] std::optional<ReceivedHeartbeat> get_last_heartbeat(NodeIndex node) const override;
  [[nodiscard]] Epoch get_fence_epoch() const override { return file_.get_header().highest_epoch.load(); }
  [[nodiscard]] std::uint64_t get_fenced_frame_count() const override { return fenced_frame_count_; }

 private:
  std::filesystem::path path_;
  RingFile file_;
  std::atomic<std::uint64_t> fenced_frame_count_{0};  // A statistic, which every link increments.
  std::vector<std::unique_ptr<NetworkLink>> links_;
};

}  // namespace ftnat::port
