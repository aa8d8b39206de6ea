// The calls that may create a file. See mount_protocol/create_protocol.h.

#include <fcntl.h>

#include <cstdarg>
#include <cstring>
#include <optional>
#include <string_view>

#include "mount_protocol/create_protocol.h"
#include "preload/caller_memory.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/signal_guard.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// A signal handler may run on a small stack. A longer path gets an ordinary open.
using PathBuffer = std::array<char, 1024>;

// Copies aligned pieces, which do not cross the end of a page.
bool CopyPath(const char* path, PathBuffer& buffer) {
  for (std::size_t size = 0; size < buffer.size();) {
    const std::size_t offset = reinterpret_cast<std::uintptr_t>(path + size) % buffer.size();
    const std::size_t piece_size = buffer.size() - std::max(offset, size);
    if (!ReadCallerMemory(path + size, &buffer[size], piece_size)) return false;
    if (std::memchr(&buffer[size], '\0', piece_size) != nullptr) return true;
    size += piece_size;
  }
  return false;
}

// Returns a descriptor of the directory of `path` and sets `message.name`, or returns -1.
int OpenParent(int base, const char* path, CreateMessage& message) {
  PathBuffer buffer;
  if (!CopyPath(path, buffer)) return -1;
  char* const separator = std::strrchr(buffer.data(), '/');
  char* const name = separator != nullptr ? separator + 1 : buffer.data();
  const std::string_view text(name);
  if (text.empty() || text.size() > NAME_MAX || text == "." || text == "..") return -1;
  std::ranges::copy(text, message.name.begin());
  *name = '\0';
  return OpenMountDirectory(base, separator != nullptr ? buffer.data() : ".");
}

int CreateInDirectory(int directory, CreateMessage& message, int flags, mode_t mode) {
  const auto send = [&](CreateStep step) {
    message.step = step;
    return SendIoctl(directory, kCreateIoctl, &message) == 0;
  };
  const auto open_name = [&] {
    return SF_NEXT(openat)(directory, message.name.data(), flags, mode);
  };
  const auto end_if_failed = [&](int result) {
    const ErrnoGuard errno_guard;
    if (result < 0) send(CreateStep::kEnd);
    return result;
  };
  // An open would wait for the metadata service again.
  if (!send(CreateStep::kPrepare) && (errno == EINTR || errno == EIO)) return end_if_failed(-1);
  const int descriptor = open_name();
  if (descriptor >= 0 || errno != kCreateDeferredError) return end_if_failed(descriptor);
  if (!send(CreateStep::kCreate)) {
    end_if_failed(-1);
    return errno == EEXIST || errno == EINVAL ? open_name() : -1;
  }
  // A handler's lookup of the name would get the answer that is meant for the open.
  const SignalGuard signal_guard;
  send(CreateStep::kResume);
  flags &= ~(O_CREAT | O_EXCL | O_TRUNC);
  return end_if_failed(open_name());
}

// Returns nullopt if the call is for the C library.
std::optional<int> CreateOnMount(int base, const char* path, int flags, mode_t mode) {
  if ((flags & (O_CREAT | O_PATH | O_DIRECTORY)) != O_CREAT) return std::nullopt;
  CreateMessage message;
  const int initial_errno = errno;
  const int directory = OpenParent(base, path, message);
  errno = initial_errno;
  if (directory < 0) return std::nullopt;
  const int descriptor = CreateInDirectory(directory, message, flags, mode);
  if (descriptor >= 0) errno = initial_errno;
  const ErrnoGuard errno_guard;
  ::syscall(SYS_close, directory);
  return descriptor;
}

mode_t ReadMode(int flags, va_list arguments) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
}

}  // namespace
}  // namespace stripeflow::preload

using stripeflow::preload::CreateOnMount;
using stripeflow::preload::ReadMode;

extern "C" {

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = ReadMode(flags, arguments);
  va_end(arguments);
  const std::optional<int> result = CreateOnMount(AT_FDCWD, path, flags, mode);
  return result ? *result : SF_NEXT(open)(path, flags, mode);
}

int openat(int base, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = ReadMode(flags, arguments);
  va_end(arguments);
  const std::optional<int> result = CreateOnMount(base, path, flags, mode);
  return result ? *result : SF_NEXT(openat)(base, path, flags, mode);
}

int creat(const char* path, mode_t mode) {
  const std::optional<int> result =
      CreateOnMount(AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode);
  return result ? *result : SF_NEXT(creat)(path, mode);
}

[[gnu::alias("open")]] int open64(const char*, int, ...);
[[gnu::alias("openat")]] int openat64(int, const char*, int, ...);
[[gnu::alias("creat")]] int creat64(const char*, mode_t);

}  // extern "C"
