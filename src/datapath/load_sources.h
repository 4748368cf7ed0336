// Attributes a load to its sources from a sample of the packets, and recognizes the packets of the heavy
// ones.
//
// A packet is charged to a chain of sources, from the narrowest, up to the first that is heavy. So a flood at
// one connection does not cost its subscriber the others, and a flood from one host does not close its
// target.
//
//   Of a connection, with a RemoteRole
//     kNone:   the flow, the subscriber
//     kOpener: the flow, the remote host, the subscriber
//     kServer: the flow, the subscriber, the remote host
//   Any other
//     outbound: its source, which is a subscriber, or for an ICMP error any router
//     inbound:  the remote host, the port block that it is sent to, the whole outside
//
// The others are of two classes with sources of their own: those that could open a connection, and the rest
// (later fragments and ICMP errors).
#pragma once

#include "datapath/load_meter.h"
#include "nat/state/state.h"
#include "packet/parse.h"

namespace ftnat::datapath {

enum class LoadClass : std::uint8_t {
  kConnection,
  kOpening,
  kOther,
  kInvalid,  // Dropped in any case, and without a source that could be trusted.
};

// Whether the remote host answers for a packet of a connection that it has sent.
enum class RemoteRole : std::uint8_t {
  kNone,
  kOpener,  // It has opened the connection.
  // The packet is not steady, and not the SYN-ACK, FIN or RST that each connection needs once. So a popular
  // server is no source for its ordinary traffic.
  kServer,
};

// `is_steady`: the packet path would forward `packet`, which is of `row`, without the primary.
RemoteRole classify_remote_host(const nat::Connection& row, const Frame& frame, const packet::Packet& packet,
                                bool is_steady);

struct LoadSample {
  packet::FlowKey key;
  LoadClass load_class = LoadClass::kInvalid;
  std::uint32_t subscriber = 0;  // Of a connection.
  std::uint32_t weight = 0;      // 0: not part of this load.
  RemoteRole remote_role = RemoteRole::kNone;
};

// The class of a valid packet that has no connection.
constexpr LoadClass classify_unconnected(const packet::Packet& packet) {
  const bool has_connection_key =
      packet.kind != packet::PacketKind::kLaterFragment && packet.kind != packet::PacketKind::kIcmpError;
  return has_connection_key ? LoadClass::kOpening : LoadClass::kOther;
}

class LoadSources {
 public:
  // It reads only the state's policy.
  LoadSources(const nat::NatState& state, const RandomSource& random) : state_(state), hash_(random) {}

  void add_samples(std::span<const LoadSample> samples);
  // Halves the past `shift` times.
  void decay_samples(unsigned shift);

  // Sets is_heavy[i] if a packet with keys[i] would be of a heavy source, were it of load_class. Needs no
  // look-up in the state.
  void mark_heavy_keys(std::span<const packet::FlowKey> keys, LoadClass load_class,
                       std::span<bool> is_heavy) const;
  // The same for a packet of a connection, were its remote host of `role`. mark_heavy_keys() omits that
  // source.
  void mark_heavy_remote_hosts(std::span<const packet::FlowKey> keys, RemoteRole role,
                               std::span<bool> is_heavy) const;
  // The part of the load, from 0 to 1, that is invalid or of heavy sources.
  [[nodiscard]] double get_heavy_share() const;
  // The same, of the packets of load_class alone.
  [[nodiscard]] double get_heavy_share(LoadClass load_class) const;
  [[nodiscard]] std::uint32_t get_total_weight() const { return meter_.get_total(); }

 private:
  enum class Scope : std::uint8_t { kFlow, kSubscriber, kSender, kServer, kBlock, kOutside };
  static constexpr std::size_t kScopeCount = 6;

  [[nodiscard]] std::uint64_t hash_source(Scope scope, const LoadSample& sample) const;
  [[nodiscard]] std::uint32_t get_threshold(LoadClass load_class, Scope scope) const;
  [[nodiscard]] bool has_heavy_source(LoadClass load_class, Scope scope) const;
  template <Scope kScope>
  void mark_scope(std::span<const packet::FlowKey> keys, LoadClass load_class,
                  std::span<bool> is_heavy) const;
  static std::span<const Scope> get_chain(const LoadSample& sample);

  const nat::NatState& state_;
  TableHash hash_;
  std::array<std::array<std::uint32_t, kScopeCount>, 4> heavy_weights_{};  // By LoadClass, then by Scope.
  LoadMeter meter_;
};

}  // namespace ftnat::datapath
