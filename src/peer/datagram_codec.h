// Encrypts datagrams with AES-128-GCM, under keys that a TLS session has exported. No I/O.
#pragma once

#include <gnutls/crypto.h>

#include "peer/tls_session.h"

namespace ftnat::peer {

using Tag = std::array<std::uint8_t, 16>;

// The cipher of one direction. A datagram's sequence number selects both its key and its nonce, so the key
// changes without a message, whatever is lost or reordered. One thread at a time uses a cipher.
class DatagramCipher {
 public:
  // At 64 KiB each, this many datagrams stay within the AES-GCM limit of RFC 8446 section 5.5.
  static constexpr std::uint64_t kDatagramsPerKey = 1 << 22;

  explicit DatagramCipher(const SharedKey& secret) : secret_(secret) {}
  // Both work in place, and also authenticate `header`. A sender must never use a sequence number twice.
  Tag encrypt_payload(std::uint64_t sequence, Bytes header, MutableBytes payload);
  [[nodiscard]] bool decrypt_payload(std::uint64_t sequence, Bytes header, MutableBytes payload, Tag tag);

 private:
  using Nonce = std::array<std::uint8_t, 12>;
  // Loads the key of `sequence` into cipher_, and returns its nonce.
  Nonce select_key(std::uint64_t sequence);

  SharedKey secret_;
  GnutlsPointer<gnutls_aead_cipher_hd_t> cipher_{nullptr, gnutls_aead_cipher_deinit};
  std::optional<std::uint64_t> key_index_;  // Of the key in cipher_.
  Nonce nonce_mask_{};
};

// Accepts each sequence number once, and none that is 64 or more below the highest accepted.
class ReplayWindow {
 public:
  bool accept_sequence(std::uint64_t sequence);

 private:
  std::uint64_t highest_ = 0;
  std::uint64_t accepted_bits_ = 0;  // Bit i stands for highest_ - i.
};

// Precedes the encrypted payload.
struct DatagramHeader {
  Tag tag;
  std::uint64_t sequence;
  std::uint64_t source;  // The sender's index, by which the receiver selects the codec.
};
static_assert(sizeof(DatagramHeader) == 32);

// The node that `datagram` claims to come from.
std::optional<NodeIndex> find_datagram_source(Bytes datagram);

// Both directions of the datagrams that are exchanged with one other end. The two methods share no state, so
// one thread may seal while another opens.
class DatagramCodec {
 public:
  explicit DatagramCodec(const DatagramKeys& keys) : send_cipher_(keys.send), receive_cipher_(keys.receive) {}

  // Builds the datagram in `buffer`, which has room for a DatagramHeader and `payload`.
  Bytes seal_datagram(NodeIndex source, Bytes payload, MutableBytes buffer);
  // Decrypts in place and returns the payload, unless the datagram is forged, damaged or replayed.
  std::optional<Bytes> open_datagram(MutableBytes datagram);

 private:
  DatagramCipher send_cipher_;
  std::uint64_t send_sequence_ = 0;
  DatagramCipher receive_cipher_;
  ReplayWindow window_;
};

}  // namespace ftnat::peer
