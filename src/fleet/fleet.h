// The fleet file, validated. docs/deploy/fleet.md describes each key.
//
// A shard is a set of subscriber prefixes with its own external addresses, served by one group. A member is
// one of the group's three nodes. A machine has slots; each slot runs at most one member.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "config/config.h"

namespace ftnat::fleet {

constexpr std::uint32_t kMaxMachineCount = 2000;
constexpr std::uint32_t kMaxShardCount = 2000;
constexpr std::uint32_t kMaxSlotCount = 64;

struct Machine {
  std::string host;
  std::string failure_domain;
  std::uint16_t first_port = 7000;  // The peer port of slot 0. Slot i has first_port + i.
  std::uint32_t slot_count = 4;
  std::vector<config::NodeConfig> slots;  // CPUs, interfaces and metrics address of each slot. Empty: none.
};

struct Shard {
  std::uint16_t vlan = 0;  // 0: untagged.
  config::Config config;   // Without nodes and paths, which follow from the placement.
};

// [fleet]. Each process takes these from its own copy of the file, never from etcd.
struct LocalSettings {
  std::string name = "ftnat";
  std::vector<std::string> etcd_endpoints;  // URLs.
  std::filesystem::path etcd_ca_file;
  std::filesystem::path etcd_certificate_file;
  std::filesystem::path etcd_key_file;
  std::string etcd_user;  // Empty if etcd has no authentication.
  std::filesystem::path etcd_password_file;
  std::filesystem::path key_file;
  std::vector<std::filesystem::path> accepted_key_files;
  std::filesystem::path data_directory;
  std::vector<std::string> route_hook;  // A program and its first arguments.
  std::uint32_t machine_timeout_s = 10;
  std::uint32_t poll_interval_ms = 200;
};

// [controller]
struct ControllerSettings {
  std::uint32_t member_timeout_s = 300;
  std::uint32_t max_concurrent_copies = 4;
  std::uint32_t rebalance_delay_s = 10;
  // Evens out the machines' member counts. Off, since a crash during a move stops the shard for seconds. Turn
  // it on if an even load matters more (journal/fleet-report-trust.md).
  bool rebalance_members = false;
};

struct Fleet {
  std::filesystem::path path;
  std::string text;  // The file's contents, as etcd stores them.
  // Not empty if a later release has stored the file with a key that this one lacks. The key may restrict any
  // setting, so no shard applies the file or starts with it. Repairs continue.
  std::string unknown_key_error;
  // Not empty if the file is invalid outside [fleet]. Then only `path` and `local` are from it, and the
  // machines and shards from the process's copy of the desired state.
  std::string local_file_error;
  LocalSettings local;
  ControllerSettings controller;
  std::map<std::string, Machine> machines;
  std::map<std::string, Shard> shards;
};

}  // namespace ftnat::fleet
