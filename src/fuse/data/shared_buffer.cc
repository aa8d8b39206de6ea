#include "fuse/data/shared_buffer.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <csignal>

namespace stripeflow::mount {
namespace {

// Each buffer is a mapping, of which Linux allows a process 65,530 by default.
constexpr std::size_t kMaxBufferCount = 32768;
constexpr std::size_t kMaxBufferCountPerUser = 8192;
// The first threads leave room for later ones, because a buffer in use cannot be revoked.
constexpr std::size_t kMinShareCount = 4;
constexpr Duration kIdleTimeout = 30s;
// For a user whose capacity is exhausted.
constexpr Duration kShortIdleTimeout = 1s;
// How long a thread without a buffer keeps its share.
constexpr Duration kDemandTimeout = 3s;

Result<struct statx> GetCachedAttributes(const FileDescriptor& file) {
  struct statx attributes {};
  if (::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID | STATX_SIZE,
              &attributes) != 0) {
    return MakeSystemError("statx of a shared buffer");
  }
  return attributes;
}

}  // namespace

Result<FileDescriptor> OpenSealedMemory(pid_t thread_id, uid_t uid, std::int64_t descriptor,
                                        std::size_t size) {
  // The mount may be root, so it opens nothing before it knows what it is.
  const std::string path = fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
  const FileDescriptor reference(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!reference.is_valid()) return MakeSystemError(fmt::format("open {}", path));
  SF_ASSIGN_OR_RETURN(const struct statx attributes, GetCachedAttributes(reference));
  SF_ASSIGN_OR_RETURN(const struct statx memfd_attributes,
                      GetCachedAttributes(FileDescriptor(::memfd_create("probe", MFD_CLOEXEC))));
  if (attributes.stx_dev_major != memfd_attributes.stx_dev_major ||
      attributes.stx_dev_minor != memfd_attributes.stx_dev_minor || attributes.stx_uid != uid) {
    return MakeError(EINVAL, "{} is not a memfd of uid={}", path, uid);
  }
  FileDescriptor memory(::open(fmt::format("/proc/self/fd/{}", reference.get()).c_str(),
                               O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!memory.is_valid()) return MakeSystemError(fmt::format("open {}", path));
  // An access past the end of the file would raise SIGBUS.
  const int seals = ::fcntl(memory.get(), F_GET_SEALS);
  SF_ASSIGN_OR_RETURN(const struct statx sealed_attributes, GetCachedAttributes(memory));
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || sealed_attributes.stx_size < size) {
    return MakeError(EINVAL, "{} is not sealed at size={} or more", path, size);
  }
  return memory;
}

Result<std::shared_ptr<SharedBuffer>> SharedBuffer::Map(const FileDescriptor& memory,
                                                        std::size_t capacity) {
  void* address = ::mmap(nullptr, sizeof(SharedBufferHeader) + capacity, PROT_READ | PROT_WRITE,
                         MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) return MakeSystemError(fmt::format("mmap of capacity={}", capacity));
  return std::shared_ptr<SharedBuffer>(
      new SharedBuffer(static_cast<SharedBufferHeader*>(address), capacity));
}

SharedBuffer::~SharedBuffer() {
  header_->is_revoked = true;
  // The process keeps its mapping until its next call.
  if (header_->is_in_use == 0) ::madvise(data().data(), capacity_, MADV_REMOVE);
  ::munmap(header_, sizeof(SharedBufferHeader) + capacity_);
}

Result<BufferRegistration> SharedBufferTable::Register(uid_t uid, pid_t thread_id,
                                                       const FileDescriptor& memory,
                                                       BufferRegistration request) {
  std::uint64_t id = 0;
  if (::getentropy(&id, sizeof(id)) != 0) return MakeSystemError("getentropy");
  id |= 1;
  RemovedBuffers removed;
  const std::scoped_lock lock(mutex_);
  User& user = users_[uid];
  Remove(user, request.buffer_id, removed);
  const std::size_t capacity = ChooseCapacity(user, thread_id, request.capacity, removed);
  if (capacity < kMinBufferCapacity || buffer_count_ >= kMaxBufferCount ||
      user.entries.size() >= kMaxBufferCountPerUser) {
    return MakeError(ENOMEM, "uid={} has buffer_count={} with capacity={} of at most {}", uid,
                     user.entries.size(), user.used_capacity, capacity_per_user_);
  }
  SF_ASSIGN_OR_RETURN(std::shared_ptr<SharedBuffer> buffer, SharedBuffer::Map(memory, capacity));
  user.entries.emplace(id,
                       Entry{std::move(buffer), thread_id, request.capacity, false, clock_.Now()});
  user.threads[thread_id].used_capacity += capacity;
  user.used_capacity += capacity;
  ++buffer_count_;
  return BufferRegistration{.capacity = capacity, .buffer_id = id};
}

Result<SharedBufferTable::Lease> SharedBufferTable::Acquire(uid_t uid, std::uint64_t buffer_id) {
  const std::scoped_lock lock(mutex_);
  User& user = users_[uid];
  const auto entry = user.entries.find(buffer_id);
  if (entry == user.entries.end() || std::exchange(entry->second.is_leased, true)) {
    return MakeError(kUnknownBufferError, "uid={} has no idle buffer with id={:#x}", uid,
                     buffer_id);
  }
  ++lease_count_;
  return Lease(*this, uid, buffer_id, entry->second.buffer);
}

std::shared_ptr<SharedBuffer> SharedBufferTable::Find(uid_t uid, std::uint64_t buffer_id) {
  const std::scoped_lock lock(mutex_);
  const auto user = users_.find(uid);
  if (user == users_.end()) return nullptr;
  const auto entry = user->second.entries.find(buffer_id);
  return entry == user->second.entries.end() ? nullptr : entry->second.buffer;
}

void SharedBufferTable::Release(uid_t uid, std::uint64_t buffer_id) {
  RemovedBuffers removed;
  const std::scoped_lock lock(mutex_);
  --lease_count_;
  User& user = users_.at(uid);
  Entry& entry = user.entries.at(buffer_id);
  entry.is_leased = false;
  entry.release_time = clock_.Now();
  // Shares change as threads come and go. This one then registers a new buffer at its next call.
  Thread& thread = user.threads.at(entry.thread_id);
  thread.request_time = entry.release_time;
  const std::size_t capacity = entry.buffer->data().size();
  const bool can_double = 2 * capacity <= entry.requested_capacity &&
                          thread.used_capacity + capacity <= GetFairShare(user) &&
                          user.used_capacity + capacity <= capacity_per_user_;
  if (can_double || thread.used_capacity > GetFairShare(user)) Remove(user, buffer_id, removed);
}

void SharedBufferTable::RemoveUnused() {
  const auto is_unused = [now = clock_.Now()](const Entry& entry) {
    const Duration idle_time = now - entry.release_time;
    return idle_time >= kIdleTimeout ||
           (idle_time >= kShortIdleTimeout && ::kill(entry.thread_id, 0) != 0 && errno == ESRCH);
  };
  RemovedBuffers removed;
  const std::scoped_lock lock(mutex_);
  for (auto& [uid, user] : users_) {
    RemoveIdleIf(user, is_unused, removed);
    std::erase_if(user.threads, [now = clock_.Now()](const auto& entry) {
      return entry.second.used_capacity == 0 && now - entry.second.request_time >= kDemandTimeout;
    });
  }
  std::erase_if(users_, [](const auto& entry) { return entry.second.threads.empty(); });
}

std::size_t SharedBufferTable::GetUsedCapacity(uid_t uid) {
  const std::scoped_lock lock(mutex_);
  return users_[uid].used_capacity;
}

std::size_t SharedBufferTable::GetFairShare(const User& user) const {
  return std::max(capacity_per_user_ / std::max(user.threads.size(), kMinShareCount),
                  kMinBufferCapacity);
}

std::size_t SharedBufferTable::ChooseCapacity(User& user, pid_t thread_id,
                                              std::size_t requested_capacity,
                                              RemovedBuffers& removed) {
  Thread& thread = user.threads[thread_id];
  thread.request_time = clock_.Now();
  const std::size_t share = GetFairShare(user);
  const std::size_t capacity =
      std::bit_floor(std::min(requested_capacity, share - std::min(share, thread.used_capacity)));
  if (user.used_capacity + capacity > capacity_per_user_) {
    const auto is_replaceable = [&, now = clock_.Now()](const Entry& entry) {
      return user.used_capacity + capacity > capacity_per_user_ &&
             (user.threads.at(entry.thread_id).used_capacity > share ||
              now - entry.release_time >= kShortIdleTimeout);
    };
    RemoveIdleIf(user, is_replaceable, removed);
  }
  return std::bit_floor(std::min(capacity, capacity_per_user_ - user.used_capacity));
}

void SharedBufferTable::Remove(User& user, std::uint64_t buffer_id, RemovedBuffers& removed) {
  const auto position = user.entries.find(buffer_id);
  if (position == user.entries.end() || position->second.is_leased) return;
  Entry& entry = position->second;
  const std::size_t capacity = entry.buffer->data().size();
  user.used_capacity -= capacity;
  user.threads.at(entry.thread_id).used_capacity -= capacity;
  --buffer_count_;
  // Nobody can revoke it later.
  entry.buffer->RevokeWindow();
  removed.push_back(std::move(entry.buffer));
  user.entries.erase(position);
}

void SharedBufferTable::RemoveIdleIf(User& user, const Function<bool(const Entry&)>& should_remove,
                                     RemovedBuffers& removed) {
  for (auto position = user.entries.begin(); position != user.entries.end();) {
    const auto& [id, entry] = *position++;
    if (!entry.is_leased && should_remove(entry)) Remove(user, id, removed);
  }
}

}  // namespace stripeflow::mount
