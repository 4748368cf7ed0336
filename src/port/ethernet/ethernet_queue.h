// One worker's queue on an Ethernet device of any kind. It gives each frame its next hop's MAC address as the
// destination and a SourceMac as the source, and leaves the VLAN tags as they are, unless the next hop is
// known only in another VLAN.
#pragma once

#include "base/hash.h"
#include "port/ethernet/device_queue.h"
#include "port/ethernet/next_hop.h"
#include "port/port_queue.h"

namespace ftnat::port {

// A frame whose next hop is unresolved waits for a bounded time. It keeps its fence token.
//
// The queue itself drops a frame whose token has expired, for networks without a fence. It takes the time of
// each token from the latest take_fence_token().
class EthernetQueue final : public PortQueue {
 public:
  static constexpr MonotonicNs kNoTokenNs = std::numeric_limits<MonotonicNs>::max();

  // The resolvers outlive the queue.
  EthernetQueue(std::unique_ptr<DeviceQueue> device, const NextHopResolvers& resolvers);

  std::size_t receive(std::span<Frame> frames) override;
  FenceToken take_fence_token(MonotonicNs now_ns) override;
  std::size_t transmit(std::span<const Frame> frames, FenceToken token) override;
  [[nodiscard]] std::span<const std::size_t> get_refused_indexes() const override { return refused_indexes_; }
  void release(std::span<const Frame> frames) override { device_->release(frames); }
  std::optional<Frame> allocate() override { return device_->allocate(); }
  void inherit_path(Frame& buffer, std::uint32_t received_handle) override {
    device_->inherit_path(buffer, received_handle);
  }
  void wait_for_frames(std::uint32_t timeout_us) override;
  void wake() override { device_->wake(); }
  [[nodiscard]] double measure_backlog() const override { return device_->measure_backlog(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return device_->get_buffer_count(); }
  [[nodiscard]] std::size_t get_error_buffer_count() const override { return kErrorBufferCount; }
  [[nodiscard]] std::uint64_t get_unresolved_frame_count() const override {
    return unresolved_frame_count_.get();
  }
  [[nodiscard]] std::uint64_t count_overflow_frames() const override {
    return device_->count_overflow_frames();
  }
  // Any thread. When the worker took the fence token that it may still transmit with, or else kNoTokenNs.
  [[nodiscard]] MonotonicNs get_token_ns() const { return token_ns_.get(); }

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
    std::shared_ptr<const RouteTable> routes;
    std::shared_ptr<const ResolvedRoutes<Ipv6Prefix>> ipv6_routes;
    std::map<NextHop, VlanTags> other_vlans;  // Of unresolved entries of this version.
    std::array<CacheEntry, 4096> entries;
  };
  struct Path {
    NextHop hop;
    std::uint32_t flow_hash;  // Of the IP addresses, so that the fragments of a datagram stay in order.
  };
  struct WaitingFrame {
    Frame frame;
    Path path;
    MonotonicNs deadline;
    MonotonicNs token_ns;
  };

  // Returns false if the frame has no IPv4 route.
  bool find_path(const Frame& frame, Path& path) const;
  // The MAC address of an IPv6 frame's gateway, or null. Sets flow_hash.
  const MacAddress* find_ipv6_gateway(const Frame& frame, std::uint32_t& flow_hash) const;
  // Returns false if `hop` is unresolved.
  bool set_destination(const Frame& frame, const NextHop& hop);
  static void update_entry(NeighbourCache& cache, CacheEntry& entry, NextHop hop);
  // Returns false, and changes nothing, unless `hop` is resolved in another VLAN.
  bool move_to_other_vlan(Frame& frame, NextHop hop);
  void drop_frame(const Frame& frame);
  void retry_waiting_frames();

  const std::array<const SourceMac*, 2> sources_;
  const TableHash flow_hash_;
  const std::unique_ptr<DeviceQueue> device_;
  std::array<NeighbourCache, 2> caches_;
  std::vector<WaitingFrame> waiting_frames_;  // Oldest first.
  std::vector<std::size_t> refused_indexes_;
  // That of the outside SourceMac, plus the bits that it had when the waiting frames arrived.
  std::uint8_t virtual_mac_mask_ = 0;
  std::size_t lost_claim_frame_count_ = 0;  // Received since the two masks differ.
  Counter unresolved_frame_count_;
  MonotonicNs latest_token_ns_ = 0;
  Relaxed<MonotonicNs> token_ns_;
};

}  // namespace ftnat::port
