#include <gtest/gtest.h>

#include "attach/segment/control_frame.h"

namespace ftnat::attach {
namespace {

TEST(ControlFrameKeys, AProbeIsAuthenticIfTheTwoRingsHaveAKeyInCommon) {
  const peer::KeyRing old_ring(peer::generate_shared_key());
  const peer::KeyRing new_ring(peer::generate_shared_key());
  peer::KeyRing both_ring = new_ring;
  both_ring.keys.push_back(old_ring.keys[0]);
  const auto is_authentic = [](const peer::KeyRing& sender, const peer::KeyRing& receiver) {
    const PathProbe probe = sign_peer_probe({.header = {kProbeVersion, kPathProbe, 1}}, {}, sender);
    return is_authentic_peer_probe(probe, {}, 1, receiver);
  };
  for (const peer::KeyRing& ring : {old_ring, new_ring}) {
    EXPECT_TRUE(is_authentic(ring, both_ring));
    EXPECT_TRUE(is_authentic(both_ring, ring));
  }
  EXPECT_FALSE(is_authentic(old_ring, new_ring));
  EXPECT_FALSE(is_authentic(peer::generate_shared_key(), both_ring));
}

}  // namespace
}  // namespace ftnat::attach
