// The start of every connection, between peers and from a node to the gateway, as a state machine with no
// I/O. TLS authenticates both ends. Inside it, each then sends a hello with its settings:
//
//   dialer <-> acceptor   the TLS 1.3 handshake
//   acceptor -> dialer    hello
//   dialer -> acceptor    hello
//
// The dialer sends last. So of its parallel attempts, the acceptor completes only the one that it has chosen.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "peer/tls_session.h"

namespace ftnat::peer {

// A setting on which two ends must agree.
struct CompatibilityItem {
  std::string name;
  std::string value;
};

// An item on which two ends agree if they have a version in common, so that releases can run side by side.
CompatibilityItem make_version_item(std::string name, unsigned oldest_version, unsigned newest_version);

// Names the first item that differs, with both values.
std::optional<std::string> find_incompatibility(const std::vector<CompatibilityItem>& local_items,
                                                const std::vector<CompatibilityItem>& peer_items);

enum class Purpose : std::uint8_t { kLink, kBulk };

struct Hello {
  Purpose purpose = Purpose::kLink;  // Only the dialer's counts.
  std::vector<CompatibilityItem> items;
  std::vector<std::uint8_t> parameters;  // Opaque to the handshake.
};

class Handshake {
 public:
  enum class State : std::uint8_t {
    kAwaitingIdentity,  // Only the acceptor starts here.
    kNegotiating,
    kAwaitingHello,
    kAuthenticated,  // The caller still compares the items.
    kRefused,        // The other end claims to be get_peer(); see get_refusal().
    kMalformed,
  };
  // Called once, when the hello is due. `peer` has proved the key by then.
  using HelloFactory = std::function<Hello(NodeIndex peer)>;

  // The dialing end if `peer` is given, otherwise the accepting end.
  Handshake(const TlsOptions& tls_options, HelloFactory create_hello, std::optional<NodeIndex> peer = {});

  // Returns the count of bytes consumed. Those that follow the other end's hello are left.
  std::size_t consume_input(Bytes input);
  // The bytes to send next. The caller erases those that it has sent.
  std::vector<std::uint8_t>& get_output() { return output_; }

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_finished() const { return state_ >= State::kAuthenticated; }
  [[nodiscard]] NodeIndex get_peer() const { return peer_; }
  [[nodiscard]] const std::string& get_refusal() const { return refusal_; }
  [[nodiscard]] bool is_dialer() const { return is_dialer_; }
  [[nodiscard]] const TlsSession& get_tls_session() const { return tls_; }
  // The rest need State::kAuthenticated.
  [[nodiscard]] const Hello& get_local_hello() const { return local_hello_; }
  [[nodiscard]] const Hello& get_peer_hello() const { return peer_hello_; }
  TlsSession take_tls_session() { return std::move(tls_); }

 private:
  State negotiate_tls(Bytes& input);
  void send_hello();
  State receive_hello(Bytes& input);
  // Decrypts until plaintext_ has size_bytes, and returns whether it has.
  bool read_plaintext(Bytes& input, std::size_t size_bytes);
  State refuse_peer(std::string reason);

  NodeIndex self_;
  bool is_dialer_;
  NodeIndex peer_;
  State state_ = State::kAwaitingIdentity;
  TlsSession tls_;
  HelloFactory create_hello_;
  Hello local_hello_;
  Hello peer_hello_;
  std::vector<std::uint8_t> plaintext_;  // What has arrived of the other end's hello.
  std::vector<std::uint8_t> output_;
  std::string refusal_;
};

}  // namespace ftnat::peer
