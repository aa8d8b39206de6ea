#include "preload/aio_pool.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

#include "preload/signal_guard.h"

namespace stripeflow::preload {
namespace {

bool DoOverlap(const aiocb& left, const aiocb& right) {
  const auto starts_before_end = [](const aiocb& first, const aiocb& second) {
    return static_cast<std::size_t>(first.aio_offset) < second.aio_offset + second.aio_nbytes;
  };
  return left.aio_fildes == right.aio_fildes && starts_before_end(left, right) &&
         starts_before_end(right, left);
}

ssize_t Transfer(const aiocb& block, bool is_write) {
  void* data = const_cast<void*>(block.aio_buf);
  return is_write ? ::pwrite(block.aio_fildes, data, block.aio_nbytes, block.aio_offset)
                  : ::pread(block.aio_fildes, data, block.aio_nbytes, block.aio_offset);
}

}  // namespace

bool IsAnyFinished(std::span<const aiocb* const> blocks) {
  return std::ranges::any_of(blocks, [](const aiocb* block) {
    return block != nullptr && ::aio_error(block) != EINPROGRESS;
  });
}

bool AioPool::Submit(aiocb& block, bool is_write) {
  const SignalGuard signal_guard;
  const std::scoped_lock lock(mutex_);
  if (requests_.size() >= kMaxRequestCount) return false;
  const bool needs_thread = thread_count_ < std::min(requests_.size() + 1, kMaxThreadCount);
  if (needs_thread && !StartThread() && thread_count_ == 0) return false;
  block.__return_value = 0;
  block.__error_code = EINPROGRESS;
  requests_.push_back({&block, is_write});
  request_runnable_.notify_one();
  return true;
}

bool AioPool::IsPending(int descriptor, const aiocb* block) {
  const SignalGuard signal_guard;
  const std::scoped_lock lock(mutex_);
  return HasRequest(descriptor, block);
}

void AioPool::WaitForDescriptor(int descriptor) {
  std::unique_lock lock(mutex_);
  request_finished_.wait(lock, [&] { return !HasRequest(descriptor, nullptr); });
}

void AioPool::WaitForAny(std::span<const aiocb* const> blocks, Duration timeout) {
  const SignalGuard signal_guard;
  std::unique_lock lock(mutex_);
  request_finished_.wait_for(lock, timeout, [&] { return IsAnyFinished(blocks); });
}

bool AioPool::StartThread() {
  const auto run = [](void* self) -> void* {
    static_cast<AioPool*>(self)->RunRequests();
    return nullptr;
  };
  pthread_t thread{};
  if (::pthread_create(&thread, nullptr, run, this) != 0) return false;
  ::pthread_detach(thread);
  ++thread_count_;
  return true;
}

void AioPool::RunRequests() {
  std::unique_lock lock(mutex_);
  while (true) {
    const auto request = FindRunnable();
    if (request == requests_.end()) {
      request_runnable_.wait(lock);
      continue;
    }
    request->is_running = true;
    request_runnable_.notify_one();
    aiocb& block = *request->block;
    lock.unlock();
    const ssize_t result = Transfer(block, request->is_write);
    const int error = result < 0 ? errno : 0;
    lock.lock();
    requests_.erase(request);
    block.__return_value = result;
    // The program may free the block as soon as it sees this store.
    std::atomic_ref(block.__error_code).store(error);
    request_finished_.notify_all();
  }
}

std::list<AioPool::Request>::iterator AioPool::FindRunnable() {
  for (auto request = requests_.begin(); request != requests_.end(); ++request) {
    if (request->is_running) continue;
    const bool has_conflict = std::any_of(requests_.begin(), request, [&](const Request& earlier) {
      return (earlier.is_write || request->is_write) && DoOverlap(*earlier.block, *request->block);
    });
    // Stopping at the first conflict keeps the search linear in the number of threads.
    return has_conflict ? requests_.end() : request;
  }
  return requests_.end();
}

bool AioPool::HasRequest(int descriptor, const aiocb* block) const {
  return std::ranges::any_of(requests_, [&](const Request& request) {
    return block != nullptr ? request.block == block : request.block->aio_fildes == descriptor;
  });
}

}  // namespace stripeflow::preload
