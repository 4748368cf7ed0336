// IP identifications for datagrams that leave as fragments. Subscribers choose theirs independently, so they
// would collide behind one external address (RFC 7857, section 10).
//
// Node i allocates only values that equal i modulo kGroupSize. The table also remembers the subscriber's own
// identification for the latest datagrams, to restore it in the quote of an ICMP error. So an error must be
// judged by the node that judged its datagram, whichever nodes receive and emit the two.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/types.h"
#include "packet/fragment.h"

namespace ftnat::nat {

// Thread-safe. Its content is not logged.
class IdentificationTable {
 public:
  // A pair of hosts gets a value again after this many datagrams of all pairs that share its counter.
  static constexpr std::uint32_t kValuesPerNode = (UINT16_MAX + 1) / kGroupSize;

  // It remembers up to original_count datagrams.
  IdentificationTable(std::uint64_t seed, NodeIndex node_index, std::size_t original_count);

  // `source` is the datagram's external endpoint, and `original` its label as the subscriber sent it.
  std::uint16_t allocate_identification(Endpoint source, Ipv4Address destination,
                                        packet::DatagramLabel original);
  // The subscriber's identification of the datagram that left with the label `translated`. Empty if the
  // datagram kept its identification, or is forgotten.
  [[nodiscard]] std::optional<std::uint16_t> find_original(Endpoint source, Ipv4Address destination,
                                                           packet::DatagramLabel translated) const;

 private:
  [[nodiscard]] std::uint64_t hash_datagram(Endpoint source, Ipv4Address destination,
                                            packet::DatagramLabel label) const;

  std::uint64_t seed_;
  NodeIndex node_index_;
  // All accesses are relaxed: each word stands alone.
  // kValuesPerNode divides no power of two, so a counter that wrapped would repeat a value early.
  std::array<std::atomic<std::uint64_t>, 4096> counters_;
  // Direct-mapped. A word has the upper 48 bits of hash_datagram(), and the original identification.
  std::vector<std::atomic<std::uint64_t>> originals_;
};

}  // namespace ftnat::nat
