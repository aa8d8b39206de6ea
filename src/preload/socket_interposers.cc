// The calls that can send a descriptor, and with it the file offset, to another process.

#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>

#include "preload/caller_memory.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"

namespace stripeflow::preload {
namespace {

template <typename T>
bool ReadValue(const void* source, T& value) {
  return ReadCallerMemory(source, &value, sizeof(value));
}

// The kernel rejects a message whose parts are unreadable or exceed it.
void RenounceSentOffsets(const msghdr* source) {
  msghdr message;
  if (!ReadValue(source, message)) return;
  const auto* const control = static_cast<const std::byte*>(message.msg_control);
  cmsghdr header;
  for (std::size_t start = 0; start + sizeof(header) <= message.msg_controllen;
       start += CMSG_ALIGN(header.cmsg_len)) {
    if (!ReadValue(control + start, header) || header.cmsg_len < sizeof(header) ||
        header.cmsg_len > message.msg_controllen - start) {
      return;
    }
    if (header.cmsg_level != SOL_SOCKET || header.cmsg_type != SCM_RIGHTS) continue;
    int descriptor = -1;
    for (std::size_t index = CMSG_LEN(0); index + sizeof(descriptor) <= header.cmsg_len;
         index += sizeof(descriptor)) {
      if (!ReadValue(control + start + index, descriptor)) return;
      RenounceOffset(descriptor);
    }
  }
}

}  // namespace
}  // namespace stripeflow::preload

extern "C" {

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  stripeflow::preload::RenounceSentOffsets(message);
  return SF_NEXT(sendmsg)(socket, message, flags);
}

int sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  for (unsigned index = 0; index < std::min<unsigned>(count, UIO_MAXIOV); ++index) {
    stripeflow::preload::RenounceSentOffsets(&messages[index].msg_hdr);
  }
  return SF_NEXT(sendmmsg)(socket, messages, count, flags);
}

}  // extern "C"
