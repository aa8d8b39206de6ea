#include "preload/buffer_table.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <bit>

#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

constexpr std::chrono::seconds kRegistrationRetryDelay{1};

struct BufferTable {
  std::array<SharedBuffer, 1024> buffers;
  std::atomic<std::size_t> used_count;
  std::atomic<std::chrono::nanoseconds> next_registration_time;
};

std::atomic<BufferTable*> process_table;

BufferTable* GetOrCreateTable() {
  BufferTable* table = process_table;
  if (table != nullptr) return table;
  void* memory =
      MapMemory(sizeof(BufferTable), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if (memory == nullptr) return nullptr;
  // Unlike a fork handler, this also covers a raw clone.
  if (::madvise(memory, sizeof(BufferTable), MADV_WIPEONFORK) != 0 ||
      !process_table.compare_exchange_strong(table, static_cast<BufferTable*>(memory))) {
    UnmapMemory(memory, sizeof(BufferTable));
  }
  return process_table;
}

// See SharedBufferHeader::is_in_use.
void SetInUse(SharedBuffer& buffer, bool is_in_use) {
  if (buffer.header == nullptr) return;
  buffer.header->is_in_use = is_in_use ? 1 : 0;
  if (buffer.header->is_revoked) buffer.Discard();
}

// Returns the buffer's lock if it is idle and satisfies `is_suitable`.
template <typename Predicate>
BufferLock FindIdleBuffer(Predicate is_suitable) {
  for (SharedBuffer& buffer : GetBuffers()) {
    BufferLock lock = TryLockIdleBuffer(buffer);
    if (!lock || buffer.HasCurrentWindow() || !is_suitable(buffer)) continue;
    buffer.window = {};
    return lock;
  }
  return nullptr;
}

BufferLock AddBuffer(BufferTable& table) {
  std::size_t count = table.used_count;
  while (count < table.buffers.size()) {
    if (!table.used_count.compare_exchange_weak(count, count + 1)) continue;
    BufferLock lock = TryLockIdleBuffer(table.buffers[count]);
    if (lock && lock->window.size == 0) return lock;
  }
  return nullptr;
}

// Returns -1 on failure.
int CreateSealedMemory(std::size_t size) {
  // Past this limit ftruncate would raise SIGXFSZ.
  rlimit limit{};
  if (::getrlimit(RLIMIT_FSIZE, &limit) != 0 || size > limit.rlim_cur) return -1;
  const int memory = ::memfd_create("stripeflow", MFD_CLOEXEC | MFD_ALLOW_SEALING);
  if (memory < 0) return -1;
  if (::ftruncate(memory, static_cast<off_t>(size)) == 0 &&
      ::syscall(SYS_fcntl, memory, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_SEAL) == 0) {
    return memory;
  }
  ::syscall(SYS_close, memory);
  return -1;
}

bool RegisterBuffer(SharedBuffer& buffer, int descriptor, std::uint64_t mount_key,
                    std::size_t capacity) {
  BufferRegistration registration{.capacity = capacity, .buffer_id = buffer.id};
  buffer.Discard();
  const int memory = CreateSealedMemory(sizeof(SharedBufferHeader) + capacity);
  if (memory < 0) return false;
  registration.descriptor = memory;
  void* address = nullptr;
  if (SendIoctl(descriptor, kRegisterBufferIoctl, &registration) == 0 &&
      registration.buffer_id != 0) {
    const std::size_t size = sizeof(SharedBufferHeader) + registration.capacity;
    address = MapMemory(size, PROT_READ | PROT_WRITE, MAP_SHARED, memory);
    if (address != nullptr) ::madvise(address, size, MADV_DONTFORK);
  }
  // The program sees no descriptor that it did not open.
  ::syscall(SYS_close, memory);
  if (address == nullptr) return false;
  buffer.header = static_cast<SharedBufferHeader*>(address);
  buffer.mount_key = mount_key;
  buffer.id = registration.buffer_id;
  buffer.requested_capacity = capacity;
  buffer.capacity = registration.capacity;
  SetInUse(buffer, true);
  return buffer.header != nullptr;
}

}  // namespace

void SharedBuffer::Discard() {
  if (header != nullptr) UnmapMemory(header, sizeof(SharedBufferHeader) + capacity);
  header = nullptr;
  mount_key = 0;
  id = 0;
  window = {};
}

bool SharedBuffer::HasCurrentWindow() const {
  return window.size != 0 && ReadMonotonicClock() < window.expiry && !header->is_window_revoked;
}

void BufferUnlocker::operator()(SharedBuffer* buffer) const {
  SetInUse(*buffer, false);
  buffer->is_locked = false;
}

BufferLock TryLockIdleBuffer(SharedBuffer& buffer) {
  if (buffer.is_locked.exchange(true)) return nullptr;
  SetInUse(buffer, true);
  return BufferLock(&buffer);
}

BufferLock AcquireBuffer(int descriptor, std::uint64_t mount_key, std::size_t size) {
  BufferTable* table = GetOrCreateTable();
  if (table == nullptr) return nullptr;
  const std::size_t capacity =
      std::bit_ceil(std::clamp(size, kMinBufferCapacity, kMaxBufferCapacity));
  BufferLock buffer = FindIdleBuffer([&](const SharedBuffer& candidate) {
    return candidate.mount_key == mount_key && candidate.requested_capacity >= capacity;
  });
  if (buffer || ReadMonotonicClock() < table->next_registration_time.load()) return buffer;

  buffer = FindIdleBuffer([&](const SharedBuffer& candidate) {
    return candidate.mount_key == mount_key || candidate.header == nullptr;
  });
  if (!buffer) buffer = AddBuffer(*table);
  if (!buffer || RegisterBuffer(*buffer, descriptor, mount_key, capacity)) return buffer;
  table->next_registration_time = ReadMonotonicClock() + kRegistrationRetryDelay;
  return nullptr;
}

std::span<SharedBuffer> GetBuffers() {
  BufferTable* table = process_table;
  if (table == nullptr) return {};
  return {table->buffers.data(), table->used_count};
}

}  // namespace stripeflow::preload
