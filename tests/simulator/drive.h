#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulator/block_device.h"
#include "simulator/scheduler.h"
#include "store/open_store.h"

namespace stripeflow::simulator {

// The contents of a simulated Index.
struct IndexContents {
  std::map<std::string, std::string, std::less<>> entries;
  // For each batch since the last flush, the values that it replaced.
  std::vector<IndexBatch> undo_batches;
};

// Everything in a server's data directory. Copying it takes a snapshot.
struct DriveContents {
  BlockDevice log;
  IndexContents index;
  std::uint64_t allocated_size = 0;
  std::string membership_snapshot;
};

// The parts of a data directory that an incomplete restore takes from another copy.
struct DriveParts {
  bool superblock = false;
  bool segments = false;
  bool index = false;
};

// Returns `contents` with the `parts` of `source`.
DriveContents MixContents(DriveContents contents, const DriveContents& source, DriveParts parts);

struct DriveOptions {
  // Each operation takes a random time in this range, so operations complete out of order.
  Duration min_latency = 20us;
  Duration max_latency = 500us;
  // An operation that is due in the first `stall_duration` of a period ends after that time.
  Duration stall_period{};
  Duration stall_duration{};
  // Added to each job of the index.
  Duration index_latency{};
  // Shared by reads and writes. 0 is unlimited.
  std::uint64_t bytes_per_second = 0;
  // See Disk::HasUnwrittenExtents. It does not change the latency.
  bool has_unwritten_extents = false;
  // Allocating more gives ENOSPC.
  std::uint64_t capacity = std::numeric_limits<std::uint64_t>::max();
  // Whether the index keeps its updates in memory, as after a start on a full file system.
  bool is_index_read_only = false;
  // Reading a block with one of these offsets fails until the block is written.
  std::set<std::uint64_t> bad_block_offsets;
  // The probabilities of an error. A failed flush also drops the write cache.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double flush_error_probability = 0;
  double index_error_probability = 0;
};

// A server's data directory, which outlives the processes that open it, one at a time:
//
//   Drive drive(simulator);
//   auto store = simulator.RunTask(OpenStore(loop, drive.OpenDevices(loop), options));
//
// Destroying the devices is a process crash: writes in progress are torn, and the index loses a
// random suffix of its unflushed batches.
class Drive {
 public:
  explicit Drive(Scheduler& scheduler) : scheduler_(scheduler) {}

  // May be changed at any time.
  DriveOptions& options() { return options_; }
  // The drive and `loop` must outlive the result.
  StoreDevices OpenDevices(EventLoop& loop);

  // Assign a snapshot to roll the drive back, or {} to wipe it, while it is not open.
  DriveContents& contents() { return contents_; }
  // Loses, tears and reorders the unflushed writes. Call it after destroying the devices.
  void LosePower();
  // Flips one random bit of a durable block of the log, if there is one.
  void FlipRandomBit();

  std::uint64_t read_count() const { return read_count_; }
  std::uint64_t write_count() const { return write_count_; }
  std::uint64_t flush_count() const { return flush_count_; }

 private:
  friend class SimulatedDisk;

  Scheduler& scheduler_;
  DriveOptions options_;
  DriveContents contents_;
  std::uint64_t read_count_ = 0;
  std::uint64_t write_count_ = 0;
  std::uint64_t flush_count_ = 0;
};

}  // namespace stripeflow::simulator
