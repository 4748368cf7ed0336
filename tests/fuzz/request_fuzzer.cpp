// Gives a primary's worker arbitrary requests, and a replica's worker arbitrary answer records.
#include "nat/policy/policy_change.h"
#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/packet_builder.h"
#include "tests/port/memory_port.h"

namespace ftnat {
namespace {

constexpr std::uint32_t kFirstSubscriber = 0x64400000;  // 100.64.0.0
constexpr std::uint32_t kExternalAddress = 0xCB007100;  // 203.0.113.0
constexpr log::BatchHeader kHeader{.position = {3, 0}, .flags = nat::kRulesFlags};

// Lasts for all inputs, so that later ones find connections.
struct SharedLog {
  SharedLog() {
    const auto policy = nat::derive_policy(
        state,
        {.inside_prefixes = {{{kFirstSubscriber}, 28}}, .external_prefixes = {{{kExternalAddress}, 32}}}, {});
    sequencer.open_batch(1);
    nat::append_policy(state, sequencer, log, kHeader, policy, nat::encode_policy(policy->get_data()));
    FTNAT_ASSERT(replayer.replay(std::array{log.get_batch(1)}));
  }

  // Whatever a peer has requested, the log must replay.
  void seal_batch() {
    FTNAT_ASSERT(sequencer.seal_batch(kHeader, log));
    const std::array batches{log.get_batch(log.get_last_batch())};
    FTNAT_ASSERT(replayer.replay(batches));
    recovery::fold_counters(state.counters, batches);
  }

  test::WorkerNode create_node(NodeIndex self, MemoryPort& port) {
    return {.self = self,
            .state = state,
            .sequencer = sequencer,
            .log = log,
            .queues = port,
            .clock = clock,
            .fragment_shard_count = 2};
  }

  nat::NatState state{{.max_connections = 1000}, 1};
  nat::NatState replayed_state{state.layout, 1};
  recovery::Replayer replayer{replayed_state};
  log::BatchLog log{std::size_t{4} << 20};
  log::Sequencer sequencer{1, std::size_t{512} << 10};
  ManualClock clock;
};

// Corrects just the fields that random bytes would almost never pass with.
std::vector<datapath::Request> build_requests(Bytes input) {
  std::vector<datapath::Request> requests;
  datapath::visit_array<datapath::Request>(input, [&](datapath::Request request) {
    constexpr std::array kProtocols{packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp};
    packet::FlowKey& key = request.route_request.input.key;
    key.protocol = kProtocols[static_cast<std::size_t>(key.protocol) % kProtocols.size()];
    key.side = static_cast<Side>(to_index(key.side) % 2);
    key.reserved = 0;
    key.local_address.value =
        key.side == Side::kInside ? kFirstSubscriber + key.local_address.value % 17 : kExternalAddress;
    request.sequence = requests.size();
    requests.push_back(request);
  });
  return requests;
}

void fuzz_requests(SharedLog& shared, Bytes input) {
  MemoryPort port;
  test::WorkerNode node = shared.create_node(0, port);
  node.controller.set_writable_epoch(kHeader.position.epoch);
  node.controller.set_durable_batch(kMaxBatchIndex);
  shared.seal_batch();
  node.commit_batches(shared.log.get_last_batch());
  datapath::MessageQueue messages;
  const auto push_message = [&](datapath::MessageKind kind, Bytes body) {
    messages.push_message({.kind = kind, .epoch = kHeader.position.epoch, .holder = {.node = 1}}, body);
  };
  push_message(datapath::MessageKind::kPackets,
               datapath::get_array_bytes<datapath::Request>(build_requests(input)));
  push_message(datapath::MessageKind::kPackets, input);
  push_message(datapath::MessageKind::kCounts, input);
  node.relay.handle_requests(1, messages.get_bytes());
  node.relay.handle_requests(2, input);
  node.run_until_idle();
  shared.seal_batch();
}

void fuzz_answers(SharedLog& shared, Bytes input) {
  MemoryPort port;
  test::WorkerNode node = shared.create_node(1, port);
  const auto commit_batch = [&] {
    shared.seal_batch();
    node.commit_batches(shared.log.get_last_batch());
    node.renew_lease();
    node.run_until_idle();
  };
  commit_batch();
  const test::PacketSpec spec{.source = {{kFirstSubscriber}, 1000},
                              .destination = {{0xC0000201}, 443},
                              .payload = test::make_payload(64)};
  const test::PacketSpec reply{.source = spec.destination, .destination = spec.source};
  for (const test::ByteVector& frame :
       {test::build_frame(spec), test::build_fragment_frame(spec, 0, 40),
        test::build_frame(test::make_icmp_error(spec.source.address, 3, 3, reply))})
    port.get_queue(0).add_input({frame});
  node.run_until_idle();

  std::vector<std::uint8_t> record(sizeof(datapath::AnswerRecordHeader));
  datapath::visit_array<datapath::Answer>(
      input.first(std::min(input.size(), log::kMaxRecordBytes - record.size())),
      [&](datapath::Answer answer) {
        answer.sequence %= 4;
        answer.part = static_cast<datapath::Answer::Part>(static_cast<unsigned>(answer.part) % 7);
        answer.is_last = answer.value % 2 == 0;
        if (answer.value % 8 != 0) answer.drop_reason = packet::DropReason::kNone;
        std::ranges::copy(get_object_bytes(answer), std::back_inserter(record));
      });
  const datapath::AnswerRecordHeader header{
      .word_count = static_cast<std::uint8_t>(record.size() / log::kLogWordBytes),
      .node_id = node.workers.get_node_id()};
  std::ranges::copy(get_object_bytes(header), record.begin());
  shared.sequencer.get_stream(0).append(record, 0);
  commit_batch();
  shared.clock.now_ns += kSecondNs;
  commit_batch();
  FTNAT_ASSERT(port.get_queue(0).get_owned_count() == 0);
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static ftnat::SharedLog shared;
  shared.log.release_batches(shared.log.get_last_batch());
  ftnat::fuzz_requests(shared, {data, size});
  ftnat::fuzz_answers(shared, {data, size});
  return 0;
}
