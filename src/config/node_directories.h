// Finds the nodes' data directories in a file whose other keys may be invalid.
#pragma once

#include "config/config.h"

namespace ftnat::config {

// Reads only each node's name and data_directory. Throws InputError.
Config load_node_directories(const std::filesystem::path& path);

}  // namespace ftnat::config
