// Mutual authentication of a new TCP connection, as a state machine with no I/O.
//
//   dialer -> acceptor   hello (indexes, purpose, nonce, compatibility items)
//   acceptor -> dialer   hello, proof
//   dialer -> acceptor   proof
//
// A proof and every session key are keyed hashes of both hellos under a label that names the direction. So
// nothing recorded on one connection is valid on another, or in the other direction.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "peer/authenticator.h"

namespace ftnat::peer {

// A setting on which two nodes must agree.
struct CompatibilityItem {
  std::string name;
  std::string value;
};

// Names the first item that differs, with both values.
std::optional<std::string> find_incompatibility(const std::vector<CompatibilityItem>& local_items,
                                                const std::vector<CompatibilityItem>& peer_items);

enum class Purpose : std::uint8_t { kLink, kBulk };

// The keys of one direction of one connection.
struct DirectionKeys {
  SharedKey message;
  SharedKey length;
  SharedKey datagram;
};

struct SessionKeys {
  DirectionKeys send;
  DirectionKeys receive;
};

struct Identity {
  NodeIndex index = 0;
  SharedKey key;
  std::vector<CompatibilityItem> items;
};

class Handshake {
 public:
  enum class State : std::uint8_t {
    kAwaitingHeader,
    kAwaitingItems,
    kAwaitingProof,
    kAuthenticated,  // The caller still compares the items.
    kRefused,        // The other end claims to be get_peer(); see get_refusal().
    kMalformed,
  };

  // The accepting end. `identity` must outlive the handshake.
  explicit Handshake(const Identity& identity) : identity_(&identity) {}
  // The dialing end.
  Handshake(const Identity& identity, NodeIndex peer, Purpose purpose);

  // How many bytes to read next, at most; 0 once the state is final.
  [[nodiscard]] std::size_t get_expected_size() const { return expected_size_ - input_.size(); }
  void consume_input(Bytes input);
  // The bytes to send next. The caller erases those that it has sent.
  std::vector<std::uint8_t>& get_output() { return output_; }

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] NodeIndex get_peer() const { return peer_; }
  [[nodiscard]] Purpose get_purpose() const { return purpose_; }
  [[nodiscard]] const std::string& get_refusal() const { return refusal_; }
  // These two need State::kAuthenticated.
  [[nodiscard]] std::vector<CompatibilityItem> get_peer_items() const;
  [[nodiscard]] SessionKeys derive_session_keys() const;

 private:
  struct Header {
    std::array<char, 8> magic;
    std::uint8_t version;
    std::uint8_t source;
    std::uint8_t destination;
    Purpose purpose;
    std::uint32_t items_size;  // Of the names and values that follow, each ended by a zero byte.
    std::array<std::uint8_t, 32> nonce;
  };
  static_assert(sizeof(Header) == 48);

  void send_hello();
  void send_proof();
  State handle_header();
  State handle_proof();
  State refuse_peer(std::string reason);
  [[nodiscard]] SharedKey derive_secret(std::string_view label, bool is_from_dialer) const;

  const Identity* identity_;
  bool is_dialer_ = false;
  NodeIndex peer_ = 0;
  Purpose purpose_ = Purpose::kLink;
  State state_ = State::kAwaitingHeader;
  std::size_t expected_size_ = sizeof(Header);
  std::size_t peer_hello_size_ = 0;
  std::vector<std::uint8_t> local_hello_;
  std::vector<std::uint8_t> input_;  // The peer's hello, then its proof.
  std::vector<std::uint8_t> output_;
  std::string refusal_;
};

}  // namespace ftnat::peer
