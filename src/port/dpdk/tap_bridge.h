// Connects a DPDK device's control queue to a TAP interface, so that the kernel, the routing daemon and the
// attachments see the device as an ordinary interface that gets no NAT traffic.
#pragma once

#include "base/file_descriptor.h"
#include "base/task.h"
#include "port/dpdk/dpdk_devices.h"

namespace ftnat::port {

// Attaches to an existing TAP interface, which has no carrier once the result is closed. Throws InputError if
// `name` is another kind of interface, and std::runtime_error if it is in use.
FileDescriptor open_tap(const std::string& name);

class TapBridge final : public Task {
 public:
  // `tap` and `device` outlive the bridge.
  TapBridge(const FileDescriptor& tap, ControlQueue& device) : tap_(tap), device_(device) {}

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs /*timeout_ns*/) override { device_.wait_for_frames(tap_.get()); }

 private:
  void copy_carrier();

  const FileDescriptor& tap_;
  ControlQueue& device_;
  std::vector<std::uint8_t> buffer_ = std::vector<std::uint8_t>(UINT16_MAX);
  MonotonicNs next_carrier_check_ns_ = 0;
  bool has_carrier_ = true;
};

}  // namespace ftnat::port
