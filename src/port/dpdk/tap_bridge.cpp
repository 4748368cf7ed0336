#include "port/dpdk/tap_bridge.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "base/errors.h"

namespace ftnat::port {

FileDescriptor open_tap(const std::string& name) {
  FileDescriptor tap(
      check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "opening /dev/net/tun"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  const int result = ioctl(tap.get(), TUNSETIFF, &request);
  if (result < 0 && errno == EINVAL) {
    throw InputError(fmt::format(
        R"(interface {} is no TAP interface with one queue, which port = "dpdk" needs; `ip tuntap add NAME mode tap` creates one)",
        name));
  }
  check_system_call(result, "attaching to the TAP interface " + name);
  return tap;
}

MonotonicNs TapBridge::step(MonotonicNs now_ns) {
  constexpr std::size_t kMaxSentFrameCount = 64;
  constexpr MonotonicNs kCarrierIntervalNs = 10 * kMillisecondNs;
  if (now_ns >= next_carrier_check_ns_) {
    next_carrier_check_ns_ = now_ns + kCarrierIntervalNs;
    copy_carrier();
  }
  // A write fails while the interface is down, which loses the frame as a NIC would.
  bool has_worked = device_.receive_frames(
      [this](Bytes frame) { std::ignore = write(tap_.get(), frame.data(), frame.size()); });
  for (std::size_t count = 0; count < kMaxSentFrameCount; ++count) {
    const ssize_t length = read(tap_.get(), buffer_.data(), buffer_.size());
    if (length <= 0) break;
    device_.send_frame(Bytes(buffer_).first(length));
    has_worked = true;
  }
  return has_worked ? now_ns : next_carrier_check_ns_;
}

// The call takes the kernel's network configuration lock, so it is made only for a change.
void TapBridge::copy_carrier() {
  int carrier = device_.is_link_up() ? 1 : 0;
  if (has_carrier_ != (carrier != 0) && ioctl(tap_.get(), TUNSETCARRIER, &carrier) == 0)
    has_carrier_ = carrier != 0;
}

}  // namespace ftnat::port
