#include "mount_protocol/job_advice.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"

namespace stripeflow {
namespace {

constexpr Duration kMinElapsedTime = 30s;
// gfortran's calls are just below 128 KiB.
constexpr std::uint64_t kMaxSmallWriteSize = 256 * kKiB;

}  // namespace

std::optional<std::string> AdviseOnJob(const JobUsage& usage, Duration elapsed_time,
                                       JobBuffering buffering) {
  const std::uint64_t call_count = usage.writes.CountCalls();
  const Duration wait_time =
      std::min<Duration>(usage.GetWait(UsageKind::kWrite).critical, elapsed_time);
  // The mean, unlike the median, is large if a few large calls have taken the time.
  if (elapsed_time < kMinElapsedTime || 2 * wait_time < elapsed_time || call_count == 0 ||
      usage.writes.byte_count / call_count > kMaxSmallWriteSize ||
      (buffering.uses_write_behind && buffering.has_buffer_size)) {
    return std::nullopt;
  }
  std::string text =
      fmt::format("the job waited {}% of its time for {} writes of {} bytes on average.",
                  100 * wait_time / elapsed_time, call_count, usage.writes.byte_count / call_count);
  if (!buffering.has_buffer_size)
    text += " `run --buffer-size 4MiB` merges those of C streams and gfortran.";
  if (!buffering.uses_write_behind)
    text += " `run --write-behind` buffers those of any program, until fsync or close.";
  return text;
}

}  // namespace stripeflow
