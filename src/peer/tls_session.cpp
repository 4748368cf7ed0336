#include "peer/tls_session.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::peer {
namespace {

// The signature algorithms are never used, but GnuTLS requires some for TLS 1.3.
constexpr const char* kPriorities =
    "NONE:+VERS-TLS1.3:+ECDHE-PSK:+GROUP-X25519:+AES-128-GCM:+AEAD:+SIGN-ALL:%DISABLE_TLS13_COMPAT_MODE";

std::string format_identity(std::string_view service, NodeIndex client) {
  return fmt::format("ftnat {} {}", service, client);
}

// A server answers a PSK binder that does not verify with one of these alerts.
bool is_wrong_key_alert(int alert) {
  return alert == GNUTLS_A_ILLEGAL_PARAMETER || alert == GNUTLS_A_DECRYPT_ERROR;
}

}  // namespace

void check_gnutls_call(int result) {
  if (result < 0) throw std::runtime_error(fmt::format("GnuTLS: {}", gnutls_strerror(result)));
}

struct TlsSession::Connection {
  Connection(const TlsOptions& tls_options, Role own_role) : options(tls_options), role(own_role) {
    gnutls_session_t handle = nullptr;
    check_gnutls_call(gnutls_init(&handle, (role == Role::kClient ? GNUTLS_CLIENT : GNUTLS_SERVER) |
                                               GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS));
    session.reset(handle);
    check_gnutls_call(gnutls_priority_set_direct(handle, kPriorities, nullptr));
    check_gnutls_call(gnutls_credentials_set(
        handle, GNUTLS_CRD_PSK,
        role == Role::kClient ? create_client_credentials() : create_server_credentials()));
    if (role == Role::kClient) {
      const std::string key_id = compute_key_id(options.key.keys.at(options.key_index));
      check_gnutls_call(gnutls_server_name_set(handle, GNUTLS_NAME_DNS, key_id.data(), key_id.size()));
    }
    gnutls_handshake_set_timeout(handle, 0);  // HandshakeSet has the timeout.
    gnutls_session_set_ptr(handle, this);
    gnutls_transport_set_ptr(handle, this);
    gnutls_transport_set_pull_function(handle, read_records);
    gnutls_transport_set_push_function(handle, write_records);
  }

  void* create_client_credentials() {
    gnutls_psk_client_credentials_t credentials = nullptr;
    check_gnutls_call(gnutls_psk_allocate_client_credentials(&credentials));
    client_credentials.reset(credentials);
    auto& secret = options.key.keys.at(options.key_index).bytes;
    const gnutls_datum_t key{secret.data(), sizeof secret};
    check_gnutls_call(gnutls_psk_set_client_credentials(
        credentials, format_identity(options.service, options.self).c_str(), &key, GNUTLS_PSK_KEY_RAW));
    return credentials;
  }

  void* create_server_credentials() {
    gnutls_psk_server_credentials_t credentials = nullptr;
    check_gnutls_call(gnutls_psk_allocate_server_credentials(&credentials));
    server_credentials.reset(credentials);
    gnutls_psk_set_server_credentials_function(credentials, find_psk);
    return credentials;
  }

  // An unknown ID selects the first key, so that the client gets the alert for a wrong one.
  void select_offered_key() {
    std::array<char, 64> name{};
    std::size_t size = name.size();
    unsigned type = 0;
    options.key_index = 0;
    if (gnutls_server_name_get(session.get(), name.data(), &size, &type, 0) < 0) return;
    for (std::size_t index = 1; index < options.key.keys.size(); ++index) {
      if (compute_key_id(options.key.keys[index]) == std::string_view(name.data(), size))
        options.key_index = index;
    }
  }

  static int find_psk(gnutls_session_t handle, const char* identity, gnutls_datum_t* key) {
    Connection& connection = *static_cast<Connection*>(gnutls_session_get_ptr(handle));
    connection.select_offered_key();
    const auto& secret = connection.options.key.keys[connection.options.key_index].bytes;
    for (NodeIndex client = 0; client < kGroupSize; ++client) {
      if (identity != format_identity(connection.options.service, client)) continue;
      connection.client_index = client;
      *key = {static_cast<std::uint8_t*>(gnutls_malloc(sizeof secret)), sizeof secret};  // GnuTLS frees it.
      if (key->data == nullptr) break;
      std::memcpy(key->data, secret.data(), sizeof secret);
      return 0;
    }
    return -1;
  }

  static ssize_t read_records(void* transport, void* data, std::size_t max_size) {
    Connection& connection = *static_cast<Connection*>(transport);
    Bytes& input = connection.buffers.input;
    if (input.empty()) {
      gnutls_transport_set_errno(connection.session.get(), EAGAIN);
      return -1;
    }
    const std::size_t size = std::min(max_size, input.size());
    std::memcpy(data, input.data(), size);
    input = input.subspan(size);
    return static_cast<ssize_t>(size);
  }

  static ssize_t write_records(void* transport, const void* data, std::size_t size) {
    Connection& connection = *static_cast<Connection*>(transport);
    MutableBytes& output = connection.buffers.output;
    if (output.size() < size) {
      gnutls_transport_set_errno(connection.session.get(), ENOBUFS);
      return -1;
    }
    std::memcpy(output.data(), data, size);
    output = output.subspan(size);
    return static_cast<ssize_t>(size);
  }

  TlsOptions options;
  const Role role;
  // The session refers to one of the two.
  GnutlsPointer<gnutls_psk_client_credentials_t> client_credentials{nullptr,
                                                                    gnutls_psk_free_client_credentials};
  GnutlsPointer<gnutls_psk_server_credentials_t> server_credentials{nullptr,
                                                                    gnutls_psk_free_server_credentials};
  GnutlsPointer<gnutls_session_t> session{nullptr, gnutls_deinit};
  RecordBuffers buffers;  // Of the current call.
  std::optional<NodeIndex> client_index;
  std::uint32_t record_count = 0;  // Sent under the current key.
};

TlsSession::TlsSession(const TlsOptions& options, Role role)
    : connection_(std::make_unique<Connection>(options, role)) {}
TlsSession::TlsSession(TlsSession&&) noexcept = default;
TlsSession& TlsSession::operator=(TlsSession&&) noexcept = default;
TlsSession::~TlsSession() = default;

std::optional<NodeIndex> TlsSession::get_client_index() const { return connection_->client_index; }

std::size_t TlsSession::get_key_index() const { return connection_->options.key_index; }

void TlsSession::negotiate(RecordBuffers& buffers) {
  gnutls_session_t session = connection_->session.get();
  connection_->buffers = buffers;
  while (state_ == State::kNegotiating) {
    const std::size_t input_size = connection_->buffers.input.size();
    const int result = gnutls_handshake(session);
    if (result == GNUTLS_E_AGAIN) {  // Also after a fragment of a message, with more input left.
      if (connection_->buffers.input.size() == input_size) break;
    } else if (result == GNUTLS_E_SUCCESS) {
      state_ = gnutls_kx_get(session) == GNUTLS_KX_ECDHE_PSK ? State::kEstablished : State::kFailed;
    } else {
      const bool is_alert = result == GNUTLS_E_FATAL_ALERT_RECEIVED;
      if (!is_alert) gnutls_alert_send_appropriate(session, result);
      const int alert = is_alert ? gnutls_alert_get(session) : gnutls_error_to_alert(result, nullptr);
      state_ = is_wrong_key_alert(alert) ? State::kWrongKey : State::kFailed;
    }
  }
  buffers = connection_->buffers;
}

std::size_t TlsSession::encrypt_record(Bytes plaintext, std::uint8_t* output) {
  FTNAT_ASSERT(!plaintext.empty() && plaintext.size() <= kMaxRecordBytes);
  if (state_ != State::kEstablished) return 0;
  gnutls_session_t session = connection_->session.get();
  connection_->buffers = {.output = {output, get_encrypted_limit(plaintext.size())}};
  if (connection_->record_count++ == connection_->options.records_per_key) {
    connection_->record_count = 1;
    if (gnutls_session_key_update(session, 0) < 0) state_ = State::kFailed;
  }
  if (gnutls_record_send(session, plaintext.data(), plaintext.size()) != std::ssize(plaintext))
    state_ = State::kFailed;
  return connection_->buffers.output.data() - output;
}

std::size_t TlsSession::decrypt_records(Bytes& input, MutableBytes plaintext) {
  gnutls_session_t session = connection_->session.get();
  connection_->buffers = {.input = input};
  std::size_t total_bytes = 0;
  while (state_ == State::kEstablished && total_bytes < plaintext.size() &&
         (!input.empty() || gnutls_record_check_pending(session) > 0)) {
    const ssize_t result =
        gnutls_record_recv(session, &plaintext[total_bytes], plaintext.size() - total_bytes);
    const bool has_consumed_input = connection_->buffers.input.size() < input.size();
    input = connection_->buffers.input;
    if (result > 0) {
      total_bytes += result;
    } else if (result != GNUTLS_E_AGAIN ||
               !has_consumed_input) {  // AGAIN: an incomplete record, or a KeyUpdate.
      state_ = State::kFailed;
    }
  }
  return total_bytes;
}

DatagramKeys TlsSession::export_keys(std::string_view label, std::uint32_t index) const {
  const auto export_key = [&](bool is_from_server) {
    // RFC 5705 leaves labels with this prefix to private use.
    const std::string text =
        fmt::format("EXPERIMENTAL ftnat {} {} {}", is_from_server ? "server" : "client", label, index);
    SharedKey key;
    check_gnutls_call(gnutls_prf_rfc5705(connection_->session.get(), text.size(), text.data(), 0, nullptr,
                                         key.bytes.size(), reinterpret_cast<char*>(key.bytes.data())));
    return key;
  };
  const bool is_server = connection_->role == Role::kServer;
  return {export_key(is_server), export_key(!is_server)};
}

}  // namespace ftnat::peer
