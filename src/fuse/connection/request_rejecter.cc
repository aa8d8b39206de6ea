#include "fuse/connection/request_rejecter.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>

#include <cstring>
#include <system_error>
#include <tuple>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace stripeflow::mount {
namespace {

constexpr int kPollTimeoutMs = 10;

void RejectRequests(const std::stop_token& stop, const FileDescriptor& device,
                    std::size_t buffer_size) {
  ByteVector buffer(buffer_size);
  // The kernel may withdraw a request between the poll and the read.
  ::fcntl(device.get(), F_SETFL, O_NONBLOCK);
  for (pollfd event{device.get(), POLLIN}; !stop.stop_requested();) {
    ::poll(&event, 1, kPollTimeoutMs);
    if ((event.revents & POLLERR) != 0) return;
    if (::read(device.get(), buffer.data(), buffer.size()) <= 0) continue;
    fuse_in_header request{};
    std::memcpy(&request, buffer.data(), sizeof(request));
    const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = request.unique};
    std::ignore = ::write(device.get(), &reply, sizeof(reply));
  }
}

}  // namespace

std::jthread StartRequestRejecter(int fuse_descriptor, std::size_t buffer_size) {
  try {
    return std::jthread(RejectRequests,
                        FileDescriptor(::fcntl(fuse_descriptor, F_DUPFD_CLOEXEC, 0)), buffer_size);
  } catch (const std::system_error&) {
    return {};  // The host has reached its thread limit.
  }
}

}  // namespace stripeflow::mount
