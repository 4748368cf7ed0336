// Usage: delay_relay ONE_WAY_MS COMMAND [ARGUMENT...]
// Runs COMMAND in a new network namespace, in which each IP packet on loopback takes ONE_WAY_MS. The packets
// pass through a TUN device, so TCP sees the delay as it would between sites. It needs root, and no netem.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <thread>
#include <vector>

#include "base/errors.h"
#include "base/file_descriptor.h"

namespace ftnat {
namespace {

using Time = std::chrono::steady_clock::time_point;

constexpr std::size_t kMaxPacketBytes = 65'535;
// Locally sent packets go to the device, and those that return from it are delivered.
constexpr const char* kSetupCommand =
    "sysctl -qw net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.accept_local=1 "
    "net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.delay.rp_filter=0 && ip link set lo up && "
    "ip link set delay mtu 65000 txqueuelen 30000 up && ip route add 127.0.0.0/8 dev delay src 127.0.0.1 "
    "table 1 && "
    "ip rule add pref 20 lookup local && ip rule add pref 10 iif lo lookup 1 && ip rule del pref 0";

class DelayRelay {
 public:
  explicit DelayRelay(std::chrono::duration<double, std::milli> delay)
      : delay_(std::chrono::duration_cast<Time::duration>(delay)) {
    ifreq request{};
    fmt::format_to(request.ifr_name, "delay");
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    check_system_call(ioctl(device_, TUNSETIFF, &request), "TUNSETIFF");
  }

  [[noreturn]] void read_packets() {
    for (std::vector<char> buffer(kMaxPacketBytes);;) {
      const ssize_t size_bytes = read(device_, buffer.data(), buffer.size());
      if (size_bytes <= 0) continue;
      Packet packet{std::chrono::steady_clock::now() + delay_, {buffer.begin(), buffer.begin() + size_bytes}};
      const std::lock_guard guard(mutex_);
      packets_.push_back(std::move(packet));
      has_packets_.notify_one();
    }
  }

  [[noreturn]] void write_packets() {
    while (true) {
      std::unique_lock lock(mutex_);
      has_packets_.wait(lock, [this] { return !packets_.empty(); });
      const Packet packet = std::move(packets_.front());
      packets_.pop_front();
      lock.unlock();
      std::this_thread::sleep_until(packet.due_time);
      if (write(device_, packet.bytes.data(), packet.bytes.size()) < 0) perror("write to the TUN device");
    }
  }

 private:
  struct Packet {
    Time due_time;
    std::vector<char> bytes;
  };

  const Time::duration delay_;
  const int device_ = open("/dev/net/tun", O_RDWR | O_CLOEXEC);
  std::mutex mutex_;
  std::condition_variable has_packets_;
  std::deque<Packet> packets_;
};

[[noreturn]] void run_with_delay(double delay_ms, char** command) {
  check_system_call(unshare(CLONE_NEWNET), "unshare");
  DelayRelay relay{std::chrono::duration<double, std::milli>(delay_ms)};
  if (std::system(kSetupCommand) != 0) throw std::runtime_error("cannot set up the namespace's routes");
  const pid_t child = fork();
  check_system_call(child, "fork");
  if (child == 0) check_system_call(execvp(command[0], command), command[0]);
  std::thread(&DelayRelay::read_packets, &relay).detach();
  std::thread(&DelayRelay::write_packets, &relay).detach();
  int status = 0;
  check_system_call(waitpid(child, &status, 0), "waitpid");
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 1);
}

}  // namespace
}  // namespace ftnat

int main(int argc, char** argv) try {
  if (argc < 3) throw std::runtime_error("usage: delay_relay ONE_WAY_MS COMMAND [ARGUMENT...]");
  ftnat::run_with_delay(std::stod(argv[1]), argv + 2);
} catch (const std::exception& error) {
  fmt::print(stderr, "delay_relay: {}\n", error.what());
  return 2;
}
