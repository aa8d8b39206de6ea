#include "support/test_helpers.h"

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/text_file.h"
#include "bench/data_generator.h"
#include "support/reaper.h"

namespace stripeflow::test {
namespace {

class ReaperEnvironment final : public ::testing::Environment {
 public:
  void SetUp() override { StartReaper(); }
};

// This file is linked into every test executable that starts a process.
const auto* const kReaperEnvironment = ::testing::AddGlobalTestEnvironment(new ReaperEnvironment);

// A thread in an uninterruptible call, such as a FUSE request, stops when that call returns.
bool CanRun(const std::filesystem::directory_entry& thread) {
  const Result<std::string> text = ReadTextFile(thread.path() / "stat");
  if (!text.ok() || text->empty()) return false;
  const char state = text->at(text->rfind(')') + 2);
  return state == 'R' || state == 'S';
}

}  // namespace

bool WaitUntil(const std::function<bool()>& predicate, Duration timeout, Duration interval) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

void WaitUntilStopped(pid_t pid) {
  const auto is_stopped = [pid] {
    const std::filesystem::directory_iterator threads(fmt::format("/proc/{}/task", pid));
    return std::none_of(begin(threads), end(threads), CanRun);
  };
  if (!WaitUntil(is_stopped, kCommandTimeout, 1ms)) {
    throw std::runtime_error(fmt::format("pid={} did not stop", pid));
  }
}

ByteVector GenerateBytes(std::size_t size, std::uint64_t seed) {
  ByteVector bytes(size);
  DataGenerator(seed).Fill(0, bytes);
  return bytes;
}

nlohmann::json ParseJsonOutput(const CommandResult& result) {
  if (!result.ok()) throw std::runtime_error(::testing::PrintToString(result));
  const std::size_t line_offset = result.output.rfind('\n', result.output.size() - 2) + 1;
  return nlohmann::json::parse(result.output.substr(line_offset));
}

::testing::AssertionResult IsOk(const CommandResult& result) {
  return ::testing::AssertionResult(result.ok()) << result;
}

::testing::AssertionResult FailsWith(const CommandResult& result, const std::string& text) {
  const bool is_error = result.exit_status == 1 || result.exit_status == 2;
  return ::testing::AssertionResult(is_error && result.error_output.find(text) != std::string::npos)
         << result;
}

TemporaryDirectory::TemporaryDirectory()
    : path_(std::filesystem::temp_directory_path() / "XXXXXX") {
  SF_CHECK(::mkdtemp(path_.data()) != nullptr);
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace stripeflow::test
