// The keys that a group's file and the fleet file have in common.
#pragma once

#include "config/config.h"
#include "config/toml_table.h"

namespace ftnat::config {

// A name that is safe as a file name and as a command-line argument.
TomlType<std::string> make_name_type();
TomlType<std::string> make_host_port_type(bool is_empty_allowed);

void bind_accepted_key_files(TomlTable& table, std::vector<std::filesystem::path>& paths);
// Binds every table of `root` but [[node]].
void bind_group_keys(TomlTable& root, Config& config);
// Binds the keys of a [[node]] that assign its machine's resources. A fleet's [[machine.slot]] has them too.
void bind_node_resources(TomlTable& table, NodeConfig& node);

}  // namespace ftnat::config
