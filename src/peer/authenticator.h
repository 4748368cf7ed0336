// Message authentication for the peer links and the tunnel. Nothing is encrypted.
#pragma once

#include <initializer_list>
#include <string_view>

#include "peer/shared_key.h"

namespace ftnat::peer {

using Tag = std::array<std::uint8_t, 16>;

// Keyed BLAKE2b of `label` and `context`. Different labels give independent keys.
SharedKey derive_key(const SharedKey& key, std::string_view label, std::initializer_list<Bytes> context);

// Poly1305 of the concatenated `parts`, under a one-time key that ChaCha20 derives from `key` and `sequence`
// (RFC 8439 section 2.6). A sender must never use one sequence number twice with one key.
Tag compute_tag(const SharedKey& key, std::uint64_t sequence, std::initializer_list<Bytes> parts);

// SipHash-2-4 of a short header. It needs no sequence number.
std::uint64_t compute_short_tag(const SharedKey& key, Bytes header);

// Compares in constant time.
bool are_secrets_equal(Bytes left, Bytes right);

// Accepts each sequence number once, and none that is 64 or more below the highest accepted.
class ReplayWindow {
 public:
  bool accept_sequence(std::uint64_t sequence);

 private:
  std::uint64_t highest_ = 0;
  std::uint64_t accepted_bits_ = 0;  // Bit i stands for highest_ - i.
};

}  // namespace ftnat::peer
