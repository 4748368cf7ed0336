// One running `ftnat capture` on one node. Each worker copies the frames that match into a ring of its own,
// and an admin thread reads the rings. A full ring loses the copy, so a slow reader delays no frame.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "base/endpoint_filter.h"
#include "base/frame.h"
#include "nat/subscriber_id.h"
#include "nat/translate/route.h"
#include "packet/parse.h"

namespace ftnat::datapath {

struct ObservedFragment {
  std::uint64_t datagram_hash = 0;  // 0 unless the frame is an IPv4 fragment.
  bool lacks_ports = false;         // It is a later fragment, and this node has not seen the first one.
};

// What the diagnostics know of one frame.
struct ObservedFrame {
  Side side = Side::kInside;  // Where it arrived or leaves.
  bool is_received = true;    // Otherwise it is translated, and about to leave.
  // Its local endpoint is that on `side`. Empty if the frame is not valid IP.
  std::optional<packet::FlowKey> key;
  std::optional<nat::SubscriberId> subscriber;
  std::optional<nat::SubscriberId> hairpin_peer;
  ObservedFragment fragment;
};

// The ports of the last seconds' first fragments, for their later ones. Any thread may use it.
class FragmentPorts {
 public:
  explicit FragmentPorts(std::uint64_t hash_key) : hash_key_(hash_key) {}

  // Records those of a first fragment, and adds them to the key of a later one.
  ObservedFragment match_fragment(const Frame& frame, packet::Packet& packet, MonotonicNs now_ns);

 private:
  struct Entry {
    std::uint32_t tag : 24;
    std::uint32_t time_s : 8;
    std::uint16_t local_port;
    std::uint16_t remote_port;
  };

  const std::uint64_t hash_key_;
  std::vector<Relaxed<std::uint64_t>> entries_ = std::vector<Relaxed<std::uint64_t>>(std::size_t{1} << 14);
};

// `policy` is null where the caller may not read the state. Only an IPv4 frame on the inside then has a
// subscriber.
ObservedFrame observe_frame(const nat::NatState& state, const nat::Policy* policy, Frame frame,
                            bool is_received, FragmentPorts* fragment_ports = nullptr,
                            MonotonicNs now_ns = 0);

struct CaptureFilter {
  [[nodiscard]] bool matches(const ObservedFrame& frame) const;

  std::optional<std::pair<nat::SubscriberId, nat::SubscriberId>> subscribers;  // The first and the last.
  std::optional<EndpointFilter> external;  // It matches no frame on the inside.
  std::optional<EndpointFilter> remote;
  packet::Protocol protocol = packet::Protocol::kNone;
  bool has_only_drops = false;
  std::uint16_t snap_length = UINT16_MAX;
};

struct CapturedPacket {
  MonotonicNs time_ns;
  std::uint32_t rule_name_hash = 0;
  std::uint16_t rule = nat::kNoRule;
  std::uint16_t length = 0;  // Of the frame.
  std::uint16_t captured_length = 0;
  Side side = Side::kInside;
  bool is_received = true;
  packet::DropReason drop_reason = packet::DropReason::kNone;
  // A fragment without ports that has not matched. It is captured only if another one of its datagram
  // matches.
  bool is_tentative = false;
  std::uint64_t datagram_hash = 0;  // See ObservedFragment.
};

class PacketCapture {
 public:
  static constexpr std::size_t kRingBytes = std::size_t{2} << 20;

  PacketCapture(const CaptureFilter& filter, std::size_t worker_count)
      : filter_(filter), rings_(worker_count) {}

  [[nodiscard]] const CaptureFilter& get_filter() const { return filter_; }
  // For that worker. It sets the two lengths of `packet`.
  void add_packet(std::size_t worker_index, CapturedPacket packet, Frame frame);

  // For one other thread. Calls visit(packet, bytes) for each packet that was added before the call. A
  // tentative one waits for at least a second, unless 2 MiB of fragments follow it.
  void take_packets(const std::function<void(const CapturedPacket&, Bytes)>& visit);
  // The packets that matched and found their ring full.
  [[nodiscard]] std::uint64_t count_missed_packets() const;

 private:
  struct Ring {
    void write_bytes(std::uint64_t offset, Bytes source);
    void read_bytes(std::uint64_t offset, MutableBytes destination) const;

    std::vector<std::uint8_t> bytes = std::vector<std::uint8_t>(kRingBytes);
    // Release and acquire: each of the two hands the bytes before it to the other thread.
    alignas(kCacheLineBytes) std::atomic<std::uint64_t> write_offset{0};
    Counter missed_count;
    alignas(kCacheLineBytes) std::atomic<std::uint64_t> read_offset{0};
  };

  // The fragments of a period. Two such periods are kept.
  struct RecentFragments {
    std::unordered_set<std::uint64_t> matched_hashes;
    std::unordered_map<std::uint64_t, std::vector<std::pair<CapturedPacket, std::vector<std::uint8_t>>>>
        tentative_packets;
    std::size_t size_bytes = 0;
    MonotonicNs start_ns = 0;
  };

  void take_fragment(const CapturedPacket& packet, const std::vector<std::uint8_t>& bytes,
                     const std::function<void(const CapturedPacket&, Bytes)>& visit);

  const CaptureFilter filter_;
  std::vector<Ring> rings_;
  std::array<RecentFragments, 2> recent_fragments_;  // The newer is first. Owned by the reading thread.
};

}  // namespace ftnat::datapath
