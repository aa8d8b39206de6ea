#include "base/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <span>
#include <system_error>

#include "base/system_clock.h"

namespace stripeflow {
namespace {

constexpr Duration kIdleTimeout = 2s;
// For all pools together. A thread takes about three of the process's 65,530 memory mappings, and
// its job may start a second one. Without a free mapping, allocations fail too.
constexpr std::size_t kMaxProcessThreadCount = 4096;

std::atomic<std::size_t> process_thread_count = 0;

Duration ReadCpuTime(std::thread& thread) {
  clockid_t clock{};
  return pthread_getcpuclockid(thread.native_handle(), &clock) == 0 ? ReadClock(clock) : Duration();
}

}  // namespace

ThreadPool::ThreadPool(EventLoop& loop, std::string name, std::size_t max_thread_count)
    : loop_(loop), name_(std::move(name)), max_thread_count_(max_thread_count) {}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Worker& worker : workers_) worker.wakeup.notify_one();
  for (Worker& worker : workers_) worker.thread.join();
  for (Worker& worker : retired_workers_) worker.thread.join();
  process_thread_count -= workers_.size();
}

void ThreadPool::Run(Callback work, Callback on_done) {
  std::unique_lock lock(mutex_);
  queued_.push_back({std::move(work), std::move(on_done)});
  const std::size_t job_count = queued_.size() + running_count_;
  lock.unlock();
  if (job_count > workers_.size() && workers_.size() < max_thread_count_) {
    // At a thread limit, the existing threads run the job, or one that RetireIdleThreads starts.
    const Status status = StartThread();
    SF_CHECK(status.ok() || !workers_.empty());
  }
  if (std::exchange(is_wakeup_deferred_, true)) return;
  loop_.Defer(guard_.Bind([this] {
    is_wakeup_deferred_ = false;
    std::unique_lock queue_lock(mutex_);
    WakeWorkerIfNeeded(queue_lock);
  }));
}

void ThreadPool::WakeWorkerIfNeeded(std::unique_lock<std::mutex>& lock) {
  if (queued_.empty() || is_waking_ || idle_workers_.empty()) return lock.unlock();
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  min_idle_count_ = std::min(min_idle_count_, idle_workers_.size());
  worker.is_idle = false;
  is_waking_ = true;
  lock.unlock();
  worker.wakeup.notify_one();
}

Status ThreadPool::EnsureThread() { return workers_.empty() ? StartThread() : Status(); }

Duration ThreadPool::GetCpuTime() {
  Duration total = retired_cpu_time_;
  for (Worker& worker : workers_) total += ReadCpuTime(worker.thread);
  return total;
}

Status ThreadPool::StartThread() {
  if (!workers_.empty() && !retirement_timer_.is_pending())
    retirement_timer_.StartAfter(kIdleTimeout, [this] { RetireIdleThreads(); });
  if (!workers_.empty() && process_thread_count >= kMaxProcessThreadCount)
    return MakeError(EAGAIN, "the pools have thread_count={}", process_thread_count.load());
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::thread([this, &worker] { RunJobs(worker); });
  } catch (const std::system_error& error) {
    workers_.pop_back();
    return MakeSystemError("cannot start the thread " + name_, error.code().value());
  }
  ++process_thread_count;
  return {};
}

void ThreadPool::RetireIdleThreads() {
  for (Worker& worker : std::exchange(retired_workers_, {})) worker.thread.join();
  std::unique_lock lock(mutex_);
  // A queued job may count on an idle thread that has not been woken yet.
  const std::size_t needed_count = std::max<std::size_t>(queued_.size() + running_count_, 1);
  const std::size_t retired_count =
      std::min(min_idle_count_, workers_.size() - std::min(needed_count, workers_.size()));
  for (Worker* worker : std::span(idle_workers_).first(retired_count)) {
    retired_cpu_time_ += ReadCpuTime(worker->thread);
    worker->is_retired = true;
    worker->wakeup.notify_one();
  }
  idle_workers_.erase(idle_workers_.begin(), idle_workers_.begin() + retired_count);
  min_idle_count_ = idle_workers_.size();
  lock.unlock();
  for (auto worker = workers_.begin(); worker != workers_.end();) {
    const auto current = worker++;
    if (current->is_retired) retired_workers_.splice(retired_workers_.end(), workers_, current);
  }
  process_thread_count -= retired_count;
  // The running jobs may wait for one that has found no thread.
  while (workers_.size() < std::min(needed_count, max_thread_count_) && StartThread().ok()) {
  }
  if (workers_.size() + retired_workers_.size() > 1 && !retirement_timer_.is_pending())
    retirement_timer_.StartAfter(kIdleTimeout, [this] { RetireIdleThreads(); });
}

void ThreadPool::RunJobs(Worker& worker) {
  pthread_setname_np(pthread_self(), name_.c_str());
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (queued_.empty()) {
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      // condition_variable::wait would make libstripeflow need the libstdc++ of GCC 12.
      while (!is_stopping_ && worker.is_idle && !worker.is_retired)
        pthread_cond_wait(worker.wakeup.native_handle(), mutex_.native_handle());
      if (worker.is_retired) return;
      is_waking_ = false;
      continue;
    }
    Job job = std::move(queued_.front());
    queued_.pop_front();
    ++running_count_;
    WakeWorkerIfNeeded(lock);
    job.work();
    lock.lock();
    --running_count_;
    finished_.push_back(std::move(job));
    if (finished_.size() > 1) continue;
    lock.unlock();
    loop_.Post(guard_.Bind([this] { DeliverCompletions(); }));
    lock.lock();
  }
}

void ThreadPool::DeliverCompletions() {
  std::vector<Job> jobs;
  {
    const std::lock_guard lock(mutex_);
    jobs.swap(finished_);
  }
  const std::weak_ptr<void> token = guard_.GetToken();
  for (const Job& job : jobs) {
    if (token.expired()) return;
    job.on_done();
  }
}

}  // namespace stripeflow
