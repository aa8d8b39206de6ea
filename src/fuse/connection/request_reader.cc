#include "fuse/connection/request_reader.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/event_loop.h"
#include "base/scope_exit.h"
#include "fuse/io_uring/ring_probe.h"

namespace stripeflow::mount {
namespace {

thread_local RequestBufferPool::Buffer current_buffer;
thread_local std::uint64_t current_request_id = 0;

// Only these matter, because the mount then forgets the inode's earlier sizes.
bool HoldsExclusiveLock(const fuse_in_header& header, const std::byte* body) {
  if (header.opcode == FUSE_GETATTR) {
    fuse_getattr_in getattr{};
    std::memcpy(&getattr, body, sizeof(getattr));
    return (getattr.getattr_flags & FUSE_GETATTR_FH) != 0;
  }
  return header.opcode == FUSE_SETATTR || header.opcode == FUSE_FALLOCATE ||
         header.opcode == FUSE_COPY_FILE_RANGE;
}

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
                             std::size_t thread_count, Callback on_end, DispatchBarrier* barrier)
    : session_(session),
      buffers_(buffers),
      on_end_(std::move(on_end)),
      barrier_(barrier),
      running_count_(thread_count),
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

std::uint64_t RequestReader::GetCurrentRequestId() { return current_request_id; }

bool RequestReader::ServeNextRequest(std::size_t index) {
  if (barrier_ != nullptr) barrier_->BeginRead(index);
  const ScopeExit end_read([&] {
    if (barrier_ != nullptr) barrier_->EndRead(index);
  });
  const ssize_t size =
      ::read(fuse_session_fd(session_), current_buffer.get(), buffers_.buffer_size());
  // ENOENT means that the request was interrupted, and ENODEV that the file system is unmounted.
  if (size <= 0) return size < 0 && (errno == EINTR || errno == EAGAIN || errno == ENOENT);
  const fuse_buf request{.size = static_cast<std::size_t>(size), .mem = current_buffer.get()};
  fuse_in_header header{};
  std::memcpy(&header, request.mem, sizeof(header));
  if (barrier_ != nullptr) barrier_->OrderRequest(index, header);
  if (ServeProbeRequest(fuse_session_fd(session_), {current_buffer.get(), request.size}))
    return true;
  current_request_id = header.unique;
  if (barrier_ != nullptr && HoldsExclusiveLock(header, current_buffer.get() + sizeof(header))) {
    barrier_->EndRead(index);
    barrier_->WaitForReaders();
    barrier_->BeginRead(index);
  }
  lone_reader_.RecordRequest({current_buffer.get(), request.size});
  fuse_session_process_buf(session_, &request);
  return true;
}

void RequestReader::ReadRequests(std::size_t index) {
  ::pthread_setname_np(::pthread_self(), "sf-fuse-reader");
  while (!is_stopping_) {
    if (!current_buffer) current_buffer = buffers_.Acquire();
    if (lone_reader_.ShouldPause()) lone_reader_.WaitForEnd();
    if (!ServeNextRequest(index)) break;
  }
  lone_reader_.End();
  current_buffer.reset();
  on_end_();
  --running_count_;
}

}  // namespace stripeflow::mount
