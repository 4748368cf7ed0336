#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include "group/messages.h"
#include "peer/handshake_set.h"

namespace ftnat::peer {
namespace {

// The loopback interface stands in for one with jumbo frames.
TEST(SegmentSizeTest, NeitherEndSendsASegmentThatIsLargerThanAProbe) {
  const FileDescriptor listener = create_bound_socket(SOCK_STREAM, {{INADDR_LOOPBACK}, 0});
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const FileDescriptor dialer(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  limit_segment_size(dialer, Ipv4Address{0xC0000201});
  const sockaddr_in address = to_socket_address(get_local_endpoint(listener));
  ASSERT_EQ(connect(dialer.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  pollfd entry{listener.get(), POLLIN};
  ASSERT_EQ(poll(&entry, 1, 10'000), 1);
  const FileDescriptor acceptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  for (const FileDescriptor* end : {&dialer, &acceptor}) {
    int segment_bytes = 0;
    socklen_t size_bytes = sizeof segment_bytes;
    ASSERT_EQ(getsockopt(end->get(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, &size_bytes), 0);
    EXPECT_LE(segment_bytes, sizeof(group::Padding));
  }
}

}  // namespace
}  // namespace ftnat::peer
