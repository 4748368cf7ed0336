// The keys of [datapath.dpdk].
#pragma once

#include "config/config.h"
#include "config/toml_table.h"

namespace ftnat::config {

// `is_used`: datapath.port is "dpdk". Otherwise the table is neither required nor written.
void bind_dpdk_keys(TomlTable& datapath, port::DpdkSettings& settings, bool is_used);
// The keys with which one node overrides the devices.
void bind_device_keys(TomlTable& table, NodeConfig& node);

// Checks the devices of every node, and the keys that depend on others.
void validate_dpdk(const TomlTable& root, const Config& config);

// config.datapath.dpdk, with the devices of that node.
port::DpdkSettings get_node_dpdk_settings(const Config& config, NodeIndex node);

}  // namespace ftnat::config
