#include "peer/handshake.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace ftnat::peer {
namespace {

constexpr std::array<char, 8> kMagic = {'F', 'T', 'N', 'A', 'T', 'P', 'E', 'R'};
constexpr std::uint8_t kProtocolVersion = 1;
constexpr std::size_t kMaxItemsBytes = std::size_t{32} << 10;
constexpr std::size_t kMaxValueBytes = 400;

// Replaces the end of a long value by a digest, so that any configuration fits in a hello.
std::string abbreviate_value(const std::string& value) {
  if (value.size() <= kMaxValueBytes) return value;
  const SharedKey digest =
      derive_key({}, "value", {Bytes(reinterpret_cast<const std::uint8_t*>(value.data()), value.size())});
  return fmt::format("{}... (digest {:02x})", value.substr(0, kMaxValueBytes / 2),
                     fmt::join(Bytes(digest.bytes).first(16), ""));
}

std::string describe_value(const std::vector<CompatibilityItem>& items, const std::string& name) {
  const auto item = std::ranges::find(items, name, &CompatibilityItem::name);
  return item == items.end() ? "not set" : '"' + abbreviate_value(item->value) + '"';
}

void append_bytes(std::vector<std::uint8_t>& buffer, Bytes bytes) {
  std::ranges::copy(bytes, std::back_inserter(buffer));
}

}  // namespace

std::optional<std::string> find_incompatibility(const std::vector<CompatibilityItem>& local_items,
                                                const std::vector<CompatibilityItem>& peer_items) {
  for (const auto* items : {&local_items, &peer_items}) {
    for (const CompatibilityItem& item : *items) {
      const std::string local_value = describe_value(local_items, item.name);
      const std::string peer_value = describe_value(peer_items, item.name);
      if (local_value != peer_value) {
        return fmt::format("{} is {} on this node and {} on the peer", item.name, local_value, peer_value);
      }
    }
  }
  return std::nullopt;
}

Handshake::Handshake(const Identity& identity, NodeIndex peer, Purpose purpose)
    : identity_(&identity), is_dialer_(true), peer_(peer), purpose_(purpose) {
  send_hello();
}

void Handshake::send_hello() {
  std::string items;
  for (const auto& [name, value] : identity_->items) items += name + '\0' + abbreviate_value(value) + '\0';
  FTNAT_ASSERT(items.size() <= kMaxItemsBytes);
  Header header{.magic = kMagic,
                .version = kProtocolVersion,
                .source = static_cast<std::uint8_t>(identity_->index),
                .destination = static_cast<std::uint8_t>(peer_),
                .purpose = purpose_,
                .items_size = static_cast<std::uint32_t>(items.size())};
  fill_random_bytes(header.nonce);
  append_bytes(local_hello_, get_object_bytes(header));
  local_hello_.insert(local_hello_.end(), items.begin(), items.end());
  output_ = local_hello_;
}

void Handshake::send_proof() { append_bytes(output_, derive_secret("proof", is_dialer_).bytes); }

void Handshake::consume_input(Bytes input) {
  FTNAT_ASSERT(input.size() <= get_expected_size());
  append_bytes(input_, input);
  if (state_ == State::kAwaitingHeader && get_expected_size() == 0) state_ = handle_header();
  if (state_ == State::kAwaitingItems && get_expected_size() == 0) {
    if (!is_dialer_) send_proof();
    expected_size_ += sizeof(SharedKey);
    state_ = State::kAwaitingProof;
  }
  if (state_ == State::kAwaitingProof && get_expected_size() == 0) state_ = handle_proof();
}

Handshake::State Handshake::handle_header() {
  const auto header = load_unaligned<Header>(input_.data());
  if (header.magic != kMagic || header.source >= kGroupSize) return State::kMalformed;
  if (!is_dialer_) {
    peer_ = header.source;
    purpose_ = header.purpose == Purpose::kBulk ? Purpose::kBulk : Purpose::kLink;
    send_hello();  // Also to a peer that is refused below, so that both ends can report the reason.
  }
  if (header.version != kProtocolVersion) {
    return refuse_peer(fmt::format("the peer protocol version is {} on this node and {} on the peer",
                                   kProtocolVersion, header.version));
  }
  if (header.source != peer_ || header.destination != identity_->index || peer_ == identity_->index) {
    return refuse_peer("the order of the [[node]] tables differs between this node and the peer");
  }
  if (header.purpose != purpose_ || header.items_size > kMaxItemsBytes) return State::kMalformed;
  expected_size_ = peer_hello_size_ = sizeof header + header.items_size;
  return State::kAwaitingItems;
}

Handshake::State Handshake::handle_proof() {
  if (is_dialer_) send_proof();  // Also with a wrong key, so that both ends can report the reason.
  if (!are_secrets_equal(Bytes(input_).subspan(peer_hello_size_),
                         derive_secret("proof", !is_dialer_).bytes)) {
    return refuse_peer("authentication failed: key_file differs between this node and the peer");
  }
  return State::kAuthenticated;
}

Handshake::State Handshake::refuse_peer(std::string reason) {
  refusal_ = std::move(reason);
  return State::kRefused;
}

SharedKey Handshake::derive_secret(std::string_view label, bool is_from_dialer) const {
  const Bytes peer_hello = Bytes(input_).first(peer_hello_size_);
  const Bytes local_hello = local_hello_;
  return derive_key(identity_->key, fmt::format("peer {} {}", is_from_dialer ? "dialer" : "acceptor", label),
                    {is_dialer_ ? local_hello : peer_hello, is_dialer_ ? peer_hello : local_hello});
}

std::vector<CompatibilityItem> Handshake::get_peer_items() const {
  auto position = input_.begin() + sizeof(Header);
  const auto end = input_.begin() + static_cast<std::ptrdiff_t>(peer_hello_size_);
  const auto read_string = [&] {
    const auto terminator = std::find(position, end, 0);
    return std::string(std::exchange(position, terminator == end ? end : terminator + 1), terminator);
  };
  std::vector<CompatibilityItem> items;
  while (position != end) items.push_back({read_string(), read_string()});
  return items;
}

SessionKeys Handshake::derive_session_keys() const {
  const auto derive_direction = [this](bool is_from_dialer) {
    return DirectionKeys{derive_secret("message", is_from_dialer), derive_secret("length", is_from_dialer),
                         derive_secret("datagram", is_from_dialer)};
  };
  return {derive_direction(is_dialer_), derive_direction(!is_dialer_)};
}

}  // namespace ftnat::peer
