#include <gmock/gmock.h>
#include <gnutls/x509.h>

#include <set>

#include "tests/peer/handshake_pair.h"

namespace ftnat::peer {
namespace {

using State = Handshake::State;
using testing::HasSubstr;

// Gives `dialer` the answer of a server that has only a certificate. Returns the server's result.
int dial_foreign_server(Handshake& dialer, gnutls_certificate_credentials_t credentials) {
  const auto [dialer_socket, server_socket] = create_socket_pair();
  gnutls_session_t server = nullptr;
  check_gnutls_call(gnutls_init(&server, GNUTLS_SERVER | GNUTLS_NONBLOCK));
  check_gnutls_call(gnutls_priority_set_direct(server, "NORMAL:%DISABLE_TLS13_COMPAT_MODE", nullptr));
  check_gnutls_call(gnutls_credentials_set(server, GNUTLS_CRD_CERTIFICATE, credentials));
  gnutls_transport_set_int(server, server_socket.get());
  send(dialer_socket.get(), dialer.get_output().data(), dialer.get_output().size(), 0);
  const int result = gnutls_handshake(server);
  gnutls_deinit(server);
  Buffer flight(4096);
  flight.resize(std::max<ssize_t>(recv(dialer_socket.get(), flight.data(), flight.size(), 0), 0));
  dialer.consume_input(flight);
  return result;
}

class HandshakeTest : public testing::Test {
 protected:
  const SharedKey key_ = generate_shared_key();
  const TlsOptions dialer_{key_, "peer", 0};
  const TlsOptions acceptor_{key_, "peer", 1};
};

TEST_F(HandshakeTest, CarriesAHelloOfManyRecordsInBothDirections) {
  Hello hello{Purpose::kBulk, {{"inside_prefixes", std::string(100'000, 'x')}, {"empty", ""}}, {1, 0, 2}};
  HandshakePair pair(dialer_, acceptor_, hello);
  const Buffer transcript = pair.exchange_bytes();
  EXPECT_FALSE(contains_bytes(transcript, std::string("inside_prefixes")));
  for (const Handshake* end : {&pair.dialer, &pair.acceptor}) {
    ASSERT_EQ(end->get_state(), State::kAuthenticated);
    EXPECT_EQ(end->get_peer_hello().purpose, Purpose::kBulk);
    EXPECT_EQ(end->get_peer_hello().parameters, hello.parameters);
    EXPECT_EQ(find_incompatibility(hello.items, end->get_peer_hello().items), std::nullopt);
  }
  hello.items[0].value.back() = 'y';
  EXPECT_NE(find_incompatibility(hello.items, pair.acceptor.get_peer_hello().items), std::nullopt);
}

TEST(CompatibilityItems, RangesOfVersionsMustOverlap) {
  const auto find_difference = [](const CompatibilityItem& item) {
    return find_incompatibility({make_version_item("level", 9, 10)}, {item}).value_or("");
  };
  for (const auto& [oldest, newest] : {std::pair{9, 10}, {8, 9}, {10, 11}, {0, 100}})
    EXPECT_EQ(find_difference(make_version_item("level", oldest, newest)), "");
  EXPECT_EQ(find_difference(make_version_item("level", 11, 12)),
            R"(level is "versions 9 to 10" on this node and "versions 11 to 12" on the peer)");
  EXPECT_NE(find_difference(make_version_item("level", 7, 8)), "");
  EXPECT_NE(find_difference({"level", "9"}), "");
}

TEST_F(HandshakeTest, FailsWithAnyDamagedByte) {
  const Hello hello{Purpose::kBulk, {{"format", "1"}}, {7}};
  HandshakePair intact_pair(dialer_, acceptor_, hello);
  const Buffer transcript = intact_pair.exchange_bytes();
  ASSERT_EQ(intact_pair.dialer.get_state(), State::kAuthenticated);
  ASSERT_EQ(intact_pair.acceptor.get_state(), State::kAuthenticated);
  // Two fields of a record's header carry no information (RFC 8446 section 5): the version if the record is
  // not encrypted, and otherwise the type, since the real one is in the ciphertext.
  constexpr std::uint8_t kEncryptedType = 23;
  std::set<std::size_t> ignored_offsets;
  for (std::size_t start = 0; start < transcript.size();
       start += 5 + (transcript[start + 3] << 8 | transcript[start + 4])) {
    ignored_offsets.merge(transcript[start] == kEncryptedType ? std::set{start}
                                                              : std::set{start + 1, start + 2});
  }
  for (std::size_t offset = 0; offset < transcript.size(); ++offset) {
    SCOPED_TRACE(offset);
    HandshakePair pair(dialer_, acceptor_, hello);
    pair.exchange_bytes(offset);
    if (pair.acceptor.get_state() != State::kAuthenticated) continue;
    // Damage to an ignored field must have no effect at all.
    ASSERT_TRUE(ignored_offsets.contains(offset));
    for (const Handshake* end : {&pair.dialer, &pair.acceptor}) {
      EXPECT_EQ(end->get_peer_hello().purpose, hello.purpose);
      EXPECT_EQ(end->get_peer_hello().parameters, hello.parameters);
      EXPECT_EQ(find_incompatibility(hello.items, end->get_peer_hello().items), std::nullopt);
    }
    const auto [send, receive] = pair.dialer.get_tls_session().export_keys("data");
    EXPECT_EQ(pair.acceptor.get_tls_session().export_keys("data"), (DatagramKeys{receive, send}));
  }
}

TEST_F(HandshakeTest, RefusesItsOwnFlight) {
  HandshakePair pair(dialer_, acceptor_);
  pair.acceptor.consume_input(pair.dialer.get_output());
  // The acceptor gets only its encrypted records, which follow the ServerHello and end with its proof.
  const Buffer flight = pair.acceptor.get_output();
  pair.acceptor.consume_input(Bytes(flight).subspan(5 + (flight[3] << 8 | flight[4])));
  pair.dialer.consume_input(Buffer(pair.dialer.get_output()));
  EXPECT_EQ(pair.acceptor.get_state(), State::kMalformed);
  EXPECT_EQ(pair.dialer.get_state(), State::kMalformed);
}

TEST_F(HandshakeTest, RefusesUnencryptedApplicationData) {
  HandshakePair pair(dialer_, acceptor_);
  for (Handshake* end : {&pair.dialer, &pair.acceptor}) {
    end->consume_input(Buffer{23, 3, 3, 0, 1, 'x'});
    EXPECT_EQ(end->get_state(), State::kMalformed);
  }
}

TEST_F(HandshakeTest, RefusesAReplayOfEitherEnd) {
  HandshakePair original(dialer_, acceptor_);
  HandshakePair victims(dialer_, acceptor_);
  for (int round = 0; round < 3; ++round) {
    victims.acceptor.consume_input(original.dialer.get_output());
    original.acceptor.consume_input(std::exchange(original.dialer.get_output(), {}));
    victims.dialer.consume_input(original.acceptor.get_output());
    original.dialer.consume_input(std::exchange(original.acceptor.get_output(), {}));
  }
  EXPECT_EQ(original.acceptor.get_state(), State::kAuthenticated);
  EXPECT_EQ(victims.acceptor.get_state(), State::kMalformed);
  EXPECT_EQ(victims.dialer.get_state(), State::kMalformed);
}

TEST_F(HandshakeTest, RefusesAConnectionThatIsReflectedOrRedirectedToAnotherNode) {
  for (const NodeIndex node : {0, 2}) {
    HandshakePair pair(dialer_, TlsOptions{key_, "peer", node});
    pair.exchange_bytes();
    EXPECT_THAT(pair.dialer.get_refusal(), HasSubstr("the order of the [[node]] tables differs"));
    EXPECT_EQ(pair.acceptor.get_state(), State::kRefused);
  }
}

TEST_F(HandshakeTest, BothEndsNameAWrongKey) {
  HandshakePair pair(TlsOptions{generate_shared_key(), "peer", 2}, acceptor_);
  pair.exchange_bytes();
  EXPECT_THAT(pair.dialer.get_refusal(), HasSubstr("key_file differs"));
  EXPECT_THAT(pair.acceptor.get_refusal(), HasSubstr("key_file differs"));
  EXPECT_EQ(pair.acceptor.get_peer(), 2U);
}

TEST_F(HandshakeTest, RefusesAClientOfAnotherService) {
  HandshakePair pair(TlsOptions{key_, "tunnel", 0}, acceptor_);
  pair.exchange_bytes();
  EXPECT_EQ(pair.dialer.get_state(), State::kMalformed);
  EXPECT_EQ(pair.acceptor.get_state(), State::kMalformed);
}

TEST_F(HandshakeTest, NamesAnotherProtocolVersion) {
  HandshakePair pair(dialer_, acceptor_);
  send_raw_hello(dialer_, pair.acceptor, Buffer{9, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0});
  EXPECT_EQ(pair.acceptor.get_refusal(), "the peer protocol version is 5 on this node and 9 on the peer");
}

TEST_F(HandshakeTest, RefusesAServerWithACertificateInsteadOfTheKey) {
  gnutls_x509_privkey_t key = nullptr;
  gnutls_x509_privkey_init(&key);
  gnutls_x509_privkey_generate(key, GNUTLS_PK_EDDSA_ED25519, 256, 0);
  gnutls_x509_crt_t certificate = nullptr;
  gnutls_x509_crt_init(&certificate);
  gnutls_x509_crt_set_key(certificate, key);
  gnutls_x509_crt_set_dn(certificate, "CN=peer", nullptr);
  gnutls_x509_crt_set_serial(certificate, "1", 1);
  gnutls_x509_crt_set_activation_time(certificate, 0);
  gnutls_x509_crt_set_expiration_time(certificate, -1);
  check_gnutls_call(gnutls_x509_crt_sign(certificate, certificate, key));
  gnutls_certificate_credentials_t credentials = nullptr;
  gnutls_certificate_allocate_credentials(&credentials);
  check_gnutls_call(gnutls_certificate_set_x509_key(credentials, &certificate, 1, key));

  Handshake dialer = HandshakePair(dialer_, acceptor_).dialer;
  EXPECT_EQ(dial_foreign_server(dialer, credentials), GNUTLS_E_AGAIN);
  EXPECT_EQ(dialer.get_state(), State::kMalformed);
  gnutls_certificate_free_credentials(credentials);
  gnutls_x509_crt_deinit(certificate);
  gnutls_x509_privkey_deinit(key);
}

TEST_F(HandshakeTest, TheServerAnswersWithAnEphemeralKeyShare) {
  HandshakePair pair(dialer_, acceptor_);
  pair.acceptor.consume_input(pair.dialer.get_output());
  const Buffer x25519_key_share = {0x00, 0x33, 0x00, 0x24, 0x00, 0x1D, 0x00, 0x20};
  EXPECT_TRUE(contains_bytes(pair.acceptor.get_output(), x25519_key_share));
}

TEST_F(HandshakeTest, ExportsDistinctKeysForEachConnectionDirectionLabelAndIndex) {
  std::set<decltype(SharedKey::bytes)> keys;
  for (int connection = 0; connection < 2; ++connection) {
    HandshakePair pair(dialer_, acceptor_);
    pair.exchange_bytes();
    for (const auto& [label, index] : {std::pair{"data", 0}, {"data", 1}, {"control", 0}}) {
      const auto [send, receive] = pair.dialer.get_tls_session().export_keys(label, index);
      EXPECT_EQ(pair.acceptor.get_tls_session().export_keys(label, index), (DatagramKeys{receive, send}));
      keys.insert({send.bytes, receive.bytes});
    }
  }
  EXPECT_EQ(keys.size(), 12U);
}

}  // namespace
}  // namespace ftnat::peer
