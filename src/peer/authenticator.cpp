#include "peer/authenticator.h"

#include <sodium.h>

namespace ftnat::peer {

SharedKey derive_key(const SharedKey& key, std::string_view label, std::initializer_list<Bytes> context) {
  SharedKey derived;
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.bytes.data(), key.bytes.size(), derived.bytes.size());
  const auto append_part = [&state](Bytes part) {
    const std::uint64_t size = part.size();
    crypto_generichash_update(&state, get_object_bytes(size).data(), sizeof size);
    crypto_generichash_update(&state, part.data(), size);
  };
  append_part({reinterpret_cast<const std::uint8_t*>(label.data()), label.size()});
  for (const Bytes part : context) append_part(part);
  crypto_generichash_final(&state, derived.bytes.data(), derived.bytes.size());
  return derived;
}

Tag compute_tag(const SharedKey& key, std::uint64_t sequence, std::initializer_list<Bytes> parts) {
  static_assert(sizeof sequence == crypto_stream_chacha20_NONCEBYTES);
  std::array<std::uint8_t, crypto_onetimeauth_KEYBYTES> one_time_key;
  crypto_stream_chacha20(one_time_key.data(), one_time_key.size(), get_object_bytes(sequence).data(),
                         key.bytes.data());
  crypto_onetimeauth_state state;
  crypto_onetimeauth_init(&state, one_time_key.data());
  for (const Bytes part : parts) {
    if (!part.empty()) crypto_onetimeauth_update(&state, part.data(), part.size());
  }
  Tag tag;
  crypto_onetimeauth_final(&state, tag.data());
  return tag;
}

std::uint64_t compute_short_tag(const SharedKey& key, Bytes header) {
  std::array<std::uint8_t, crypto_shorthash_BYTES> tag;
  crypto_shorthash(tag.data(), header.data(), header.size(), key.bytes.data());
  return load_unaligned<std::uint64_t>(tag.data());
}

bool are_secrets_equal(Bytes left, Bytes right) {
  return left.size() == right.size() && sodium_memcmp(left.data(), right.data(), left.size()) == 0;
}

bool ReplayWindow::accept_sequence(std::uint64_t sequence) {
  constexpr std::uint64_t kWindowSize = 64;
  if (sequence > highest_) {
    accepted_bits_ = sequence - highest_ < kWindowSize ? accepted_bits_ << (sequence - highest_) : 0;
    highest_ = sequence;
  }
  const std::uint64_t age = highest_ - sequence;
  if (age >= kWindowSize || (accepted_bits_ >> age & 1) != 0) return false;
  accepted_bits_ |= std::uint64_t{1} << age;
  return true;
}

}  // namespace ftnat::peer
