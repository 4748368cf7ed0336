#include "peer/socket_network.h"

#include <linux/pkt_sched.h>
#include <netinet/ip.h>

#include <atomic>
#include <mutex>

#include "base/clock.h"
#include "base/errors.h"
#include "base/poll_timer.h"
#include "base/poll_waker.h"
#include "peer/segment_counts.h"
#include "peer/socket_bulk_channel.h"

namespace ftnat::peer {
namespace {

constexpr MonotonicNs kKeepaliveIntervalNs = 25 * kMillisecondNs;
constexpr std::size_t kDatagramBurstCount = 32;

// The link thread's state for one peer.
struct Link {
  MessageStream stream;
  bool is_announced = false;  // The listener's last reset was for the connection now in `stream`.
  MonotonicNs silence_timeout_ns = 0;
  MonotonicNs last_receive_ns = 0;
  MonotonicNs last_send_ns = 0;
  // These outlive the connection, so that heartbeats do not depend on TCP.
  std::optional<DatagramCodec> codec;
  std::optional<Endpoint> address;
};

using DatagramBuffer = std::array<std::uint8_t, sizeof(DatagramHeader) + group::kMaxDatagramBytes>;

// One for sending to each peer: a dead peer's datagrams wait for ARP, and fill their socket's send buffer.
// Either may receive. The option follows the first bind(), which thus fails if another process has the port.
std::array<FileDescriptor, kGroupSize - 1> create_datagram_sockets(const Endpoint& endpoint) {
  std::array sockets = {create_bound_socket(SOCK_DGRAM, endpoint), create_socket(SOCK_DGRAM)};
  for (const FileDescriptor& socket : sockets) set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in address = to_socket_address(endpoint);
  check_system_call(bind(sockets[1].get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "cannot bind a second socket to UDP " + to_string(endpoint));
  for (const FileDescriptor& socket : sockets) {
    set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 0);
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, 1 << 20);
    // Network control: on a link that also carries the tunnel, queues that honour it pass heartbeats first.
    set_socket_option(socket, IPPROTO_IP, IP_TOS, IPTOS_CLASS_CS6);
    set_socket_option(socket, SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
  }
  return sockets;
}

class SocketNetwork final : public group::PeerNetwork {
 public:
  explicit SocketNetwork(const PeerNetworkOptions& options)
      : self_(options.self),
        silence_timeout_ns_(options.silence_timeout_ns),
        bulk_limits_(new BulkLimits{options.bulk_rate_bytes_per_s}),
        peers_{(self_ + 1) % kGroupSize, (self_ + 2) % kGroupSize},
        datagram_sockets_(create_datagram_sockets(get_listen_endpoint(options.addresses[self_]))),
        connector_(options, [this] {
          has_updates_ = true;
          wake();
        }) {
    for (const NodeIndex peer : peers_) links_[peer].stream.prefault();
    for (std::size_t index = 0; index < kDatagramBurstCount; ++index) {
      datagram_vectors_[index] = {&datagrams_[index], sizeof(DatagramBuffer)};
      datagram_headers_[index] = {{.msg_iov = &datagram_vectors_[index], .msg_iovlen = 1}};
    }
  }

  void send_datagram(NodeIndex peer, Bytes payload) override {
    FTNAT_ASSERT(payload.size() <= group::kMaxDatagramBytes);
    Link& link = links_[peer];
    std::unique_lock lock(datagram_mutex_);
    if (!link.codec || !link.address) return;
    DatagramBuffer buffer;
    const Bytes datagram = link.codec->seal_datagram(self_, payload, buffer);
    const Endpoint address = *link.address;
    lock.unlock();
    send_datagram_to(datagram_sockets_[peer == peers_[0] ? 0 : 1], datagram, address);
  }

  bool send_message(NodeIndex peer, Bytes header, Bytes body) override {
    if (!links_[peer].stream.queue_message(header, body)) return false;
    links_[peer].last_send_ns = now_ns_;
    return true;
  }

  void flush_messages() override {
    for (const NodeIndex peer : peers_) links_[peer].stream.flush_unless_full();
  }

  [[nodiscard]] group::SegmentCounts get_segment_counts(NodeIndex peer) const override {
    return read_segment_counts(links_[peer].stream.get_descriptor());
  }

  void reset_connection(NodeIndex peer) override { links_[peer].stream.close(); }

  bool poll(group::PeerListener& listener, std::uint32_t timeout_us) override {
    flush_messages();
    bool has_delivered = apply_updates(listener);
    now_ns_ = get_monotonic_ns();  // Before the wait: a pause of this thread must not count as silence.
    std::array descriptors = {create_poll_entry(peers_[0]),
                              create_poll_entry(peers_[1]),
                              pollfd{datagram_sockets_[0].get(), POLLIN},
                              pollfd{datagram_sockets_[1].get(), POLLIN},
                              timer_.create_poll_entry(),
                              waker_.create_poll_entry()};
    wait_for_input(descriptors,
                   has_delivered ? 0 : std::min(convert_us_to_ns(timeout_us), kKeepaliveIntervalNs));
    for (const pollfd& entry : std::span(descriptors).subspan(peers_.size(), datagram_sockets_.size())) {
      if (entry.revents != 0) has_delivered |= deliver_datagrams(listener, entry.fd);
    }
    for (std::size_t index = 0; index < peers_.size(); ++index) {
      has_delivered |= serve_link(listener, peers_[index], descriptors[index].revents);
    }
    return has_delivered;
  }

  void wake() override { waker_.wake(); }

  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex peer) override {
    return std::make_unique<SocketBulkChannel>(connector_, peer, bulk_limits_);
  }

  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t timeout_ms) override {
    std::optional<Session> session = connector_.accept_bulk_session(timeout_ms);
    return session ? std::make_unique<SocketBulkChannel>(std::move(*session), bulk_limits_) : nullptr;
  }

  [[nodiscard]] const Counter* find_accept_step_counter() const override {
    return &connector_.get_accept_step_counter();
  }

  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex peer) const override {
    return connector_.get_refusal(peer);
  }

  void set_peer_address(NodeIndex peer, const std::string& host, std::uint16_t port) override {
    connector_.set_peer_address(peer, {host, port});
  }

 private:
  [[nodiscard]] pollfd create_poll_entry(NodeIndex peer) const {
    const MessageStream& stream = links_[peer].stream;
    return {stream.get_descriptor(),
            static_cast<short>(stream.has_queued_output() ? POLLIN | POLLOUT : POLLIN)};
  }

  // The last two of `descriptors` are the timer and the wake event.
  void wait_for_input(std::span<pollfd> descriptors, MonotonicNs timeout_ns) {
    if (timeout_ns == 0) {
      wait_for_events(descriptors.first(descriptors.size() - 2), 0);
      return;
    }
    timer_.arm(now_ns_, timeout_ns);
    waker_.wait(descriptors, std::nullopt);
    timer_.handle_events(descriptors.last(2).front());
  }

  // Installs new connections and announces lost ones.
  bool apply_updates(group::PeerListener& listener) {
    const bool has_updates = has_updates_ && has_updates_.exchange(false);
    bool has_delivered = false;
    for (const NodeIndex peer : peers_) {
      Link& link = links_[peer];
      const bool is_new = has_updates && apply_update(link, connector_.take_update(peer));
      if (!is_new && link.is_announced == link.stream.is_open()) continue;
      link.is_announced = is_new;
      if (!is_new) connector_.report_lost_link(peer);
      listener.handle_connection_reset(peer);
      has_delivered = true;
    }
    return has_delivered;
  }

  // Returns whether the link has a new connection.
  bool apply_update(Link& link, PeerUpdate update) {
    const std::lock_guard guard(datagram_mutex_);
    if (update.has_new_address) {
      link.stream.close();
      link.codec.reset();
      link.address.reset();
    }
    if (update.endpoint) link.address = update.endpoint;
    if (!update.session) return false;
    link.codec = std::move(update.codec);
    link.silence_timeout_ns = silence_timeout_ns_ + 2 * update.session->handshake_ns;
    link.last_receive_ns = get_monotonic_ns();
    link.stream.open(std::move(*update.session));
    return true;
  }

  bool deliver_datagrams(group::PeerListener& listener, int descriptor) {
    const int count = recvmmsg(descriptor, datagram_headers_.data(), kDatagramBurstCount, 0, nullptr);
    bool has_delivered = false;
    for (int index = 0; index < count; ++index) {
      const MutableBytes datagram = MutableBytes(datagrams_[index]).first(datagram_headers_[index].msg_len);
      const std::optional<NodeIndex> peer = find_datagram_source(datagram);
      if (!peer) continue;
      std::optional<DatagramCodec>& codec = links_[*peer].codec;
      const std::optional<Bytes> payload = codec ? codec->open_datagram(datagram) : std::nullopt;
      if (!payload) continue;
      listener.handle_datagram(*peer, *payload);
      has_delivered = true;
    }
    return has_delivered;
  }

  bool serve_link(group::PeerListener& listener, NodeIndex peer, short events) {
    Link& link = links_[peer];
    bool has_delivered = false;
    if ((events & ~POLLOUT) != 0 && link.stream.read_input()) {
      while (const auto message = link.stream.take_message()) {
        listener.handle_message(peer, *message);
        has_delivered = true;
      }
      link.last_receive_ns = now_ns_;
    } else if (now_ns_ - link.last_receive_ns > link.silence_timeout_ns) {
      link.stream.close();
    }
    if ((events & POLLOUT) != 0) link.stream.flush_output();
    if (now_ns_ - link.last_send_ns >= kKeepaliveIntervalNs) {
      link.stream.send_keepalive();
      link.last_send_ns = now_ns_;
    }
    return has_delivered;
  }

  const NodeIndex self_;
  const MonotonicNs silence_timeout_ns_;
  const std::shared_ptr<BulkLimits> bulk_limits_;
  const std::array<NodeIndex, kGroupSize - 1> peers_;
  const std::array<FileDescriptor, kGroupSize - 1> datagram_sockets_;  // In the order of peers_.
  PollWaker waker_;
  PollTimer timer_;
  MonotonicNs now_ns_ = 0;  // At the start of the latest poll.
  std::array<Link, kGroupSize> links_;
  // Held to seal with, or to replace, a link's codec and address. So no two threads use the same nonce.
  std::mutex datagram_mutex_;
  std::array<DatagramBuffer, kDatagramBurstCount> datagrams_;
  std::array<iovec, kDatagramBurstCount> datagram_vectors_;
  std::array<mmsghdr, kDatagramBurstCount> datagram_headers_;
  // Sequentially consistent: see wake().
  alignas(kCacheLineBytes) std::atomic<bool> has_updates_{false};
  Connector connector_;  // Last: its threads use the members above.
};

}  // namespace

std::unique_ptr<group::PeerNetwork> create_socket_network(const PeerNetworkOptions& options) {
  return std::make_unique<SocketNetwork>(options);
}

}  // namespace ftnat::peer
