// Usage: delay_switch FIRST_DELAY_MS OTHER_DELAY_MS INTERFACE...
// A learning Ethernet switch. It delays a frame from or to the first interface by FIRST_DELAY_MS, and others
// by OTHER_DELAY_MS.
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <map>
#include <string>
#include <vector>

int main(int argc, char** argv) {
  using Clock = std::chrono::steady_clock;
  constexpr size_t kVirtioHeaderBytes = 10;
  struct Frame {
    int destination_socket;
    std::string bytes;
  };
  const std::chrono::milliseconds first_delay(atoi(argv[1])), other_delay(atoi(argv[2]));
  std::vector<pollfd> ports;
  for (int index = 3; index < argc; ++index) {
    const int descriptor = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0), enabled = 1,
              buffer_bytes = 32 << 20;
    setsockopt(descriptor, SOL_PACKET, PACKET_VNET_HDR, &enabled, sizeof enabled);
    setsockopt(descriptor, SOL_PACKET, PACKET_IGNORE_OUTGOING, &enabled, sizeof enabled);
    setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    setsockopt(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(if_nametoindex(argv[index]))};
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return 2;
    ports.push_back({descriptor, POLLIN, 0});
  }
  std::multimap<Clock::time_point, Frame> frames;
  std::map<std::string, int> sockets_by_address;
  for (static char buffer[1 << 17];;) {
    const long wait_ns =
        frames.empty() ? 100'000'000 : std::max(0L, (frames.begin()->first - Clock::now()).count());
    const timespec timeout{wait_ns / 1'000'000'000, wait_ns % 1'000'000'000};
    ppoll(ports.data(), ports.size(), &timeout, nullptr);
    for (const pollfd& source : ports) {
      for (ssize_t size; source.revents != 0 && (size = read(source.fd, buffer, sizeof buffer)) > 0;) {
        const std::string bytes(buffer, size);
        sockets_by_address[bytes.substr(kVirtioHeaderBytes + ETH_ALEN, ETH_ALEN)] = source.fd;
        const auto known = sockets_by_address.find(bytes.substr(kVirtioHeaderBytes, ETH_ALEN));
        for (const pollfd& port : ports) {
          const auto path_delay =
              source.fd == ports[0].fd || port.fd == ports[0].fd ? first_delay : other_delay;
          if (known == sockets_by_address.end() ? port.fd != source.fd : port.fd == known->second)
            frames.emplace(Clock::now() + path_delay, Frame{port.fd, bytes});
        }
      }
    }
    for (; !frames.empty() && frames.begin()->first <= Clock::now(); frames.erase(frames.begin())) {
      const Frame& frame = frames.begin()->second;
      send(frame.destination_socket, frame.bytes.data(), frame.bytes.size(), 0);
    }
  }
}
