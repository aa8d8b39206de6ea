#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "base/result.h"
#include "mount_protocol/shim_protocol.h"

namespace stripeflow::mount {

// Opens descriptor number `descriptor` of `thread_id`, which has user id `uid`. Fails unless it is
// a memfd of that user that can never be smaller than `size`. It may block.
Result<FileDescriptor> OpenSealedMemory(pid_t thread_id, uid_t uid, std::int64_t descriptor,
                                        std::size_t size);

// The mount's mapping of a process's buffer. The process can change every byte at any time.
class SharedBuffer {
 public:
  static Result<std::shared_ptr<SharedBuffer>> Map(const FileDescriptor& memory,
                                                   std::size_t capacity);
  SharedBuffer(const SharedBuffer&) = delete;
  SharedBuffer& operator=(const SharedBuffer&) = delete;
  ~SharedBuffer();

  MutableByteView data() const { return {reinterpret_cast<std::byte*>(header_ + 1), capacity_}; }
  void RevokeWindow() const { header_->is_window_revoked = true; }

 private:
  SharedBuffer(SharedBufferHeader* header, std::size_t capacity)
      : header_(header), capacity_(capacity) {}

  SharedBufferHeader* const header_;
  const std::size_t capacity_;
};

// Bounds the total capacity of each user's buffers, and divides it equally among the threads that
// register them. Nobody waits for memory: a smaller buffer only means smaller pieces, and a process
// without one makes ordinary system calls. Thread-safe; it must outlive its leases.
class SharedBufferTable {
 public:
  // The exclusive use of a buffer by one transfer.
  class Lease {
   public:
    Lease(SharedBufferTable& table, uid_t uid, std::uint64_t id,
          std::shared_ptr<SharedBuffer> buffer)
        : table_(table), uid_(uid), id_(id), buffer_(std::move(buffer)) {}
    Lease(Lease&&) = default;
    ~Lease() {
      if (buffer_) table_.Release(uid_, id_);
    }
    const std::shared_ptr<SharedBuffer>& buffer() const { return buffer_; }

   private:
    SharedBufferTable& table_;
    uid_t uid_;
    std::uint64_t id_;
    std::shared_ptr<SharedBuffer> buffer_;
  };

  SharedBufferTable(const Clock& clock, std::size_t capacity_per_user)
      : clock_(clock), capacity_per_user_(capacity_per_user) {}

  // Maps a prefix of `memory`, and returns the output fields of the registration.
  Result<BufferRegistration> Register(uid_t uid, pid_t thread_id, const FileDescriptor& memory,
                                      BufferRegistration request);
  // Fails for a buffer that is in use, or that the user does not have.
  Result<Lease> Acquire(uid_t uid, std::uint64_t buffer_id);
  // Returns null if the buffer is unknown. It may be leased.
  std::shared_ptr<SharedBuffer> Find(uid_t uid, std::uint64_t buffer_id);
  // Revokes the buffers that have not been used for some time, or whose thread has exited.
  void RemoveUnused();

  // The transfers in progress.
  std::size_t lease_count() const { return lease_count_; }
  std::size_t GetUsedCapacity(uid_t uid);

 private:
  struct Entry {
    std::shared_ptr<SharedBuffer> buffer;
    pid_t thread_id = 0;
    std::size_t requested_capacity = 0;
    bool is_leased = false;
    TimePoint release_time;
  };
  // A thread that has a buffer, or has recently asked for one.
  struct Thread {
    std::size_t used_capacity = 0;
    TimePoint request_time;
  };
  struct User {
    std::map<std::uint64_t, Entry> entries;
    std::map<pid_t, Thread> threads;
    std::size_t used_capacity = 0;
  };
  // Unmapping is slow, so it happens after the mutex is released.
  using RemovedBuffers = std::vector<std::shared_ptr<SharedBuffer>>;

  void Release(uid_t uid, std::uint64_t buffer_id);
  std::size_t GetFairShare(const User& user) const;
  std::size_t ChooseCapacity(User& user, pid_t thread_id, std::size_t requested_capacity,
                             RemovedBuffers& removed);
  void Remove(User& user, std::uint64_t buffer_id, RemovedBuffers& removed);
  void RemoveIdleIf(User& user, const Function<bool(const Entry&)>& should_remove,
                    RemovedBuffers& removed);

  const Clock& clock_;
  const std::size_t capacity_per_user_;
  std::atomic<std::size_t> lease_count_ = 0;
  std::mutex mutex_;
  std::map<uid_t, User> users_;
  std::size_t buffer_count_ = 0;
};

}  // namespace stripeflow::mount
