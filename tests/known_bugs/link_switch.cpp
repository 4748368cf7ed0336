// Usage: link_switch RULE_FILE INTERFACE_A INTERFACE_B INTERFACE_C
// An Ethernet switch with a LinkRule for each sender and receiver, which it reads from RULE_FILE for each
// frame. A rule is applied when a frame arrives and again when it leaves, so a cut also drops the frames in
// flight.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <deque>
#include <map>
#include <string>

namespace {
using Clock = std::chrono::steady_clock;
constexpr int kNodeCount = 3;
constexpr size_t kVirtioHeaderBytes = 10, kIpOffset = kVirtioHeaderBytes + ETH_HLEN;
struct LinkRule {
  volatile int delay_us, drops_tcp, drops_udp, mtu_bytes, loss_percent;
};
struct Frame {
  Clock::time_point due_time;
  std::string bytes;
};

bool is_dropped(const LinkRule& rule, const std::string& bytes) {
  if (bytes[kIpOffset - 2] != 8 || bytes[kIpOffset - 1] != 0) return false;
  const int protocol = static_cast<unsigned char>(bytes[kIpOffset + 9]);
  return (protocol == IPPROTO_TCP && rule.drops_tcp) || (protocol == IPPROTO_UDP && rule.drops_udp) ||
         (rule.mtu_bytes != 0 && static_cast<int>(bytes.size() - kIpOffset) > rule.mtu_bytes);
}
}  // namespace

int main(int, char** argv) {
  const auto* rules = static_cast<const LinkRule*>(mmap(nullptr, kNodeCount * kNodeCount * sizeof(LinkRule),
                                                        PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0));
  pollfd ports[kNodeCount];
  for (int node = 0; node < kNodeCount; ++node) {
    const int descriptor = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0), enabled = 1,
              buffer_bytes = 32 << 20;
    setsockopt(descriptor, SOL_PACKET, PACKET_VNET_HDR, &enabled, sizeof enabled);
    setsockopt(descriptor, SOL_PACKET, PACKET_IGNORE_OUTGOING, &enabled, sizeof enabled);
    setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    setsockopt(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(if_nametoindex(argv[2 + node]))};
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return 2;
    ports[node] = {descriptor, POLLIN, 0};
  }
  std::deque<Frame> queues[kNodeCount * kNodeCount];
  std::map<std::string, int> nodes_by_address;
  for (static char buffer[1 << 17];;) {
    long wait_ns = 100'000'000;
    for (const auto& queue : queues) {
      if (!queue.empty())
        wait_ns = std::min(wait_ns, std::max(0L, (queue.front().due_time - Clock::now()).count()));
    }
    const timespec timeout{0, wait_ns};
    ppoll(ports, kNodeCount, &timeout, nullptr);
    for (int sender = 0; sender < kNodeCount; ++sender) {
      for (ssize_t size;
           ports[sender].revents != 0 && (size = read(ports[sender].fd, buffer, sizeof buffer)) > 0;) {
        const std::string bytes(buffer, size);
        nodes_by_address[bytes.substr(kVirtioHeaderBytes + ETH_ALEN, ETH_ALEN)] = sender;
        const auto known = nodes_by_address.find(bytes.substr(kVirtioHeaderBytes, ETH_ALEN));
        for (int receiver = 0; receiver < kNodeCount; ++receiver) {
          const int link = sender * kNodeCount + receiver;
          if ((known == nodes_by_address.end() ? receiver != sender : receiver == known->second) &&
              !is_dropped(rules[link], bytes) && rand() % 100 >= rules[link].loss_percent)
            queues[link].push_back({Clock::now() + std::chrono::microseconds(+rules[link].delay_us), bytes});
        }
      }
    }
    for (int link = 0; link < kNodeCount * kNodeCount; ++link) {
      for (auto& queue = queues[link]; !queue.empty() && queue.front().due_time <= Clock::now();
           queue.pop_front()) {
        const std::string& bytes = queue.front().bytes;
        if (!is_dropped(rules[link], bytes)) send(ports[link % kNodeCount].fd, bytes.data(), bytes.size(), 0);
      }
    }
  }
}
