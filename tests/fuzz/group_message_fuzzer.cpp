// Feeds a Member arbitrary datagrams and messages. Besides raw bytes, the input can describe well-formed
// messages that echo the member's nonce and session, so that it reaches every role.
#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "group/member.h"
#include "group/messages.h"
#include "tests/group/idle_host.h"

namespace ftnat {
namespace {

class Environment final : public group::PeerNetwork, public test::IdleHost {
 public:
  explicit Environment(Bytes input) : input_(input) {}
  [[nodiscard]] bool has_input() const { return !input_.empty(); }

  bool poll(group::PeerListener& listener, std::uint32_t) override {
    const NodeIndex peer = 1 + draw_below(2);
    const std::uint64_t kind = draw_below(8);
    std::vector<std::uint8_t> payload = kind < 5    ? build_heartbeat(peer)
                                        : kind == 5 ? build_ack(peer)
                                                    : build_batches();
    if (draw_below(4) == 0) payload[draw_below(payload.size())] = draw_below(256);
    if (draw_below(16) == 0) payload = copy_bytes(take_bytes(draw_below(256)));
    if (kind < 5) listener.handle_datagram(peer, payload);
    if (kind == 5 || kind == 6) listener.handle_message(peer, payload);
    if (kind == 7) listener.handle_connection_reset(peer);
    clock_ns += convert_ms_to_ns(draw_below(16));
    return true;
  }
  void send_datagram(NodeIndex, Bytes payload) override {
    sent_ = load_unaligned<group::Heartbeat>(payload.data());
  }
  bool send_message(NodeIndex, Bytes header, Bytes body) override {
    if (const auto ack = group::parse_ack(header)) session_ = ack->session;
    FTNAT_ASSERT(body.empty() || log::BatchView::parse(body));
    return true;
  }
  void reset_connection(NodeIndex) override {}
  void wake() override {}
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex) override { return nullptr; }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t) override { return nullptr; }
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex) const override { return std::nullopt; }

  bool fetch_state(NodeIndex, LogPosition position) override {
    log.reset(position);
    return true;
  }
  bool truncate_log(BatchIndex last_batch) override {
    log.truncate_after(last_batch);
    return true;
  }
  [[nodiscard]] BatchIndex get_applied_batch() const override { return log.get_evictable_batch(); }
  void set_committed_batch(BatchIndex batch) override {
    FTNAT_ASSERT(batch <= log.get_last_batch());
    log.release_batches(batch);
  }
  [[nodiscard]] BatchIndex get_synced_batch() const override { return log.get_evictable_batch(); }
  void set_durable_batch(BatchIndex batch) override { FTNAT_ASSERT(batch <= log.get_last_batch()); }
  void start_primary(Epoch epoch, bool, const log::History&) override { epoch_ = epoch; }
  bool seal_batch(bool) override {
    return log.append(
        log::BatchView(log::build_batch({.position = {epoch_, log.get_last_batch() + 1}}, {}).data()));
  }

  log::BatchLog log{4096};
  MonotonicNs clock_ns = 1;

 private:
  Bytes take_bytes(std::size_t count) {
    count = std::min(count, input_.size());
    return std::exchange(input_, input_.subspan(count)).first(count);
  }
  std::uint64_t draw_below(std::uint64_t count) { return has_input() ? take_bytes(1)[0] % count : 0; }
  LogPosition draw_position() {
    return {log.get_position().epoch + draw_below(2), log.get_last_batch() + draw_below(3) - 1};
  }
  static std::vector<std::uint8_t> copy_bytes(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

  std::vector<std::uint8_t> build_heartbeat(NodeIndex peer) {
    group::Heartbeat heartbeat{
        .state_flags = static_cast<std::uint16_t>(draw_below(256) + 256 * draw_below(4)),
        .sequence = ++sequence_,
        .sent_ns = clock_ns,
        .echo_sent_ns = sent_.sent_ns,
        .position = draw_position(),
        .committed_batch = BatchIndex{draw_below(256)},
        .synced_batch = BatchIndex{draw_below(256)}};
    const Epoch epoch = sent_.state.adopted_epoch + draw_below(2);
    heartbeat.state = {.incarnations = sent_.state.incarnations,
                       .adopted_epoch = epoch,
                       .recovery_epoch = draw_below(8) == 1 ? epoch : 0,
                       .history_id = sent_.state.history_id + (draw_below(8) == 1 ? 1 : 0),
                       .claimed_epoch = epoch,
                       .echo_nonce = sent_.state.incarnations[0].nonce,
                       .voted_epoch = sent_.state.claimed_epoch,
                       .session = session_,
                       .shared_limit = draw_position(),
                       .switchover_id = draw_below(2),
                       .admission_state = static_cast<group::AdmissionState>(draw_below(5)),
                       .election_state = static_cast<group::ElectionState>(draw_below(5)),
                       .session_state = static_cast<group::SessionState>(draw_below(5)),
                       .is_eligible = draw_below(2) == 0,
                       .health = static_cast<Health>(draw_below(3)),
                       .is_serving = draw_below(2) == 0,
                       .is_resigning = draw_below(8) == 1,
                       .requests_recovery = draw_below(2) == 0};
    heartbeat.state.incarnations[peer] = {1, peer};
    if (draw_below(4) == 1) return copy_bytes(get_object_bytes(heartbeat));
    group::StateSummary summary{{heartbeat.state.history_id}, heartbeat.position, draw_position()};
    for (std::uint64_t count = draw_below(12); count > 0; --count)
      summary.history.add_recovery({draw_below(3), draw_position()}, 0, draw_below(8));
    return copy_bytes(group::HeartbeatWithSummary(heartbeat, summary).get_bytes());
  }

  std::vector<std::uint8_t> build_ack(NodeIndex peer) {
    return copy_bytes(get_object_bytes(group::Ack{.nonce = peer,
                                                  .session = draw_below(3),
                                                  .epoch = epoch_,
                                                  .position = draw_position(),
                                                  .is_stored = 1}));
  }

  std::vector<std::uint8_t> build_batches() {
    auto payload = copy_bytes(get_object_bytes(
        group::BatchesHeader{.session = session_, .committed_batch = BatchIndex{draw_below(256)}}));
    std::ranges::copy(log::build_batch({.position = draw_position()}, {}), std::back_inserter(payload));
    return payload;
  }

  Bytes input_;
  group::Heartbeat sent_;
  std::uint64_t sequence_ = 0;
  std::uint64_t session_ = 0;
  Epoch epoch_ = 0;
};

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ftnat::Environment environment({data, size});
  ftnat::group::Member member(
      {.bootstrap = true, .nonce = 100, .read_clock = [&] { return environment.clock_ns; }}, environment,
      environment.log, environment);
  while (environment.has_input() && !member.has_stopped()) member.step(0);
  const ftnat::group::MemberStatus status = member.get_status();
  FTNAT_ASSERT(status.is_protected == status.reason.empty());
  return 0;
}
