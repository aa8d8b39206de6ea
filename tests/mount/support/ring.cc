#include "mount/support/ring.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

namespace stripeflow::test {
namespace {

constexpr std::size_t kMappingSize = 4096;
constexpr unsigned kCompletionCount = 64;

void* MapRing(const FileDescriptor& ring, off_t offset) {
  return ::mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, ring.get(), offset);
}

}  // namespace

io_uring_sqe MakeRingEntry(int opcode, int descriptor, off_t offset, std::span<const char> buffer) {
  io_uring_sqe entry{};
  entry.opcode = opcode;
  entry.fd = descriptor;
  entry.off = offset;
  entry.addr = reinterpret_cast<std::uintptr_t>(buffer.data());
  entry.len = buffer.size();
  return entry;
}

Ring::Ring(unsigned slot_count, unsigned setup_flags)
    : parameters_{.cq_entries = kCompletionCount, .flags = setup_flags | IORING_SETUP_CQSIZE},
      descriptor_(static_cast<int>(::syscall(SYS_io_uring_setup, slot_count, &parameters_))) {
  if (!is_valid()) return;
  queues_ = static_cast<char*>(MapRing(descriptor_, IORING_OFF_SQ_RING));
  slots_ = static_cast<io_uring_sqe*>(MapRing(descriptor_, IORING_OFF_SQES));
}

Ring::~Ring() {
  if (!is_valid()) return;
  ::munmap(queues_, kMappingSize);
  ::munmap(slots_, kMappingSize);
}

bool Ring::RegisterFile(const FileDescriptor& file) {
  const int number = file.get();
  return ::syscall(SYS_io_uring_register, descriptor_.get(), IORING_REGISTER_FILES, &number, 1) ==
         0;
}

void Ring::Submit(const std::vector<io_uring_sqe>& entries) {
  const std::atomic_ref tail(GetField(parameters_.sq_off.tail));
  std::uint32_t position = tail;
  for (const io_uring_sqe& entry : entries) {
    const std::uint32_t index = position++ % parameters_.sq_entries;
    slots_[index] = entry;
    slots_[index].user_data = pending_count_++;
    GetField(parameters_.sq_off.array + index * sizeof(index)) = index;
  }
  tail = position;
  EXPECT_EQ(::syscall(SYS_io_uring_enter, descriptor_.get(), entries.size(), 0,
                      IORING_ENTER_SQ_WAKEUP, nullptr, 0),
            std::ssize(entries));
}

void Ring::ClearSlots() { std::fill_n(slots_, parameters_.sq_entries, io_uring_sqe{}); }

io_uring_cqe Ring::WaitForCompletion() {
  const auto* const completions =
      reinterpret_cast<io_uring_cqe*>(queues_ + parameters_.cq_off.cqes);
  const std::atomic_ref head(GetField(parameters_.cq_off.head));
  const std::atomic_ref tail(GetField(parameters_.cq_off.tail));
  while (head == tail)
    ::syscall(SYS_io_uring_enter, descriptor_.get(), 0, 1, IORING_ENTER_GETEVENTS, nullptr, 0);
  const io_uring_cqe completion = completions[head % kCompletionCount];
  ++head;
  --pending_count_;
  return completion;
}

std::vector<long> Ring::WaitForResults() {
  std::vector<long> results(pending_count_);
  while (pending_count_ != 0) {
    const io_uring_cqe completion = WaitForCompletion();
    results[completion.user_data] = completion.res;
  }
  return results;
}

long Ring::RunEntry(const io_uring_sqe& entry) {
  Submit({entry});
  return WaitForResults().back();
}

std::uint32_t& Ring::GetField(std::uint32_t offset) const {
  return *reinterpret_cast<std::uint32_t*>(queues_ + offset);
}

}  // namespace stripeflow::test
