#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/bytes.h"
#include "base/event_loop.h"
#include "base/result.h"
#include "support/known_failure.h"
#include "support/subprocess.h"

namespace stripeflow::test {

// Polls `predicate`. Returns false if it still does not hold after `timeout`.
bool WaitUntil(const std::function<bool()>& predicate, Duration timeout = 2min,
               Duration interval = 50ms);

// Waits until SIGSTOP has taken effect on `pid`. kill(2) returns earlier: the other threads keep
// running until the thread that receives the signal is scheduled.
void WaitUntilStopped(pid_t pid);

// Returns incompressible bytes that depend only on `seed`.
ByteVector GenerateBytes(std::size_t size, std::uint64_t seed);

// Parses the last line of the output of a command, which must have succeeded.
nlohmann::json ParseJsonOutput(const CommandResult& result);

// For Status and Result: EXPECT_TRUE(IsOk(file.Write(...))) prints the error.
template <typename Outcome>
::testing::AssertionResult IsOk(const Outcome& outcome) {
  if (outcome.ok()) return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure() << GetStatus(outcome).message();
}
::testing::AssertionResult IsOk(const CommandResult& result);

// Whether the command exited with an error, not by a signal, and its message contains `text`.
::testing::AssertionResult FailsWith(const CommandResult& result, const std::string& text);

// Returns the value, or throws its error, which fails the test.
template <typename T>
T GetValue(Result<T> result) {
  if (!result.ok()) throw std::runtime_error(result.status().message());
  return std::move(*result);
}

// A directory under $TMPDIR that is removed on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::string& path() const { return path_; }
  std::string GetPath(const std::string& name) const { return path_ + '/' + name; }

 private:
  std::string path_;
};

}  // namespace stripeflow::test
