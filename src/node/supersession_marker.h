// The empty file state/superseded. A node writes it when its peers have accepted another machine in its
// place. Each start takes a higher incarnation number, so without the file a restart would displace that
// machine.
#pragma once

#include "base/errors.h"
#include "recovery/file_system.h"

namespace ftnat::node {

constexpr const char* kSupersessionMarkerName = "superseded";

// The node must not start again, with any configuration.
struct SupersededError : InputError {
  using InputError::InputError;
};

// Durable on return. Throws SupersededError if the disk fails, so that the service manager gives up instead.
void write_supersession_marker(recovery::FileSystem& files);
// Throws SupersededError if the file exists.
void check_supersession_marker(recovery::FileSystem& files);

}  // namespace ftnat::node
