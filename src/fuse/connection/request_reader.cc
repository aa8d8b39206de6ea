#include "fuse/connection/request_reader.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/event_loop.h"
#include "fuse/io_uring/ring_probe.h"

namespace stripeflow::mount {
namespace {

// Makes a blocked read of the device return EINTR. Its default action is to do nothing.
constexpr int kWakeupSignal = SIGURG;

thread_local RequestBufferPool::Buffer current_buffer;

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

RequestReader::RequestReader(fuse_session* session, RequestBufferPool& buffers,
                             std::size_t thread_count, Callback on_end)
    : session_(session),
      buffers_(buffers),
      on_end_(std::move(on_end)),
      running_count_(thread_count),
      lone_reader_(thread_count) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) {};
  ::sigaction(kWakeupSignal, &action, nullptr);
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { ReadRequests(); });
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

void RequestReader::ReadRequests() {
  ::pthread_setname_np(::pthread_self(), "sf-fuse-reader");
  while (!is_stopping_) {
    if (!current_buffer) current_buffer = buffers_.Acquire();
    if (lone_reader_.ShouldPause()) lone_reader_.WaitForEnd();
    const ssize_t size =
        ::read(fuse_session_fd(session_), current_buffer.get(), buffers_.buffer_size());
    // ENOENT means that the request was interrupted, and ENODEV that the file system is unmounted.
    if (size < 0 && (errno == EINTR || errno == EAGAIN || errno == ENOENT)) continue;
    if (size <= 0) break;
    const fuse_buf request{.size = static_cast<std::size_t>(size), .mem = current_buffer.get()};
    if (ServeProbeRequest(fuse_session_fd(session_), {current_buffer.get(), request.size}))
      continue;
    lone_reader_.RecordRequest({current_buffer.get(), request.size});
    fuse_session_process_buf(session_, &request);
  }
  lone_reader_.End();
  current_buffer.reset();
  on_end_();
  --running_count_;
}

}  // namespace stripeflow::mount
