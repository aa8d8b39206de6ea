#pragma once

#include <list>

#include "simulator/drive.h"
#include "simulator/sequential_disk.h"

namespace stripeflow::simulator {

// The Disk of a Drive. It aborts if a buffer is misaligned, or changes during its write.
class SimulatedDisk final : public SequentialDisk {
 public:
  SimulatedDisk(EventLoop& loop, Drive& drive)
      : loop_(loop),
        drive_(drive),
        random_(drive.scheduler_.random()),
        initial_size_(drive.contents_.log.GetSize()) {}
  ~SimulatedDisk() override;

  void Read(std::uint64_t offset, std::vector<MutableByteView> buffers, Callback inspect,
            Completion on_done) override;
  void Write(std::uint64_t offset, std::vector<ByteView> buffers, Completion on_done) override;
  void Flush(Completion on_done) override;
  void Allocate(std::uint64_t offset, std::uint64_t size, Completion on_done) override;
  std::uint64_t GetInitialSize() const override { return initial_size_; }
  std::uint64_t GetAllocatedSize() const override { return drive_.contents_.allocated_size; }
  bool HasUnwrittenExtents() const override { return drive_.options().has_unwritten_extents; }

 private:
  struct Operation {
    explicit Operation(EventLoop& loop) : timer(loop) {}
    Timer timer;
    Completion on_done;
    // Of a write.
    std::uint64_t offset = 0;
    ByteVector data;
  };

  // Runs `execute` and then `on_done` once the drive has had time for `size` bytes.
  Operation& Schedule(std::size_t size, Function<Status(Operation&)> execute, Completion on_done);

  EventLoop& loop_;
  Drive& drive_;
  Random& random_;
  const std::uint64_t initial_size_;
  TimePoint idle_time_;
  std::list<Operation> operations_;
};

}  // namespace stripeflow::simulator
