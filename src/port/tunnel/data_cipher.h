// Protects the data datagrams of one queue in one session. With tunnel.encrypt_frames it encrypts the frames.
// Without, a SipHash-2-4 tag covers only the header: nobody can forge a token or inject from off the path,
// but whoever is on the path can read and alter frames.
#pragma once

#include "port/tunnel/protocol.h"

namespace ftnat::port {

class DataCipher {
 public:
  DataCipher(const peer::DatagramKeys& keys, bool encrypt_frames);

  // Both work in place on a datagram that starts with a DataHeader. Sealing fills in its sequence number and
  // its tag. Opening fails if it is forged, damaged or replayed.
  void seal_datagram(MutableBytes datagram);
  [[nodiscard]] bool open_datagram(MutableBytes datagram);

 private:
  peer::DatagramKeys keys_;
  // Empty without tunnel.encrypt_frames.
  std::optional<peer::DatagramCipher> send_cipher_;
  std::optional<peer::DatagramCipher> receive_cipher_;
  std::uint64_t send_sequence_ = 0;
  peer::ReplayWindow window_;
};

}  // namespace ftnat::port
