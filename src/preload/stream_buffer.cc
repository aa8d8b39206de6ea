#include "preload/stream_buffer.h"

#include <cstdlib>
#include <cstring>

#include "mount_protocol/job_message.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// _IO_USER_BUF of glibc. Without it, the stream frees its buffer.
constexpr int kCallerOwnsBufferFlag = 0x0001;

std::size_t ReadBufferSize() {
  const char* const value = std::getenv(kBufferSizeVariable);
  return value != nullptr ? std::strtoull(value, nullptr, 10) : 0;
}

// The program may change its environment, so this is read once, at load time.
const std::size_t kBufferSize = ReadBufferSize();

}  // namespace

FILE* SetStreamBuffer(FILE* stream, const char* mode) {
  // A stream that reads would fill the whole buffer after each seek, and keep stale bytes in it.
  if (kBufferSize == 0 || stream == nullptr || mode[0] != 'w' ||
      std::strchr(mode, '+') != nullptr || !IdentifyFile(stream->_fileno, SIZE_MAX)) {
    return stream;
  }
  const ErrnoGuard errno_guard;
  // Without a buffer, glibc ignores the size.
  char* const buffer = static_cast<char*>(std::malloc(kBufferSize));
  if (buffer != nullptr && std::setvbuf(stream, buffer, _IOFBF, kBufferSize) == 0) {
    stream->_flags &= ~kCallerOwnsBufferFlag;
  } else {
    std::free(buffer);
  }
  return stream;
}

extern "C" FILE* fdopen(int descriptor, const char* mode) noexcept {
  return SetStreamBuffer(SF_NEXT(fdopen)(descriptor, mode), mode);
}

}  // namespace stripeflow::preload
