#pragma once

#include <array>
#include <cerrno>
#include <climits>

#include "mount_protocol/shim_protocol.h"

// The kernel locks a directory for the lookup and the create of an open with O_CREAT, so the
// processes of a host would wait for each other's calls to the metadata service. The preload
// library moves those calls into ioctls on the directory:
//
//   kPrepare   looks the name up.
//   openat     makes all of the kernel's checks. It is an ordinary open, unless other threads are
//              creating files in the directory. Then it fails with kCreateDeferredError, and:
//   kCreate    creates the file, as that request of the kernel has described it.
//   kResume    makes the thread's next lookup of the name find that file.
//   openat     without O_CREAT, O_EXCL and O_TRUNC, so it only shares the lock.
//
// So an ioctl creates nothing that the kernel would not. kEnd follows a failure.
namespace stripeflow {

enum class CreateStep : std::uint32_t { kPrepare, kCreate, kResume, kEnd };

struct CreateMessage {
  CreateStep step = CreateStep::kPrepare;
  std::array<char, NAME_MAX + 1> name{};
};

// After EEXIST or EINVAL from kCreate, an ordinary open gives the result.
inline constexpr unsigned kCreateIoctl = _IOW(kIoctlType, 0xA8, CreateMessage);
inline constexpr int kCreateDeferredError = EINPROGRESS;

}  // namespace stripeflow
