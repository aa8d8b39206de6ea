#include "fuse/caller.h"

#include <cstdlib>

#include "base/text_file.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxEnvironmentSize = 8 * kMiB;

std::uint64_t ParseSignalMask(const std::string& status, std::string_view field) {
  const std::size_t position = status.find(fmt::format("\n{}:", field));
  if (position == std::string::npos) return 0;
  return std::strtoull(status.c_str() + status.find(':', position) + 1, nullptr, 16);
}

}  // namespace

std::optional<SignalSet> ReadPendingSignals(pid_t thread_id) {
  const Result<std::string> status = ReadTextFile(fmt::format("/proc/{}/status", thread_id));
  if (!status.ok()) return std::nullopt;
  return SignalSet((ParseSignalMask(*status, "SigPnd") | ParseSignalMask(*status, "ShdPnd")) &
                   ~ParseSignalMask(*status, "SigBlk"));
}

JobSettings ReadJobSettings(pid_t thread_id) {
  const Result<std::string> environment =
      ReadTextFile(fmt::format("/proc/{}/environ", thread_id), kMaxEnvironmentSize);
  return environment.ok() ? ParseJobSettings(*environment) : JobSettings();
}

}  // namespace stripeflow::mount
