// The only difference between the programs ftnat-dpdk and ftnat. `ftnat run` executes the former for a node
// on DPDK, so that no other command or node loads DPDK's libraries.
#include "dpdk/device_set.h"

namespace ftnat::cli {
namespace {

[[maybe_unused]] const bool kIsDpdkPortInstalled = (dpdk::install_dpdk_port(), true);

}  // namespace
}  // namespace ftnat::cli
