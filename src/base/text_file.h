#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

// Blocking access to small local files. Errors name the path.
namespace stripeflow {

// Returns EFBIG if the file has more than `max_size` bytes.
Result<std::string> ReadTextFile(const std::string& path, std::size_t max_size = kMiB);

// Replaces `path` atomically and durably.
Status WriteTextFile(const std::string& path, std::string_view text, mode_t mode = 0644);

// Writes all of `bytes` at the descriptor's position. Returns false and sets errno on failure.
bool WriteFully(int descriptor, ByteView bytes);

}  // namespace stripeflow
