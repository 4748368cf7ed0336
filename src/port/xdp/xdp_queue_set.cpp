#include "port/xdp/xdp_queue_set.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/logging.h"
#include "port/xdp/bpf_program.h"
#include "port/xdp/xdp_queue.h"

FTNAT_EMBED_BPF_OBJECT(steering);

namespace ftnat::port {
namespace {

// A BPF link, unlike a netlink attachment, ends with the process. It runs in the driver if the driver has
// XDP.
bpf_link* attach_program(const BpfProgram& program, const Interface& interface) {
  bpf_link* link = bpf_program__attach_xdp(program.get(), interface.index);
  if (link != nullptr) return link;
  const bool is_taken = errno == EBUSY || errno == EEXIST;
  throw InputError(fmt::format(
      "cannot attach an XDP program to interface {0}: {1}; {2}", interface.name,
      std::generic_category().message(errno),
      is_taken ? fmt::format("stop the process that uses it, or run `ip link set {} xdp off`", interface.name)
               : fmt::format("drivers refuse XDP with a large MTU (on a veth, the peer's) or with receive "
                             "offloads: try `ethtool -K {} lro off rx-gro-hw off`",
                             interface.name)));
}

// An interface whose IP frames the steering program redirects to the AF_XDP sockets.
struct RedirectedInterface {
  explicit RedirectedInterface(Interface inspected)
      : interface(std::move(inspected)),
        program(Bytes(steering_start, steering_end), interface.mac),
        link(attach_program(program, interface), bpf_link__destroy) {}

  const Interface interface;
  const BpfProgram program;
  const std::unique_ptr<bpf_link, int (*)(bpf_link*)> link;
};

class XdpQueueSet final : public QueueSet {
 public:
  XdpQueueSet(const std::array<Interface, 2>& interfaces, const std::array<NextHopResolver*, 2>& resolvers,
              const XdpSettings& settings, std::uint32_t worker_count)
      : inside_(interfaces[0]), outside_(interfaces[1]) {
    for (std::uint32_t worker_index = 0; worker_index < worker_count; ++worker_index) {
      queues_.push_back(
          std::make_unique<XdpQueue>(assign_queues(worker_index, worker_count), settings, resolvers));
    }
    log_info("attached to {} ({} queues) and {} ({} queues) in {} mode", inside_.interface.name,
             inside_.interface.queue_count, outside_.interface.name, outside_.interface.queue_count,
             queues_[0]->is_zero_copy() ? "zero-copy" : "copy");
  }

  PortQueue& get_queue(std::size_t worker_index) override { return *queues_.at(worker_index); }

 private:
  [[nodiscard]] std::vector<QueueBinding> assign_queues(std::uint32_t worker_index,
                                                        std::uint32_t worker_count) const {
    std::vector<QueueBinding> bindings;
    const std::uint32_t queue_count = std::max(inside_.interface.queue_count, outside_.interface.queue_count);
    for (std::uint32_t queue_index = worker_index; queue_index < queue_count; queue_index += worker_count) {
      for (const Side side : {Side::kInside, Side::kOutside}) {
        const RedirectedInterface& redirected = side == Side::kInside ? inside_ : outside_;
        if (queue_index >= redirected.interface.queue_count) continue;
        bindings.push_back(
            {redirected.interface, side, queue_index, redirected.program.get_map_descriptor("sockets")});
      }
    }
    return bindings;
  }

  RedirectedInterface inside_;
  RedirectedInterface outside_;
  std::vector<std::unique_ptr<XdpQueue>> queues_;
};

}  // namespace

std::unique_ptr<QueueSet> open_xdp_queues(const std::array<Interface, 2>& interfaces,
                                          const std::array<NextHopResolver*, 2>& resolvers,
                                          const XdpSettings& settings, std::uint32_t worker_count) {
  return std::make_unique<XdpQueueSet>(interfaces, resolvers, settings, worker_count);
}

}  // namespace ftnat::port
