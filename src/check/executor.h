#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "check/call.h"

namespace stripeflow::check {

// Makes calls through one interface of the file system. Thread-safe.
class Executor {
 public:
  virtual ~Executor() = default;
  virtual Outcome Execute(const Call& call) = 0;
};

// Uses the client library, and connects on the first call. `timeout` applies to namespace calls.
std::unique_ptr<Executor> CreateLibraryExecutor(std::string config_path, Duration timeout);

// Uses POSIX calls below `mount_path`. It takes one range for each call, and ignores timeouts,
// cancellation and layouts.
std::unique_ptr<Executor> CreatePosixExecutor(std::string mount_path);

// Returns the data of a write's ranges, concatenated, or the buffer of a read. The latter is not
// zero-filled, so that a hole that the interface leaves unwritten is detected.
std::string CreateBuffer(const Call& call);

// `buffer` is that of the call, and `value` its byte count or size.
Outcome MakeOutcome(const Call& call, const Result<std::uint64_t>& value, std::string buffer);

}  // namespace stripeflow::check
