// TLS 1.3 (GnuTLS) with the shared key as an external pre-shared key (PSK) and an X25519 key exchange. There
// are no certificates, tickets or early data. A session does no I/O: its caller moves the records.
#pragma once

#include <gnutls/gnutls.h>

#include <memory>
#include <optional>
#include <string_view>

#include "peer/shared_key.h"

namespace ftnat::peer {

template <class Handle>
using GnutlsPointer = std::unique_ptr<std::remove_pointer_t<Handle>, void (*)(Handle)>;

// For calls that no input can make fail. Throws std::runtime_error if `result` is an error code.
void check_gnutls_call(int result);

// The most plaintext in one TLS record, and what a record adds to it.
constexpr std::size_t kMaxRecordBytes = std::size_t{16} << 10;
constexpr std::size_t kRecordOverheadBytes = 22;

struct TlsOptions {
  KeyRing key;
  // The client's PSK identity is "ftnat SERVICE INDEX". A server accepts only clients of its own service.
  std::string_view service;
  NodeIndex self = 0;
  // RFC 8446 section 5.5 allows 2^24.5 full records under one AES-GCM key. GnuTLS closes a connection that
  // changes its key more than eight times in a second.
  std::uint32_t records_per_key = 1 << 20;
  // Of the one key that a client offers. It sends that key's ID as the server name, by which the server finds
  // it.
  std::size_t key_index = 0;
};

// The encrypted side of a call. The call advances each span past the bytes that it has read or written.
struct RecordBuffers {
  Bytes input;
  MutableBytes output;
};

// Secrets for datagrams outside the session. One end's `send` is the other's `receive`.
struct DatagramKeys {
  SharedKey send;
  SharedKey receive;
  bool operator==(const DatagramKeys&) const = default;
};

// One thread at a time uses a session.
class TlsSession {
 public:
  enum class Role : std::uint8_t { kClient, kServer };
  enum class State : std::uint8_t { kNegotiating, kEstablished, kWrongKey, kFailed };
  // The space that negotiate() needs in `output`.
  static constexpr std::size_t kMaxFlightBytes = 1024;

  TlsSession(const TlsOptions& tls_options, Role role);
  TlsSession(TlsSession&&) noexcept;
  TlsSession& operator=(TlsSession&&) noexcept;
  ~TlsSession();

  [[nodiscard]] State get_state() const { return state_; }
  // Server: the node that the client claims to be, once its first message has arrived.
  [[nodiscard]] std::optional<NodeIndex> get_client_index() const;
  // Of the key in use. A server knows it with the client's index.
  [[nodiscard]] std::size_t get_key_index() const;
  // Advances the TLS handshake. Reads nothing beyond its last record.
  void negotiate(RecordBuffers& buffers);

  // The rest need a session that has been established.
  // Writes `plaintext`, 1 to kMaxRecordBytes, as one record. `output` has get_encrypted_limit() bytes, of
  // which the count used is returned. Changes the key every `records_per_key` records.
  std::size_t encrypt_record(Bytes plaintext, std::uint8_t* output);
  static constexpr std::size_t get_encrypted_limit(std::size_t plaintext_bytes) {
    return plaintext_bytes + 4 * kRecordOverheadBytes;  // Includes a KeyUpdate message.
  }
  // Decrypts from the front of `input` until it is empty or `plaintext` is full, and returns the count of
  // authentic bytes. The session keeps an incomplete record, and plaintext that did not fit.
  std::size_t decrypt_records(Bytes& input, MutableBytes plaintext);
  // RFC 8446 section 7.5. Each `label` and `index` gives independent keys.
  [[nodiscard]] DatagramKeys export_keys(std::string_view label, std::uint32_t index = 0) const;

 private:
  struct Connection;
  std::unique_ptr<Connection> connection_;  // GnuTLS's callbacks need a stable address.
  State state_ = State::kNegotiating;
};

}  // namespace ftnat::peer
