#include "preload/stream_buffer.h"

#include <stdio_ext.h>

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

// Without a buffer, setvbuf ignores the size. Returns as setvbuf does.
int AllocateBuffer(FILE* stream, int mode, std::size_t size) {
  char* const buffer = static_cast<char*>(std::malloc(size));
  if (buffer == nullptr || SF_NEXT(setvbuf)(stream, buffer, mode, size) != 0) {
    std::free(buffer);
    return EOF;
  }
  stream->_flags &= ~kCallerOwnsBufferFlag;
  return 0;
}

}  // namespace

FILE* SetStreamBuffer(FILE* stream, const char* mode) {
  // A stream that reads would fill the whole buffer after each seek, and keep stale bytes in it.
  if (kBufferSize != 0 && stream != nullptr && mode[0] == 'w' &&
      std::strchr(mode, '+') == nullptr && IdentifyFile(stream->_fileno, SIZE_MAX)) {
    const ErrnoGuard errno_guard;
    AllocateBuffer(stream, _IOFBF, kBufferSize);
  }
  return stream;
}

extern "C" int setvbuf(FILE* stream, char* buffer, int mode, std::size_t size) noexcept {
  // Without `buffer`, glibc would keep the present one instead of allocating one of its own size.
  const bool has_own_buffer = kBufferSize != 0 && __fbufsize(stream) == kBufferSize &&
                              (stream->_flags & kCallerOwnsBufferFlag) == 0;
  if (has_own_buffer && buffer == nullptr && mode != _IONBF && size < kBufferSize)
    return AllocateBuffer(stream, mode, std::max<std::size_t>(size, BUFSIZ));
  return SF_NEXT(setvbuf)(stream, buffer, mode, size);
}

extern "C" FILE* fdopen(int descriptor, const char* mode) noexcept {
  return SetStreamBuffer(SF_NEXT(fdopen)(descriptor, mode), mode);
}

}  // namespace stripeflow::preload
