#include "port/tunnel/data_cipher.h"

#include <sodium.h>

namespace ftnat::port {
namespace {

// The header's fields after the tag.
Bytes get_authenticated_bytes(Bytes datagram) {
  return datagram.first(sizeof(DataHeader)).subspan(sizeof(peer::Tag));
}

peer::Tag compute_header_tag(const peer::SharedKey& key, Bytes header) {
  peer::Tag tag;
  crypto_shorthash_siphashx24(tag.data(), header.data(), header.size(), key.bytes.data());
  return tag;
}

}  // namespace

DataCipher::DataCipher(const peer::DatagramKeys& keys, bool encrypt_frames) : keys_(keys) {
  if (!encrypt_frames) return;
  send_cipher_.emplace(keys.send);
  receive_cipher_.emplace(keys.receive);
}

void DataCipher::seal_datagram(MutableBytes datagram) {
  ++send_sequence_;
  std::memcpy(&datagram[offsetof(DataHeader, sequence)], &send_sequence_, sizeof send_sequence_);
  const Bytes header = get_authenticated_bytes(datagram);
  const peer::Tag tag = send_cipher_ ? send_cipher_->encrypt_payload(send_sequence_, header,
                                                                     datagram.subspan(sizeof(DataHeader)))
                                     : compute_header_tag(keys_.send, header);
  std::memcpy(datagram.data(), tag.data(), sizeof tag);
}

bool DataCipher::open_datagram(MutableBytes datagram) {
  const auto fields = load_unaligned<DataHeader>(datagram.data());
  const Bytes header = get_authenticated_bytes(datagram);
  const bool is_authentic =
      receive_cipher_
          ? receive_cipher_->decrypt_payload(fields.sequence, header, datagram.subspan(sizeof fields),
                                             fields.tag)
          : crypto_verify_16(fields.tag.data(), compute_header_tag(keys_.receive, header).data()) == 0;
  return is_authentic && window_.accept_sequence(fields.sequence);
}

}  // namespace ftnat::port
