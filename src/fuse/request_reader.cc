#include "fuse/request_reader.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/event_loop.h"

namespace stripeflow::mount {
namespace {

// Makes a blocked read of the device return EINTR. Its default action is to do nothing.
constexpr int kWakeupSignal = SIGURG;

thread_local RequestBufferPool::Buffer current_buffer;
thread_local std::shared_ptr<const ReaderProgress> current_progress;

}  // namespace

RequestBufferPool::Buffer RequestBufferPool::Acquire() {
  const std::scoped_lock lock(mutex_);
  if (idle_buffers_.empty()) return {new std::byte[buffer_size()], {this}};
  Buffer buffer(idle_buffers_.back().release(), {this});
  idle_buffers_.pop_back();
  min_idle_count_ = std::min(min_idle_count_, idle_buffers_.size());
  return buffer;
}

void RequestBufferPool::Release(std::byte* data) {
  const std::scoped_lock lock(mutex_);
  idle_buffers_.emplace_back(data);
}

void RequestBufferPool::Trim() {
  const std::scoped_lock lock(mutex_);
  idle_buffers_.resize(idle_buffers_.size() - min_idle_count_);
  min_idle_count_ = idle_buffers_.size();
}

void ReaderProgress::BeginRead(std::size_t thread_index) {
  ThreadState& state = threads_[thread_index];
  if (state.id == 0) state.id = ::gettid();
  ++state.read_count;
}

void ReaderProgress::WaitForEarlierRequests() const {
  std::vector<std::uint64_t> read_counts;
  read_counts.reserve(threads_.size());
  for (const ThreadState& state : threads_) read_counts.push_back(state.read_count);
  // A signal is lost if it arrives just before the read, so repeat it.
  for (bool is_waiting = true; std::exchange(is_waiting, false);) {
    for (std::size_t index = 0; index < threads_.size(); ++index) {
      const pid_t thread_id = threads_[index].id;
      if (thread_id == 0 || threads_[index].read_count != read_counts[index]) continue;
      ::tgkill(::getpid(), thread_id, kWakeupSignal);
      is_waiting = true;
    }
    if (is_waiting) std::this_thread::sleep_for(50us);
  }
}

RequestReader::RequestReader(fuse_session* session, RequestBufferPool& buffers,
                             std::size_t thread_count, Callback on_end)
    : session_(session),
      buffers_(buffers),
      on_end_(std::move(on_end)),
      running_count_(thread_count),
      progress_(std::make_shared<ReaderProgress>(thread_count)),
      lone_reader_(thread_count) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) {};
  ::sigaction(kWakeupSignal, &action, nullptr);
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, index] { ReadRequests(index); });
  }
}

RequestReader::~RequestReader() {
  is_stopping_ = true;
  // A signal is lost if it arrives just before the read, so repeat it.
  while (running_count_ != 0) {
    for (std::jthread& thread : threads_) ::pthread_kill(thread.native_handle(), kWakeupSignal);
    std::this_thread::sleep_for(1ms);
  }
}

RequestBufferPool::Buffer RequestReader::TakeCurrentBuffer() { return std::move(current_buffer); }

std::shared_ptr<const ReaderProgress> RequestReader::GetCurrentProgress() {
  return current_progress;
}

void RequestReader::ReadRequests(std::size_t thread_index) {
  current_progress = progress_;
  ::pthread_setname_np(::pthread_self(), "sf-fuse-reader");
  while (!is_stopping_) {
    if (!current_buffer) current_buffer = buffers_.Acquire();
    if (lone_reader_.ShouldPause()) {
      progress_->RecordStop(thread_index);
      lone_reader_.WaitForEnd();
    }
    progress_->BeginRead(thread_index);
    const ssize_t size =
        ::read(fuse_session_fd(session_), current_buffer.get(), buffers_.buffer_size());
    // ENOENT means that the request was interrupted, and ENODEV that the file system is unmounted.
    if (size < 0 && (errno == EINTR || errno == EAGAIN || errno == ENOENT)) continue;
    if (size <= 0) break;
    const fuse_buf request{.size = static_cast<std::size_t>(size), .mem = current_buffer.get()};
    lone_reader_.RecordRequest({current_buffer.get(), request.size});
    fuse_session_process_buf(session_, &request);
  }
  lone_reader_.End();
  progress_->RecordStop(thread_index);
  current_buffer.reset();
  on_end_();
  --running_count_;
}

}  // namespace stripeflow::mount
