#include "node/supersession_marker.h"

#include <fmt/format.h>

#include <algorithm>

namespace ftnat::node {

void write_supersession_marker(recovery::FileSystem& files) try {
  files.create_file(kSupersessionMarkerName)->sync();
} catch (const std::system_error& error) {
  throw SupersededError(
      fmt::format("another machine has replaced this node, which cannot record that: {}; empty state/ before "
                  "the node starts again",
                  error.what()));
}

void check_supersession_marker(recovery::FileSystem& files) {
  if (std::ranges::count(files.list_files(), kSupersessionMarkerName) == 0) return;
  throw SupersededError(
      fmt::format("another machine has replaced this node; to run it here again, stop that machine and empty "
                  "state/, or remove only state/{} if this state is the newer of the two",
                  kSupersessionMarkerName));
}

}  // namespace ftnat::node
