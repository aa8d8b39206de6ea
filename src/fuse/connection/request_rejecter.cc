#include "fuse/connection/request_rejecter.h"

#include <fcntl.h>
#include <poll.h>

#include <cstring>
#include <system_error>
#include <tuple>

#include "base/file_descriptor.h"

namespace stripeflow::mount {
namespace {

constexpr int kPollTimeoutMs = 10;

void RejectRequests(const std::stop_token& stop, const FileDescriptor& device,
                    std::size_t buffer_size) {
  ByteVector buffer(buffer_size);
  // The kernel may withdraw a request between the poll and the read.
  ::fcntl(device.get(), F_SETFL, O_NONBLOCK);
  while (!stop.stop_requested() && RejectNextRequest(device.get(), buffer, kPollTimeoutMs))
    continue;
}

}  // namespace

bool RejectNextRequest(int fuse_descriptor, ByteVector& buffer, int timeout_ms,
                       const RequestObserver& observer) {
  pollfd event{fuse_descriptor, POLLIN};
  ::poll(&event, 1, timeout_ms);
  if ((event.revents & (POLLERR | POLLNVAL)) != 0) return false;
  if (::read(fuse_descriptor, buffer.data(), buffer.size()) <= 0) return true;
  fuse_in_header request{};
  std::memcpy(&request, buffer.data(), sizeof(request));
  if (observer) observer(request);
  const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = request.unique};
  std::ignore = ::write(fuse_descriptor, &reply, sizeof(reply));
  return true;
}

std::jthread StartRequestRejecter(int fuse_descriptor, std::size_t buffer_size) {
  try {
    return std::jthread(RejectRequests,
                        FileDescriptor(::fcntl(fuse_descriptor, F_DUPFD_CLOEXEC, 0)), buffer_size);
  } catch (const std::system_error&) {
    return {};  // The host has reached its thread limit.
  }
}

}  // namespace stripeflow::mount
