#include "bench/shared_state.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

namespace stripeflow {

// std::atomic::wait uses private futexes, which do not work between processes.
void SharedState::WaitForStart() const {
  while (is_started == 0) ::syscall(SYS_futex, &is_started, FUTEX_WAIT, 0, nullptr, nullptr, 0);
}

void SharedState::Start(TimePoint now) {
  start_time = now;
  is_started = 1;
  ::syscall(SYS_futex, &is_started, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

void SharedState::RecordCall(TimePoint begin, TimePoint end, std::uint64_t size) {
  call_latencies.Record(end - begin);
  transferred_size += size;
  const auto get_sample_index = [&](TimePoint time) {
    return std::min<std::size_t>((time - start_time) / sample_interval, kMaxSampleCount - 1);
  };
  const std::size_t last_index = get_sample_index(end);
  for (std::size_t index = get_sample_index(begin); index < last_index; ++index) {
    const TimePoint boundary = start_time + sample_interval * static_cast<std::int64_t>(index + 1);
    const auto share = static_cast<std::uint64_t>(__uint128_t{size} * (boundary - begin).count() /
                                                  (end - begin).count());
    timeline[index] += share;
    size -= share;
    begin = boundary;
    if (begin == end) break;
  }
  timeline[last_index] += size;
}

void SharedState::RecordFailure(const Status& error) {
  if (is_failure_claimed.exchange(true)) return;
  error.message().copy(failure_message.data(), failure_message.size() - 1);
  failure_code = error.code();
}

Status SharedState::GetFailure() const {
  const int code = failure_code;
  return code == 0 ? Status() : Status(code, failure_message.data());
}

}  // namespace stripeflow
