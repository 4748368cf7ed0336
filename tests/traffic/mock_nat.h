// A small NAT with selectable defects, on one thread, for testing the checker. It verifies every checksum of
// its input and computes those of its output in full, so it also tests the generator's frames.
#pragma once

#include <atomic>
#include <map>
#include <random>
#include <thread>

#include "bench/traffic/traffic_run.h"
#include "port/traffic_port.h"

namespace ftnat::bench {

enum class Defect : std::uint8_t {
  kNone,
  kForgetsEntries,  // Once.
  kBlocksSomeInbound,
  kResetsSome,  // Answers an outbound data segment with a RST, and keeps its entry.
  kChangesPort,
  kPassesDenied,
  kPassesUnsolicited,
  kPassesMalformed,
  kSharesPorts,
  kReusesPortsEarly,
  kDuplicates,
  kReorders,
  kChangesPayload,
  kChangesChecksum,
  kChangesLength,
  kMisdelivers,
  kLeaksInsideAddress,
  kSplitsFragmentIds,
  kIgnoresQuota,
  kDropsSome,
  kDropsAll,
  kRefusesNew,
  kStalls,
  kStallsOneQueue,
};

class MockNat {
 public:
  MockNat(const Workload& workload, const std::filesystem::path& ring_file);

  void set_defect(Defect defect) { defect_ = defect; }
  // Input frames with a wrong checksum.
  [[nodiscard]] std::uint64_t get_bad_input_count() const { return bad_input_count_; }
  [[nodiscard]] std::uint64_t get_created_mapping_count() const { return created_mapping_count_; }
  [[nodiscard]] std::uint64_t get_refusal_count() const { return refusal_count_; }  // At the quota.

 private:
  using Key = std::pair<std::uint8_t, Endpoint>;  // With the IP protocol.
  struct Mapping {
    Endpoint inside;
    Endpoint external;
    std::map<Endpoint, MonotonicNs> expiries;  // By remote endpoint.
  };
  struct Packet;

  void poll_queue(std::size_t queue_index);
  void process(port::PortQueue& queue, Frame frame);
  void process_fragment(port::PortQueue& queue, const Frame& frame);
  void send_reset(port::PortQueue& queue, const Frame& segment);
  void emit(port::PortQueue& queue, Frame frame);
  // Rewrites `frame` and sets its side. Returns false to drop it.
  bool translate(Frame& frame);
  bool translate_outbound(Packet& packet);
  bool translate_inbound(Packet& packet);
  Mapping* create_mapping(const Key& inside);
  void remove_expired_mappings();
  // Whether `defect` is selected and applies this time, which is once in a hundred.
  bool should_inject_defect(Defect defect) { return defect_ == defect && random_() % 100 == 0; }

  const Workload workload_;
  port::TrafficPort port_;
  std::minstd_rand random_;
  std::map<Key, Mapping> by_inside_;
  std::map<Key, Mapping*> by_external_;
  std::map<Ipv4Address, std::uint32_t> mapping_counts_;
  std::map<std::pair<std::uint64_t, std::uint16_t>, Frame> fragments_;  // By addresses and identification.
  MonotonicNs last_sweep_ns_ = 0;
  std::atomic<Defect> defect_ = Defect::kNone;
  std::atomic<std::uint64_t> bad_input_count_ = 0;
  std::atomic<std::uint64_t> created_mapping_count_ = 0;
  std::atomic<std::uint64_t> refusal_count_ = 0;
  std::jthread thread_;
};

}  // namespace ftnat::bench
