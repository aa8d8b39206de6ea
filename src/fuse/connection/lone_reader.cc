#include "fuse/connection/lone_reader.h"

#include <linux/fuse.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <thread>

#include "base/event_loop.h"
#include "fuse/callers/caller.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxReadSize = 32 * kKiB;
constexpr std::size_t kMinReadCount = 32;
constexpr std::size_t kMaxReadCount = 16384;
// Fewer reads than this do not make up for an interval without progress.
constexpr std::size_t kUsefulReadCount = 256;
constexpr Duration kSupervisionInterval = 2ms;

bool SetPolicy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return ::sched_setscheduler(thread_id, policy, &parameters) == 0;
}

// It needs CAP_SYS_NICE or RLIMIT_NICE. An administrator's own choice of a policy stays.
bool CanLeaveIdlePolicy() {
  const auto try_policies = [] { return SetPolicy(0, SCHED_IDLE) && SetPolicy(0, SCHED_OTHER); };
  return ::sched_getscheduler(0) == SCHED_OTHER &&
         std::async(std::launch::async, try_policies).get();
}

pid_t GetThreadId() {
  thread_local const pid_t thread_id = ::gettid();
  return thread_id;
}

}  // namespace

LoneReaderMode::LoneReaderMode(std::size_t thread_count)
    : thread_count_(thread_count),
      is_enabled_(CanLeaveIdlePolicy()),
      min_read_count_(kMinReadCount) {}

void LoneReaderMode::RecordRequest(ByteView request) {
  struct {
    fuse_in_header header;
    fuse_read_in body;
  } read{};
  std::memcpy(&read, request.data(), std::min(request.size(), sizeof(read)));
  const auto thread_id = static_cast<pid_t>(read.header.pid);
  // The kernel's own read-ahead has no lock owner, and nobody waits for it.
  const bool is_small_read = read.header.opcode == FUSE_READ && read.body.size <= kMaxReadSize &&
                             read.body.lock_owner != 0 && thread_id != 0;
  if (is_small_read && reader_id_.exchange(thread_id) == thread_id) {
    ++read_count_;
  } else if (read_count_ != 0 || server_id_ != 0) {
    End();
  }
}

bool LoneReaderMode::ShouldPause() {
  if (!is_enabled_ || read_count_ < min_read_count_) return false;
  pid_t server_id = 0;
  return !server_id_.compare_exchange_strong(server_id, GetThreadId()) &&
         server_id != GetThreadId();
}

void LoneReaderMode::WaitForEnd() {
  const pid_t server_id = server_id_;
  if (server_id == 0) return;
  if (++paused_count_ < thread_count_ - 1) {
    server_id_.wait(server_id);
  } else {
    const bool was_useful = SuperviseServer(server_id) >= kUsefulReadCount;
    min_read_count_ = was_useful ? kMinReadCount : std::min(2 * min_read_count_, kMaxReadCount);
    End();
  }
  --paused_count_;
}

void LoneReaderMode::End() {
  read_count_ = 0;
  if (server_id_.exchange(0) != 0) server_id_.notify_all();
}

std::size_t LoneReaderMode::SuperviseServer(pid_t server_id) {
  cpu_set_t allowed_cpus;
  if (::sched_getaffinity(::getpid(), sizeof(allowed_cpus), &allowed_cpus) != 0) return 0;
  const std::size_t first_count = read_count_;
  std::size_t last_count = first_count;
  SetPolicy(server_id, SCHED_IDLE);
  while (server_id_ == server_id) {
    const std::optional<int> cpu = ReadLastCpu(reader_id_);
    if (!cpu || !CPU_ISSET(*cpu, &allowed_cpus)) break;
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(*cpu, &cpus);
    ::sched_setaffinity(server_id, sizeof(cpus), &cpus);
    std::this_thread::sleep_for(kSupervisionInterval);
    const std::size_t count = read_count_;
    if (count <= last_count) break;
    last_count = count;
  }
  SetPolicy(server_id, SCHED_OTHER);
  ::sched_setaffinity(server_id, sizeof(allowed_cpus), &allowed_cpus);
  return last_count - first_count;
}

}  // namespace stripeflow::mount
