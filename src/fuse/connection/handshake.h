#pragma once

#include <fuse_lowlevel.h>

#include <cstddef>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace stripeflow::mount {

using Session = std::unique_ptr<fuse_session, void (*)(fuse_session*)>;

struct KernelProperties {
  // The largest read or write request, into which the kernel splits larger calls. It follows the
  // sysctl fs.fuse.max_pages_limit, while libfuse before 3.17 would stop at 1 MiB.
  std::size_t max_transfer_size = 0;
  // Whether close takes the inode's lock exclusively before it sends a flush request.
  bool flush_takes_lock = false;
};

// Returns KernelProperties::max_transfer_size.
std::size_t GetMaxTransferSize();

struct RequestedFeatures {
  bool has_acls = false;
  bool has_passthrough = false;
  bool has_async_io = false;  // See fuse/async_io/async_io.h.
};

// Answers the kernel's first request on a newly mounted `session`.
Result<KernelProperties> AnswerInitRequest(fuse_session* session, RequestedFeatures features);

// Returns the st_dev of the root directory `path`, without a request.
Result<dev_t> ReadDeviceNumber(const std::string& path);

// Whether the kernel has ended the connection, after an unmount or `umount -f`.
bool IsAborted(int fuse_descriptor);
// Closing a device fails only the requests that were read from it, unless it is the last one.
FileDescriptor CloneDevice(int fuse_descriptor);

}  // namespace stripeflow::mount
