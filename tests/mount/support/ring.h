#pragma once

#include <linux/io_uring.h>
#include <sys/types.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/file_descriptor.h"

namespace stripeflow::test {

// Returns an entry for IORING_OP_READ or IORING_OP_WRITE.
io_uring_sqe MakeRingEntry(int opcode, int descriptor, off_t offset, std::span<const char> buffer);

// A small io_uring, which reuses the slots of its entries in rotation, like liburing.
class Ring {
 public:
  // `setup_flags` are IORING_SETUP_ constants.
  explicit Ring(unsigned slot_count = 2, unsigned setup_flags = 0);
  Ring(const Ring&) = delete;
  ~Ring();

  bool is_valid() const { return descriptor_.is_valid(); }
  // Gives `file` the index 0.
  bool RegisterFile(const FileDescriptor& file);
  // Submits `entries` with one system call.
  void Submit(const std::vector<io_uring_sqe>& entries);
  // Overwrites the submitted entries, as a program may.
  void ClearSlots();
  io_uring_cqe WaitForCompletion();
  // Returns the results of the entries since the previous call, in the order of their submission.
  std::vector<long> WaitForResults();
  long RunEntry(const io_uring_sqe& entry);

 private:
  std::uint32_t& GetField(std::uint32_t offset) const;

  io_uring_params parameters_{};
  FileDescriptor descriptor_;
  char* queues_ = nullptr;
  io_uring_sqe* slots_ = nullptr;
  std::size_t pending_count_ = 0;
};

}  // namespace stripeflow::test
