// Authenticates the datagrams exchanged with one peer, under the keys of the latest handshake.
#pragma once

#include "peer/handshake.h"

namespace ftnat::peer {

struct DatagramHeader {
  Tag tag;
  std::uint64_t sequence;
  std::uint64_t source;  // The sender's node index. It only selects the key.
};
static_assert(sizeof(DatagramHeader) == 32);

class DatagramCodec {
 public:
  explicit DatagramCodec(const SessionKeys& keys)
      : send_key_(keys.send.datagram), receive_key_(keys.receive.datagram) {}

  DatagramHeader create_header(NodeIndex source, Bytes payload) {
    ++send_sequence_;
    return {compute_tag(send_key_, send_sequence_, {payload}), send_sequence_, source};
  }

  // False if the datagram is forged, damaged or replayed.
  bool accept_datagram(const DatagramHeader& header, Bytes payload) {
    return are_secrets_equal(header.tag, compute_tag(receive_key_, header.sequence, {payload})) &&
           window_.accept_sequence(header.sequence);
  }

 private:
  SharedKey send_key_;
  SharedKey receive_key_;
  std::uint64_t send_sequence_ = 0;
  ReplayWindow window_;
};

}  // namespace ftnat::peer
