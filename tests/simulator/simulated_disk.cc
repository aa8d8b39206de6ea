#include "simulator/simulated_disk.h"

#include <algorithm>
#include <cstring>

namespace stripeflow::simulator {
namespace {

// Returns the total size.
template <typename View>
std::size_t CheckBuffers(const std::vector<View>& buffers) {
  SF_CHECK(buffers.size() <= Disk::kMaxBufferCount);
  std::size_t size = 0;
  for (const View& buffer : buffers) {
    SF_CHECK(reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockSize == 0);
    SF_CHECK(buffer.size() % kBlockSize == 0);
    size += buffer.size();
  }
  return size;
}

ByteVector Concatenate(const std::vector<ByteView>& buffers) {
  ByteVector data;
  data.reserve(CheckBuffers(buffers));
  for (const ByteView buffer : buffers) data.insert(data.end(), buffer.begin(), buffer.end());
  return data;
}

}  // namespace

SimulatedDisk::~SimulatedDisk() {
  for (const Operation& operation : operations_) {
    drive_.contents_.log.WritePartially(operation.offset, operation.data, random_);
  }
}

void SimulatedDisk::Read(std::uint64_t offset, std::vector<MutableByteView> buffers,
                         Callback inspect, Completion on_done) {
  ++drive_.read_count_;
  const std::size_t size = CheckBuffers(buffers);
  auto execute = [this, offset, size, buffers = std::move(buffers),
                  inspect = std::move(inspect)](Operation&) mutable -> Status {
    if (random_.Draw(drive_.options_.read_error_probability)) {
      return MakeSystemError("read", random_.Choose({EIO, ENOLINK, ETIMEDOUT, EAGAIN, EUCLEAN}));
    }
    const std::set<std::uint64_t>& bad_offsets = drive_.options_.bad_block_offsets;
    if (bad_offsets.lower_bound(offset) != bad_offsets.lower_bound(offset + size)) {
      return MakeSystemError("read", ENODATA);
    }
    for (const MutableByteView buffer : buffers) {
      drive_.contents_.log.Read(offset, buffer);
      offset += buffer.size();
    }
    inspect();
    return {};
  };
  Schedule(size, std::move(execute), std::move(on_done));
}

void SimulatedDisk::Write(std::uint64_t offset, std::vector<ByteView> buffers, Completion on_done) {
  ++drive_.write_count_;
  ByteVector data = Concatenate(buffers);
  auto execute = [this, buffers = std::move(buffers)](Operation& write) -> Status {
    const bool are_buffers_unchanged = AsString(Concatenate(buffers)) == AsString(write.data);
    SF_CHECK(are_buffers_unchanged);
    if (random_.Draw(drive_.options_.write_error_probability)) {
      drive_.contents_.log.WritePartially(write.offset, write.data, random_);
      return MakeSystemError("write", EIO);
    }
    drive_.contents_.log.Write(write.offset, write.data);
    std::set<std::uint64_t>& bad_offsets = drive_.options_.bad_block_offsets;
    bad_offsets.erase(bad_offsets.lower_bound(write.offset),
                      bad_offsets.lower_bound(write.offset + write.data.size()));
    return {};
  };
  Operation& write = Schedule(data.size(), std::move(execute), std::move(on_done));
  write.offset = offset;
  write.data = std::move(data);
}

void SimulatedDisk::Flush(Completion on_done) {
  ++drive_.flush_count_;
  auto execute = [this, write_id = drive_.contents_.log.last_write_id()](Operation&) -> Status {
    if (random_.Draw(drive_.options_.flush_error_probability)) {
      drive_.contents_.log.DropWriteCache(random_);
      return MakeSystemError("flush", EIO);
    }
    drive_.contents_.log.Flush(write_id);
    return {};
  };
  Schedule(0, std::move(execute), std::move(on_done));
}

void SimulatedDisk::Allocate(std::uint64_t offset, std::uint64_t size, Completion on_done) {
  auto execute = [this, end = offset + size](Operation&) -> Status {
    std::uint64_t& allocated_size = drive_.contents_.allocated_size;
    if (end > std::max(allocated_size, drive_.options_.capacity)) {
      return MakeSystemError("allocate", ENOSPC);
    }
    allocated_size = std::max(allocated_size, end);
    return {};
  };
  Schedule(0, std::move(execute), std::move(on_done));
}

SimulatedDisk::Operation& SimulatedDisk::Schedule(std::size_t size,
                                                  Function<Status(Operation&)> execute,
                                                  Completion on_done) {
  const DriveOptions& options = drive_.options_;
  TimePoint end_time = loop_.Now();
  if (options.bytes_per_second != 0) {
    idle_time_ = std::max(idle_time_, end_time) + Duration(1s) * size / options.bytes_per_second;
    end_time = idle_time_;
  }
  end_time += random_.GenerateBetween(options.min_latency,
                                      std::max(options.min_latency, options.max_latency));
  if (options.stall_period != Duration()) {
    const Duration phase = end_time.time_since_epoch() % options.stall_period;
    end_time += std::max(options.stall_duration - phase, Duration());
  }

  const auto operation = operations_.emplace(operations_.end(), loop_);
  operation->on_done = std::move(on_done);
  operation->timer.StartAt(end_time, [this, operation, execute = std::move(execute)] {
    std::list<Operation> finished;  // `on_done` may destroy this disk.
    finished.splice(finished.end(), operations_, operation);
    operation->on_done(execute(*operation));
  });
  return *operation;
}

}  // namespace stripeflow::simulator
