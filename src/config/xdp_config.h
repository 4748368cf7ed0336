// The keys of [datapath.xdp].
#pragma once

#include "config/config.h"
#include "config/toml_table.h"

namespace ftnat::config {

// `is_used`: the nodes or the gateway use the XDP port, so the segments are required.
void bind_xdp_keys(TomlTable& table, port::XdpSettings& settings, bool is_used);
// The keys with which one node overrides the interface names.
void bind_interface_keys(TomlTable& table, NodeConfig& node);

}  // namespace ftnat::config
