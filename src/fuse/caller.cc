#include "fuse/caller.h"

#include <cstdlib>
#include <sstream>
#include <thread>

#include "base/event_loop.h"
#include "base/text_file.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxEnvironmentSize = 8 * kMiB;

std::uint64_t ParseSignalMask(const std::string& status, std::string_view field) {
  const std::size_t position = status.find(fmt::format("\n{}:", field));
  if (position == std::string::npos) return 0;
  return std::strtoull(status.c_str() + status.find(':', position) + 1, nullptr, 16);
}

// Returns the thread's time in user mode, in clock ticks, or nullopt unless it is runnable.
std::optional<std::string> ReadUserTimeIfRunnable(pid_t thread_id) {
  constexpr int kUserTimeIndex = 11;  // Counted from the state, which follows the command name.
  const Result<std::string> text = ReadTextFile(fmt::format("/proc/{0}/task/{0}/stat", thread_id));
  if (!text.ok()) return std::nullopt;
  std::istringstream fields(text->substr(text->rfind(')') + 1));
  std::string field;
  if (!(fields >> field) || field != "R") return std::nullopt;
  for (int index = 0; index < kUserTimeIndex; ++index) fields >> field;
  return field;
}

}  // namespace

std::optional<SignalSet> ReadPendingSignals(pid_t thread_id) {
  const Result<std::string> status = ReadTextFile(fmt::format("/proc/{}/status", thread_id));
  if (!status.ok()) return std::nullopt;
  return SignalSet((ParseSignalMask(*status, "SigPnd") | ParseSignalMask(*status, "ShdPnd")) &
                   ~ParseSignalMask(*status, "SigBlk"));
}

void WaitUntilReplyIsProcessed(pid_t thread_id) {
  if (thread_id == 0) return;
  // A reply makes the thread runnable, and it stores the attributes before it sleeps again or
  // returns to user mode.
  const std::optional<std::string> user_time = ReadUserTimeIfRunnable(thread_id);
  while (user_time && ReadUserTimeIfRunnable(thread_id) == user_time) {
    std::this_thread::sleep_for(1ms);
  }
}

JobSettings ReadJobSettings(pid_t thread_id) {
  const Result<std::string> environment =
      ReadTextFile(fmt::format("/proc/{}/environ", thread_id), kMaxEnvironmentSize);
  return environment.ok() ? ParseJobSettings(*environment) : JobSettings();
}

}  // namespace stripeflow::mount
