#include "peer/datagram_codec.h"

#include <sodium.h>

#include <algorithm>

#include "base/copy_bytes.h"
#include "base/errors.h"

namespace ftnat::peer {
namespace {

giovec_t to_io_vector(Bytes bytes) { return {const_cast<std::uint8_t*>(bytes.data()), bytes.size()}; }

Bytes get_authenticated_bytes(const DatagramHeader& header) {
  return get_object_bytes(header).subspan(sizeof header.tag);
}

}  // namespace

DatagramCipher::Nonce DatagramCipher::select_key(std::uint64_t sequence) {
  if (const std::uint64_t key_index = sequence / kDatagramsPerKey; key_index != key_index_) {
    constexpr std::size_t kKeyBytes = 16;
    std::array<std::uint8_t, kKeyBytes + sizeof nonce_mask_> material;
    crypto_kdf_derive_from_key(material.data(), material.size(), key_index, "datagram", secret_.bytes.data());
    const gnutls_datum_t key{material.data(), kKeyBytes};
    gnutls_aead_cipher_hd_t cipher = nullptr;
    check_gnutls_call(gnutls_aead_cipher_init(&cipher, GNUTLS_CIPHER_AES_128_GCM, &key));
    cipher_.reset(cipher);
    std::ranges::copy(Bytes(material).subspan(kKeyBytes), nonce_mask_.begin());
    key_index_ = key_index;
  }
  Nonce nonce = nonce_mask_;
  for (std::size_t index = 0; index < sizeof sequence; ++index) nonce[index] ^= sequence >> 8 * index;
  return nonce;
}

Tag DatagramCipher::encrypt_payload(std::uint64_t sequence, Bytes header, MutableBytes payload) {
  const Nonce nonce = select_key(sequence);
  const giovec_t header_vector = to_io_vector(header);
  const giovec_t payload_vector = to_io_vector(payload);
  Tag tag;
  std::size_t tag_size = tag.size();
  check_gnutls_call(gnutls_aead_cipher_encryptv2(cipher_.get(), nonce.data(), nonce.size(), &header_vector, 1,
                                                 &payload_vector, 1, tag.data(), &tag_size));
  return tag;
}

bool DatagramCipher::decrypt_payload(std::uint64_t sequence, Bytes header, MutableBytes payload, Tag tag) {
  const Nonce nonce = select_key(sequence);
  const giovec_t header_vector = to_io_vector(header);
  const giovec_t payload_vector = to_io_vector(payload);
  return gnutls_aead_cipher_decryptv2(cipher_.get(), nonce.data(), nonce.size(), &header_vector, 1,
                                      &payload_vector, 1, tag.data(), tag.size()) == 0;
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

std::optional<NodeIndex> find_datagram_source(Bytes datagram) {
  if (datagram.size() < sizeof(DatagramHeader)) return std::nullopt;
  const std::uint64_t source = load_unaligned<DatagramHeader>(datagram.data()).source;
  return source < kGroupSize ? std::optional<NodeIndex>(source) : std::nullopt;
}

Bytes DatagramCodec::seal_datagram(NodeIndex source, Bytes payload, MutableBytes buffer) {
  DatagramHeader header{.sequence = ++send_sequence_, .source = source};
  FTNAT_ASSERT(sizeof header + payload.size() <= buffer.size());
  const MutableBytes ciphertext = buffer.subspan(sizeof header, payload.size());
  copy_bytes(payload, ciphertext.data());
  header.tag = send_cipher_.encrypt_payload(header.sequence, get_authenticated_bytes(header), ciphertext);
  std::memcpy(buffer.data(), &header, sizeof header);
  return buffer.first(sizeof header + payload.size());
}

std::optional<Bytes> DatagramCodec::open_datagram(MutableBytes datagram) {
  if (datagram.size() < sizeof(DatagramHeader)) return std::nullopt;
  const auto header = load_unaligned<DatagramHeader>(datagram.data());
  const MutableBytes payload = datagram.subspan(sizeof header);
  const bool is_accepted = receive_cipher_.decrypt_payload(header.sequence, get_authenticated_bytes(header),
                                                           payload, header.tag) &&
                           window_.accept_sequence(header.sequence);
  return is_accepted ? std::optional<Bytes>(payload) : std::nullopt;
}

}  // namespace ftnat::peer
