#include "fuse/connection/request_rejecter.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/socket.h>

#include <array>

#include "base/file_descriptor.h"

namespace stripeflow::mount {
namespace {

TEST(RequestRejecterTest, FailsARequestAfterTheDeviceIsClosed) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
  const FileDescriptor kernel(ends[0]);
  const std::jthread rejecter =
      StartRequestRejecter(FileDescriptor(ends[1]).get(), FUSE_MIN_READ_BUFFER);
  const fuse_in_header request{.len = sizeof(request), .opcode = FUSE_WRITE, .unique = 6};
  ASSERT_EQ(::write(kernel.get(), &request, sizeof(request)), sizeof(request));
  fuse_out_header reply{};
  ASSERT_EQ(::read(kernel.get(), &reply, sizeof(reply)), sizeof(reply));
  EXPECT_EQ(reply.unique, request.unique);
  EXPECT_EQ(reply.error, -ENOTCONN);
}

}  // namespace
}  // namespace stripeflow::mount
