#include "port/xdp/xdp_port.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "port/xdp/bpf_program.h"
#include "port/xdp/xdp_queue.h"

namespace ftnat::port {
namespace {

constexpr std::chrono::milliseconds kFenceReplyTimeout(1);
constexpr std::chrono::milliseconds kFirstReplyTimeout(300);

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

// Everything that belongs to one interface.
struct Attachment {
  Attachment(Interface inspected, const XdpSettings& settings, Side side, std::span<const Ipv4Prefix> pool)
      : interface(std::move(inspected)),
        program(BpfProgram::Kind::kSteering, interface.mac),
        link(attach_program(program, interface), bpf_link__destroy),
        segment(interface, settings, side, pool) {}

  const Interface interface;
  const BpfProgram program;
  const std::unique_ptr<bpf_link, int (*)(bpf_link*)> link;
  Segment segment;
};

class XdpPort final : public QueueSet, public Steering, public Fence {
 public:
  XdpPort(const XdpSettings& settings, const nat::NatSettings& nat, std::uint32_t worker_count)
      : requires_switch_filter_(settings.requires_switch_filter),
        inside_(inspect_interface(settings.segments[0].interface, settings, worker_count, nat.inside_mtu),
                settings, Side::kInside, {}),
        outside_(inspect_interface(settings.segments[1].interface, settings, worker_count, nat.outside_mtu),
                 settings, Side::kOutside, nat.external_prefixes) {
    for (std::uint32_t worker_index = 0; worker_index < worker_count; ++worker_index) {
      queues_.push_back(
          std::make_unique<XdpQueue>(assign_queues(worker_index, worker_count), settings, segments_));
    }
    // A bootstrap or a recovery must know the fence's epoch before it chooses its own.
    if (requires_switch_filter_) wait_for_fences(0, kFirstReplyTimeout);
    spdlog::info("attached to {} ({} queues) and {} ({} queues) in {} mode", inside_.interface.name,
                 inside_.interface.queue_count, outside_.interface.name, outside_.interface.queue_count,
                 queues_[0]->is_zero_copy() ? "zero-copy" : "copy");
  }

  PortQueue& get_queue(std::size_t worker_index) override { return *queues_.at(worker_index); }

  bool raise_fence(Epoch epoch) override {
    if (epoch > kMaxMacEpoch) return false;
    for (Segment* segment : segments_) segment->claim_addresses(epoch);
    return (!requires_switch_filter_ || wait_for_fences(epoch, kFenceReplyTimeout)) &&
           get_fence_epoch() <= epoch;
  }

  bool advertise_next_hop(Epoch epoch) override {
    const bool has_inside_traffic = inside_.segment.attract_traffic(epoch);
    return outside_.segment.attract_traffic(epoch) && has_inside_traffic;
  }

  void withdraw() override { maintain(UINT64_MAX); }

  void maintain(Epoch adopted_epoch) override {
    for (Segment* segment : segments_) segment->withdraw_below(adopted_epoch);
  }

  Epoch get_fence_epoch() override {
    return std::max(inside_.segment.get_fence_epoch(), outside_.segment.get_fence_epoch());
  }

  bool has_carrier() override { return std::ranges::all_of(segments_, &Segment::check_carrier); }

 private:
  [[nodiscard]] std::vector<QueueBinding> assign_queues(std::uint32_t worker_index,
                                                        std::uint32_t worker_count) const {
    std::vector<QueueBinding> bindings;
    const std::uint32_t queue_count = std::max(inside_.interface.queue_count, outside_.interface.queue_count);
    for (std::uint32_t queue_index = worker_index; queue_index < queue_count; queue_index += worker_count) {
      for (const Side side : {Side::kInside, Side::kOutside}) {
        const Attachment& attachment = side == Side::kInside ? inside_ : outside_;
        if (queue_index >= attachment.interface.queue_count) continue;
        bindings.push_back(
            {attachment.interface, side, queue_index, attachment.program.get_map_descriptor("sockets")});
      }
    }
    return bindings;
  }

  bool wait_for_fences(Epoch epoch, std::chrono::milliseconds timeout) {
    return inside_.segment.wait_for_fence(epoch, timeout) && outside_.segment.wait_for_fence(epoch, timeout);
  }

  const bool requires_switch_filter_;
  Attachment inside_;
  Attachment outside_;
  const std::array<Segment*, 2> segments_ = {&inside_.segment, &outside_.segment};
  std::vector<std::unique_ptr<XdpQueue>> queues_;
};

}  // namespace

TrafficPort open_xdp_port(const XdpSettings& settings, const nat::NatSettings& nat,
                          std::uint32_t worker_count) {
  const auto port = std::make_shared<XdpPort>(settings, nat, worker_count);
  return {port, port, port};
}

}  // namespace ftnat::port
