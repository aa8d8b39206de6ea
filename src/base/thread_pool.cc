#include "base/thread_pool.h"

#include <pthread.h>

#include <system_error>

#include "base/system_clock.h"

namespace stripeflow {

ThreadPool::ThreadPool(EventLoop& loop, std::string name, std::size_t max_thread_count)
    : loop_(loop), name_(std::move(name)), max_thread_count_(max_thread_count) {}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_available_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::Run(Callback work, Callback on_done) {
  std::unique_lock lock(mutex_);
  queued_.push_back({std::move(work), std::move(on_done)});
  const std::size_t job_count = queued_.size() + running_count_;
  lock.unlock();
  if (job_count > threads_.size() && threads_.size() < max_thread_count_) {
    // At the host's thread limit, the existing threads run the job.
    const Status status = StartThread();
    SF_CHECK(status.ok() || !threads_.empty());
  }
  job_available_.notify_one();
}

Status ThreadPool::EnsureThread() { return threads_.empty() ? StartThread() : Status(); }

Duration ThreadPool::GetCpuTime() {
  Duration total{};
  for (std::thread& thread : threads_) {
    clockid_t clock{};
    if (pthread_getcpuclockid(thread.native_handle(), &clock) == 0) total += ReadClock(clock);
  }
  return total;
}

Status ThreadPool::StartThread() {
  try {
    threads_.emplace_back([this] { RunJobs(); });
  } catch (const std::system_error& error) {
    return MakeSystemError("cannot start the thread " + name_, error.code().value());
  }
  return {};
}

void ThreadPool::RunJobs() {
  pthread_setname_np(pthread_self(), name_.c_str());
  std::unique_lock lock(mutex_);
  while (true) {
    job_available_.wait(lock, [this] { return is_stopping_ || !queued_.empty(); });
    if (is_stopping_) return;
    Job job = std::move(queued_.front());
    queued_.pop_front();
    ++running_count_;
    lock.unlock();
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
