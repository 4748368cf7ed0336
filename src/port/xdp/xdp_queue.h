// One worker's queue of the XDP port. It gives each frame its next hop's MAC address as the destination and
// the epoch MAC as the source, and leaves the VLAN tags as they are.
#pragma once

#include "port/port_queue.h"
#include "port/xdp/next_hop.h"
#include "port/xdp/xdp_sockets.h"

namespace ftnat::port {

// A frame whose next hop is unresolved waits for a bounded time. transmit() counts it as emitted; if it then
// times out, a later transmit() reports one frame less.
class XdpQueue final : public PortQueue {
 public:
  // `resolvers` is indexed by Side.
  XdpQueue(std::span<const QueueBinding> bindings, const XdpSettings& settings,
           const std::array<NextHopResolver*, 2>& resolvers);

  std::size_t receive(std::span<Frame> frames) override;
  std::size_t transmit(std::span<const Frame> frames, Epoch epoch) override;
  void release(std::span<const Frame> frames) override;
  std::optional<Frame> allocate() override { return sockets_.allocate(); }
  void wait_for_frames(std::uint32_t timeout_us) override;
  [[nodiscard]] bool is_congested() const override { return sockets_.is_congested(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return sockets_.get_buffer_count(); }
  [[nodiscard]] bool is_zero_copy() const { return sockets_.is_zero_copy(); }

 private:
  struct CacheEntry {
    NextHop hop;
    std::optional<MacAddress> mac;
    std::uint64_t version = 0;
  };
  // A direct-mapped copy of part of one resolver's answers, so that a frame takes no lock.
  struct NeighbourCache {
    NextHopResolver* resolver = nullptr;
    std::uint64_t version = 0;
    std::array<CacheEntry, 4096> entries;
  };
  struct WaitingFrame {
    Frame frame;
    NextHop hop;
    MonotonicNs deadline;
  };

  [[nodiscard]] std::optional<NextHop> find_next_hop(const Frame& frame) const;
  // Returns false, and keeps the frame, if `hop` is unresolved.
  bool send_if_resolved(const Frame& frame, const NextHop& hop);
  void drop_frame(const Frame& frame);
  void retry_waiting_frames();

  const std::uint8_t group_id_;
  const std::array<SegmentSettings, 2> segments_;
  XdpSockets sockets_;
  std::array<NeighbourCache, 2> caches_;
  std::vector<WaitingFrame> waiting_frames_;  // Oldest first.
  std::size_t unreported_drop_count_ = 0;
};

}  // namespace ftnat::port
