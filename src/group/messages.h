// The messages of the group protocol. Integers are little-endian, and no structure has implicit padding.
//
// Every control decision is made from one datagram, the Heartbeat, which holds the sender's whole state as it
// concerns the receiver. A lost, repeated or late heartbeat therefore needs no handling of its own. The log
// travels on the message connection: a BatchesHeader and batches one way, an Ack the other.
// The workers' requests to the primary share that connection.
//
// While a node starts or fetches, and during a recovery, the sender's StateSummary follows the heartbeat.
// Tagged parts may follow that, or an Ack. A receiver skips them, so that a later release can add some.
#pragma once

#include <optional>

#include "group/member_options.h"

namespace ftnat::group {

constexpr std::uint32_t kGroupProtocolVersion = 5;
constexpr std::uint8_t kNoNode = kGroupSize;
constexpr int kHeartbeatsPerTimeout = 4;
constexpr MonotonicNs kMinHeartbeatIntervalNs = 250 * kMicrosecondNs;
// An inbound packet without a connection waits for a read barrier, which takes up to two intervals.
constexpr MonotonicNs kMaxHeartbeatIntervalNs = 2 * kMillisecondNs;
constexpr MonotonicNs kPaddingIntervalNs = 100 * kMillisecondNs;
// What Heartbeat::kCarriesLargeBatch adds to the election timeout. It leaves most of a read lease.
constexpr MonotonicNs kLargeBatchDelayNs = 200 * kMillisecondNs;
// A lossy link stalls again and again, so it counts as slow for this long after each stall.
constexpr MonotonicNs kSlowLinkHoldNs = 1000 * kMillisecondNs;

// How far a restarted node is from being trusted to vote. It passes through these in order.
enum class AdmissionState : std::uint8_t {
  kQueryingPeers,       // Has no incarnation number yet.
  kAwaitingAcceptance,  // Has chosen a number, and waits for both peers to accept it.
  kJoining,  // Knows the highest epoch that it may have adopted, but may lack acknowledged batches.
  kVoter,    // Also has every batch that it acknowledged.
  kStopped,
};

constexpr bool is_admitted(AdmissionState admission_state) {
  return admission_state == AdmissionState::kJoining || admission_state == AdmissionState::kVoter;
}

enum class ElectionState : std::uint8_t {
  kIdle,       // May not vote.
  kFollowing,  // Takes the primary of its adopted epoch to be alive.
  kPreVoting,  // Would vote for a candidate now.
  kCandidate,  // Asks for a vote for claimed_epoch.
  kPrimary,    // Owns claimed_epoch.
};

// The primary's answer to the first Ack of a session.
enum class SessionState : std::uint8_t { kNone, kStreaming, kNeedsTruncation, kNeedsSnapshot, kCaughtUp };

// The part of a heartbeat whose change is sent at once.
struct Announcement {
  // The newest that the sender knows. Its own identifies it, and has the number 0 while kQueryingPeers.
  Incarnations incarnations;
  Epoch adopted_epoch = 0;
  Epoch recovery_epoch = 0;      // See Membership::is_recovery().
  std::uint64_t history_id = 0;  // Of the sender's log.
  Epoch claimed_epoch = 0;       // 0 unless the sender is a candidate or the primary.
  std::uint64_t echo_nonce = 0;  // Of the last heartbeat from the receiver.
  Epoch voted_epoch = 0;         // The epoch of the sender's last vote, if that went to the receiver.
  std::uint64_t session = 0;     // From the primary: the session that session_state answers.
  LogPosition shared_limit;      // With kNeedsTruncation: see BatchLog::find_shared_limit().
  // From the primary: asks the switchover's target to prepare. The target echoes it once it could forward.
  std::uint64_t switchover_id = 0;
  AdmissionState admission_state = AdmissionState::kQueryingPeers;
  ElectionState election_state = ElectionState::kIdle;
  SessionState session_state = SessionState::kNone;
  std::uint8_t successor = kNoNode;  // After a switchover: the only node that may become a candidate.
  bool is_eligible = false;          // The sender could be promoted, so it may become a candidate.
  bool has_fault = false;            // See GroupContext::has_fault().
  Health health = Health::kWithdrawn;
  bool is_serving = false;         // The sender is the primary, and runs requests.
  bool is_resigning = false;       // The sender is the primary, and asks to be replaced.
  bool requests_recovery = false;  // A bootstrap or `ftnat recover`.
  bool is_forced = false;          // The candidacy is part of a bootstrap or a recovery.
  // From a replica: it does not keep up with the log. From the primary: it refuses new connections.
  bool is_overloaded = false;
  bool relays_recovery = false;            // A node that the sender reaches requests one.
  std::uint8_t recovery_source = kNoNode;  // The node whose state the operator has chosen for that recovery.
  bool outranks_third_node = false;        // See ForwarderState.
  std::uint8_t priority = 0;               // See MemberOptions.
  bool operator==(const Announcement&) const = default;
};

struct Heartbeat {
  // The sender's state is complete, even if it is not eligible.
  static constexpr std::uint32_t kHasState = 1;
  // The sender's HostBacklog. Only together with kHasState.
  static constexpr std::uint32_t kHasReplayLag = 2;
  static constexpr std::uint32_t kLacksAuditRecords = 4;
  // The sender is a replica of the receiver, and would store and acknowledge a batch that arrived now.
  static constexpr std::uint32_t kAwaitsLog = 8;
  // The sender is the primary, and commits nothing because its promotion or a policy's transfer is under way.
  static constexpr std::uint32_t kReportsProgress = 16;
  // The sender is not admitted yet, and its incarnations are those that it saved at a clean stop.
  static constexpr std::uint32_t kHasCleanDisk = 32;
  static constexpr std::uint32_t kHasSeenLog = 64;  // The sender has heard of a log that was not empty.
  static constexpr std::uint32_t kReachesThirdNode = 128;  // That node's answers and probes arrive in time.
  static constexpr std::uint32_t kCanForward = 256;        // Now or, as a cold replica, after a takeover.
  static constexpr std::uint32_t kIsProtected = 512;  // The sender is the primary, and any one node may fail.
  // The sender is stopping, and still needs a quorum for its last frames and counts.
  static constexpr std::uint32_t kIsDraining = 1024;
  // HostCondition::is_replay_late. It changes too often to be announced at once.
  static constexpr std::uint32_t kIsReplayLate = 2048;
  // A request of the sender is about to be late.
  static constexpr std::uint32_t kRequestsProbe = 4096;
  static constexpr std::uint32_t kHasImpairedPath = 8192;  // See PathQuality::impairment.
  static constexpr std::uint32_t kHasLossyLink = 16384;    // See PeerLinkMonitor::has_lossy_link().
  // The sender's state has the traffic counts of its whole log, unlike the disk of a crashed node.
  static constexpr std::uint32_t kHasTrustedLog = 32768;
  // The sender's link to the third node is slower than the log. See group/rate_probe.h.
  static constexpr std::uint32_t kLacksBandwidth = 65536;
  // The owner of the sender's adopted epoch has won it, and answers the sender.
  static constexpr std::uint32_t kReachesPrimary = 131072;
  static constexpr std::uint32_t kMustLoadDisk = 262144;  // See MemberStatus::must_load_disk.
  // See PeerLinkMonitor for these two.
  static constexpr std::uint32_t kIsLogLate = 524288;
  static constexpr std::uint32_t kHasLossyConnection = 1048576;
  static constexpr std::uint32_t kWaitsForDisk = 2097152;  // The sender has wait_for_disk.
  static constexpr std::uint32_t kLacksBfd = 4194304;      // See PathQuality::lacks_bfd.
  // The sender's log is empty, but it could not read its disk.
  static constexpr std::uint32_t kHasUnreadableState = 8388608;
  // See LogReceiver for these two.
  static constexpr std::uint32_t kHasStateOnDisk = 16777216;
  static constexpr std::uint32_t kHasFailedFetch = 33554432;
  // See AutomaticRecovery for these two.
  static constexpr std::uint32_t kProposesRecoveryOfThree = 1U << 26;
  static constexpr std::uint32_t kProposesRecoveryOfTwo = 1U << 27;
  static constexpr std::uint32_t kHasOlderFiles = 1U << 28;  // See HostBacklog.
  // The receiver's state lacks batches that an earlier incarnation of that node has announced as synced.
  static constexpr std::uint32_t kReportsRollback = 1U << 29;
  // The sender is the primary, and a large policy batch may delay its next heartbeats.
  static constexpr std::uint32_t kCarriesLargeBatch = 1U << 30;
  static constexpr std::uint32_t kHasSummary = 1U << 31;  // HeartbeatWithSummary sets it.

  [[nodiscard]] bool has_flag(std::uint32_t flag) const { return (state_flags & flag) != 0; }

  std::uint32_t version = kGroupProtocolVersion;
  std::uint32_t state_flags = 0;
  std::uint64_t sequence = 0;    // Counts the sender's heartbeats to this receiver.
  MonotonicNs sent_ns = 0;       // On the sender's clock, not after the send.
  MonotonicNs echo_sent_ns = 0;  // Of the last heartbeat from the receiver.
  MonotonicNs election_timeout_ns = kHeartbeatsPerTimeout * kMaxHeartbeatIntervalNs;
  MonotonicNs group_clock_ns = 0;  // From a primary whose position is in its epoch.
  LogPosition position;            // The position that the sender votes by.
  BatchIndex committed_batch = 0;
  BatchIndex synced_batch = 0;             // See StateHost::get_synced_batch.
  BatchIndex durable_batch = 0;            // See DurabilityTracker.
  std::uint64_t routed_address_count = 0;  // See PathQuality.
  PathReport path_report;
  // Of the last probe to the receiver, and from it: see PeerLinkMonitor.
  std::uint64_t probe_number = 0;
  std::uint64_t echo_probe_number = 0;
  Announcement state;
};
static_assert(sizeof(Heartbeat) == 272 && std::has_unique_object_representations_v<Heartbeat>);

enum class MessageKind : std::uint32_t {
  kBatches = 1,
  kAck = 2,
  kPadding = 3,
  kRequests = 4,
  kFragments = 5,
  kLoading = 6
};

// From the primary. Whole batches with consecutive indexes follow.
struct BatchesHeader {
  std::uint32_t version = kGroupProtocolVersion;
  MessageKind kind = MessageKind::kBatches;
  std::uint64_t session = 0;
  BatchIndex committed_batch = 0;
};
static_assert(sizeof(BatchesHeader) == 24);

// From a replica. An Ack with a new session asks for the batches after `position`, and one with session 0
// asks for none.
struct Ack {
  std::uint32_t version = kGroupProtocolVersion;
  MessageKind kind = MessageKind::kAck;
  std::uint64_t nonce = 0;
  std::uint64_t session = 0;
  Epoch epoch = 0;  // Of the primary.
  LogPosition position;
  std::uint32_t is_stored = 0;  // Not 0: the replica is a voter with a ready state, so `position` may commit.
  std::uint32_t needs_snapshot = 0;
};
static_assert(sizeof(Ack) == 56);

// From a replica. The host defines what follows.
struct RequestsHeader {
  std::uint32_t version = kGroupProtocolVersion;
  MessageKind kind = MessageKind::kRequests;
};

// From any node. The host's reports about IP fragments follow.
struct FragmentsHeader {
  std::uint32_t version = kGroupProtocolVersion;
  MessageKind kind = MessageKind::kFragments;
};

// It fills a packet, so that a link with a too small MTU stalls at once and
// not at the first burst of traffic.
struct Padding {
  std::uint32_t version = kGroupProtocolVersion;
  MessageKind kind = MessageKind::kPadding;
  std::uint64_t probe_number = 0;  // 0 unless a PeerLinkMonitor has sent it.
  std::array<std::uint8_t, 1484> bytes{};
};
inline constexpr Padding kPadding;

// A datagram from a node that is loading its state, and sends no heartbeat yet.
struct LoadingNotice {
  std::uint32_t version = kGroupProtocolVersion;
  MessageKind kind = MessageKind::kLoading;
};

// The summary is a bitmap of its bytes that are not 0, and then those bytes. So the packet fits an MTU of
// 576, and a node whose links pass no more can still take part in a start.
class HeartbeatWithSummary {
 public:
  static constexpr std::size_t kMinBytes = sizeof(Heartbeat) + sizeof(StateSummary) / 8;
  static constexpr std::size_t kMaxBytes = kMinBytes + sizeof(StateSummary);

  HeartbeatWithSummary(Heartbeat heartbeat, const StateSummary& summary);
  [[nodiscard]] Bytes get_bytes() const { return bytes_; }

 private:
  std::vector<std::uint8_t> bytes_;
};

// Each returns nothing for another kind, version or size, or for a field that is out of range.
std::optional<Heartbeat> parse_heartbeat(Bytes payload);
std::optional<StateSummary> parse_state_summary(Bytes heartbeat_payload);
std::optional<LoadingNotice> parse_loading_notice(Bytes payload);
std::optional<BatchesHeader> parse_batches_header(Bytes payload);
std::optional<Padding> parse_padding(Bytes payload);
std::optional<Ack> parse_ack(Bytes payload);
std::optional<RequestsHeader> parse_requests_header(Bytes payload);
std::optional<FragmentsHeader> parse_fragments_header(Bytes payload);

}  // namespace ftnat::group
