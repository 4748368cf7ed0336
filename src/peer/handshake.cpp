#include "peer/handshake.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "base/errors.h"

namespace ftnat::peer {
namespace {

// Of the hello's own layout. What follows it has ranges of versions, so this need not change again.
constexpr std::uint8_t kProtocolVersion = 5;
constexpr std::size_t kMaxHelloBytes = std::size_t{256} << 10;

// The parameters follow, and then the items' names and values, each ended by a zero byte.
struct HelloHeader {
  std::uint8_t version;
  std::uint8_t source;
  std::uint8_t destination;
  Purpose purpose;
  std::uint32_t parameters_size;
  std::uint32_t items_size;
};
static_assert(sizeof(HelloHeader) == 12);

std::string describe_value(const std::vector<CompatibilityItem>& items, const std::string& name) {
  const auto item = std::ranges::find(items, name, &CompatibilityItem::name);
  return item == items.end() ? "not set" : '"' + item->value + '"';
}

// The oldest and the newest version in a result of describe_value(). It uses no std::regex, since libstdc++'s
// has a data race with one that another thread compiles.
std::optional<std::pair<unsigned, unsigned>> parse_version_range(const std::string& value) {
  std::pair<unsigned, unsigned> range;
  int length = 0;
  const int match_count =
      std::sscanf(value.c_str(), R"("versions %9u to %9u"%n)", &range.first, &range.second, &length);
  return match_count == 2 && std::cmp_equal(length, value.size()) ? std::optional(range) : std::nullopt;
}

// The two are results of describe_value().
bool are_compatible(const std::string& left, const std::string& right) {
  const auto left_range = parse_version_range(left);
  const auto right_range = parse_version_range(right);
  if (!left_range || !right_range) return left == right;
  return std::max(left_range->first, right_range->first) <= std::min(left_range->second, right_range->second);
}

std::vector<CompatibilityItem> parse_items(Bytes bytes) {
  const auto read_string = [&bytes] {
    std::string text(bytes.begin(), std::ranges::find(bytes, 0));
    bytes = bytes.subspan(std::min(text.size() + 1, bytes.size()));
    return text;
  };
  std::vector<CompatibilityItem> items;
  while (!bytes.empty()) items.push_back({read_string(), read_string()});
  return items;
}

void append_bytes(std::vector<std::uint8_t>& buffer, const auto& bytes) {
  std::ranges::copy(bytes, std::back_inserter(buffer));
}

}  // namespace

CompatibilityItem make_version_item(std::string name, unsigned oldest_version, unsigned newest_version) {
  return {std::move(name), fmt::format("versions {} to {}", oldest_version, newest_version)};
}

std::optional<std::string> find_incompatibility(const std::vector<CompatibilityItem>& local_items,
                                                const std::vector<CompatibilityItem>& peer_items) {
  for (const auto* items : {&local_items, &peer_items}) {
    for (const CompatibilityItem& item : *items) {
      const std::string local_value = describe_value(local_items, item.name);
      const std::string peer_value = describe_value(peer_items, item.name);
      if (!are_compatible(local_value, peer_value)) {
        return fmt::format("{} is {} on this node and {} on the peer", item.name, local_value, peer_value);
      }
    }
  }
  return std::nullopt;
}

Handshake::Handshake(const TlsOptions& tls_options, HelloFactory create_hello, std::optional<NodeIndex> peer)
    : self_(tls_options.self),
      is_dialer_(peer.has_value()),
      peer_(peer.value_or(0)),
      tls_(tls_options, is_dialer_ ? TlsSession::Role::kClient : TlsSession::Role::kServer),
      create_hello_(std::move(create_hello)) {
  if (is_dialer_) consume_input({});
}

std::size_t Handshake::consume_input(Bytes input) {
  Bytes rest = input;
  if (state_ < State::kAwaitingHello) state_ = negotiate_tls(rest);
  if (state_ == State::kAwaitingHello) state_ = receive_hello(rest);
  if (tls_.get_state() == TlsSession::State::kFailed) state_ = State::kMalformed;
  return input.size() - rest.size();
}

Handshake::State Handshake::negotiate_tls(Bytes& input) {
  std::array<std::uint8_t, TlsSession::kMaxFlightBytes> flight;
  RecordBuffers buffers{input, flight};
  tls_.negotiate(buffers);
  input = buffers.input;
  append_bytes(output_, Bytes(flight.data(), buffers.output.data()));
  if (!is_dialer_) {
    const std::optional<NodeIndex> client = tls_.get_client_index();
    if (!client) {
      return tls_.get_state() == TlsSession::State::kNegotiating ? State::kAwaitingIdentity
                                                                 : State::kMalformed;
    }
    peer_ = *client;
  }
  if (tls_.get_state() == TlsSession::State::kWrongKey) {
    return refuse_peer(
        "authentication failed: key_file differs between this node and the peer, and accepted_key_files "
        "lacks the other");
  }
  if (tls_.get_state() != TlsSession::State::kEstablished) return State::kNegotiating;
  if (!is_dialer_) send_hello();
  return State::kAwaitingHello;
}

void Handshake::send_hello() {
  local_hello_ = create_hello_(peer_);
  std::string items;
  for (const auto& [name, value] : local_hello_.items)
    items += fmt::format("{0}{2}{1}{2}", name, value, '\0');
  const HelloHeader header{.version = kProtocolVersion,
                           .source = static_cast<std::uint8_t>(self_),
                           .destination = static_cast<std::uint8_t>(peer_),
                           .purpose = local_hello_.purpose,
                           .parameters_size = static_cast<std::uint32_t>(local_hello_.parameters.size()),
                           .items_size = static_cast<std::uint32_t>(items.size())};
  std::vector<std::uint8_t> hello;
  append_bytes(hello, get_object_bytes(header));
  append_bytes(hello, local_hello_.parameters);
  append_bytes(hello, items);
  FTNAT_ASSERT(hello.size() <= kMaxHelloBytes);
  std::array<std::uint8_t, TlsSession::get_encrypted_limit(kMaxRecordBytes)> record;
  for (std::size_t offset = 0; offset < hello.size(); offset += kMaxRecordBytes) {
    const Bytes part = Bytes(hello).subspan(offset, std::min(kMaxRecordBytes, hello.size() - offset));
    append_bytes(output_, Bytes(record.data(), tls_.encrypt_record(part, record.data())));
  }
}

Handshake::State Handshake::receive_hello(Bytes& input) {
  if (!read_plaintext(input, sizeof(HelloHeader))) return State::kAwaitingHello;
  const auto header = load_unaligned<HelloHeader>(plaintext_.data());
  const std::size_t size = sizeof header + header.parameters_size + header.items_size;
  if (size > kMaxHelloBytes) return State::kMalformed;
  if (!read_plaintext(input, size)) return State::kAwaitingHello;
  if (is_dialer_) send_hello();  // Also to a peer that is refused below, so that both ends report the reason.
  if (header.version != kProtocolVersion) {
    return refuse_peer(fmt::format("the peer protocol version is {} on this node and {} on the peer",
                                   kProtocolVersion, header.version));
  }
  // Every end has the same key, so this check is what refuses a connection that was reflected or redirected.
  if (header.source != peer_ || header.destination != self_ || peer_ == self_) {
    return refuse_peer("the order of the [[node]] tables differs between this node and the peer");
  }
  const Bytes body = Bytes(plaintext_).subspan(sizeof header);
  peer_hello_ = {header.purpose, parse_items(body.subspan(header.parameters_size))};
  append_bytes(peer_hello_.parameters, body.first(header.parameters_size));
  return State::kAuthenticated;
}

bool Handshake::read_plaintext(Bytes& input, std::size_t size_bytes) {
  if (const std::size_t offset = plaintext_.size(); offset < size_bytes) {
    plaintext_.resize(size_bytes);
    plaintext_.resize(offset + tls_.decrypt_records(input, MutableBytes(plaintext_).subspan(offset)));
  }
  return plaintext_.size() >= size_bytes;
}

Handshake::State Handshake::refuse_peer(std::string reason) {
  refusal_ = std::move(reason);
  return State::kRefused;
}

}  // namespace ftnat::peer
