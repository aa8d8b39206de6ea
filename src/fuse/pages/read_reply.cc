#include "fuse/pages/read_reply.h"

#include <sys/sysmacros.h>

#include <cinttypes>
#include <sstream>

#include "base/run_on_executor.h"
#include "fuse/async_io/waiting_call.h"
#include "fuse/callers/caller.h"
#include "fuse/io_uring/ring_entries.h"
#include "fuse/mount.h"
#include "fuse/pages/page_drops.h"

namespace stripeflow::mount {
namespace {

// Only a concurrent change of the same bytes can use them up.
constexpr int kMaxStoreCount = 8;
constexpr Duration kDropPollInterval = 1ms;

// Bytes of the reply, and their address in the caller's process.
struct MappedPart {
  Extent source;
  std::uint64_t address = 0;
};

// The writable shared mappings that a process has of this mount's files, and of those of the
// other mounts in the MappingRegistry.
struct SharedMappings {
  std::vector<Extent> address_ranges;
  std::set<FileId> files;  // Of this mount.
  bool is_known = false;   // Otherwise the mount has no ptrace access to the process.
  bool has_other_mount = false;
  bool has_other_loss = false;  // See MappingRegistry::HasLostPages.
  bool has_io_uring = false;    // The process also maps a ring.
};

SharedMappings ListSharedMappings(pid_t thread_id, dev_t device, const MappingRegistry& registry) {
  SharedMappings mappings;
  std::istringstream lines(ReadMappingTable(thread_id));
  for (std::string line; std::getline(lines, line);) {
    std::uint64_t start = 0;
    std::uint64_t end = 0;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    FileId file = 0;
    const int field_count =
        std::sscanf(line.c_str(), "%" SCNx64 "-%" SCNx64 " %*cw%*cs %*x %x:%x %" SCNu64, &start,
                    &end, &major_number, &minor_number, &file);
    mappings.is_known = true;
    mappings.has_io_uring |= line.ends_with("[io_uring]");
    if (field_count != 5) continue;
    if (const dev_t mapped_device = makedev(major_number, minor_number); mapped_device == device) {
      mappings.files.insert(file);
    } else if (registry.IsOtherMount(mapped_device)) {
      mappings.has_other_mount = true;
      mappings.has_other_loss |= registry.HasLostPages(mapped_device);
    } else {
      continue;
    }
    mappings.address_ranges.push_back({start, end - start});
  }
  return mappings;
}

// Returns the file offset at which `call` starts, or nullopt unless it reads `file`.
std::optional<std::uint64_t> FindStartOffset(pid_t thread_id, const ReadArguments& call,
                                             FileIdentity file) {
  // The kernel moves the file offset only when the call ends.
  const std::optional<std::uint64_t> offset = ReadFileOffset(thread_id, call.descriptor, file);
  if (offset && call.offset >= 0) return call.offset;
  return offset;
}

// Returns nullopt unless `call` reads all of `extent`.
std::optional<std::vector<MappedPart>> ListMappedParts(pid_t thread_id, const ReadArguments& call,
                                                       FileIdentity file, Extent extent,
                                                       const SharedMappings& mappings) {
  std::vector<MappedPart> parts;
  std::optional<std::uint64_t> offset = FindStartOffset(thread_id, call, file);
  if (!offset || *offset > extent.offset) return std::nullopt;
  for (const iovec& buffer : call.buffers) {
    // Added to a file offset, modulo 2^64, it gives the address.
    const std::uint64_t base = reinterpret_cast<std::uintptr_t>(buffer.iov_base) - *offset;
    const std::uint64_t start_offset = std::max(*offset, extent.offset);
    const std::uint64_t end_offset = std::min(*offset += buffer.iov_len, extent.end());
    if (start_offset >= end_offset) continue;
    for (const Extent& mapping : mappings.address_ranges) {
      const std::uint64_t start = std::max(base + start_offset, mapping.offset);
      const std::uint64_t end = std::min(base + end_offset, mapping.end());
      if (start < end) parts.push_back({{start - base - extent.offset, end - start}, start});
    }
  }
  return *offset >= extent.end() ? std::optional(parts) : std::nullopt;
}

// The kernel pins each page for this store too, so it is verified.
Status StoreParts(pid_t thread_id, const std::vector<MappedPart>& parts, ByteView data) {
  const std::string path = fmt::format("/proc/{}/mem", thread_id);
  const FileDescriptor memory(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  for (const MappedPart& part : parts) {
    const ByteView expected = data.subspan(part.source.offset, part.source.size);
    const auto address = static_cast<off_t>(part.address);
    const ssize_t size = std::ssize(expected);
    ByteVector stored(size);
    for (int count = 0; count < kMaxStoreCount; ++count) {
      if (::pwrite(memory.get(), expected.data(), size, address) != size ||
          ::pread(memory.get(), stored.data(), size, address) != size) {
        return MakeError(EIO, "cannot store size={} in the shared mapping at address={:#x}", size,
                         address);
      }
      if (std::ranges::equal(stored, expected)) break;
    }
  }
  return {};
}

// Whether a submission entry of the process, which may have completed, reads into `mappings`.
bool HasRingReadInto(pid_t thread_id, const SharedMappings& mappings) {
  const auto is_mapped = [&](std::uint64_t address, std::uint64_t size) {
    return std::ranges::any_of(mappings.address_ranges, [&](Extent range) {
      return address < range.end() && range.offset < address + size;
    });
  };
  return std::ranges::any_of(ReadRingEntries(thread_id), [&](const io_uring_sqe& entry) {
    if (entry.opcode == IORING_OP_READ) return is_mapped(entry.addr, entry.len);
    return entry.opcode == IORING_OP_READV &&
           std::ranges::any_of(ReadBufferList(thread_id, entry.addr, entry.len), [&](iovec buffer) {
             return is_mapped(reinterpret_cast<std::uintptr_t>(buffer.iov_base), buffer.iov_len);
           });
  });
}

// What /proc tells about the memory that a request fills.
struct Destination {
  SharedMappings mappings;
  // Of the reads in the system call that may have made the request.
  std::size_t candidate_count = 0;
  std::vector<MappedPart> parts;  // Of all those reads.
  bool has_ring_read = false;     // See HasRingReadInto.
};

Destination FindDestination(pid_t thread_id, const SystemCallInfo& call, FileIdentity file,
                            Extent extent, const SharedMappings& mappings) {
  Destination destination{mappings};
  for (const ReadArguments& read : ListReads(thread_id, call)) {
    if (const auto parts = ListMappedParts(thread_id, read, file, extent, destination.mappings)) {
      ++destination.candidate_count;
      destination.parts.insert(destination.parts.end(), parts->begin(), parts->end());
    }
  }
  destination.has_ring_read = mappings.has_io_uring && !mappings.files.empty() &&
                              destination.candidate_count == 0 &&
                              HasRingReadInto(thread_id, destination.mappings);
  return destination;
}

bool MayBeRingReadIntoMapping(const SystemCallInfo& call, const Destination& destination,
                              bool has_page_loss) {
  // No entry shows a provided buffer, and the program may have reused the request's entry.
  if (!destination.has_ring_read && (!has_page_loss || destination.candidate_count != 0))
    return false;
  if (call.repeats_after_eagain || call.is_io_uring_thread) return true;
  // A linked operation starts at its thread's next return to user mode, from whatever call.
  return call.kind != CallKind::kUnreadable && !call.may_read_into_kernel;
}

// The request's entry is unknown, but after EAGAIN the kernel pins it again.
Task<Status> RepeatIoUringRead(Shard& shard, Request& request, const SystemCallInfo& call,
                               const std::set<FileId>& files) {
  const pid_t thread_id = request.caller().pid;
  const Status error =
      MakeError(EIO, "a mapping of pid={} lost pages during its io_uring read", thread_id);
  if (call.is_io_uring_thread && ResumePageDrops(thread_id)) co_return error;
  const TimePoint deadline = shard.link().GetDeadline();
  while (!SuspendPageDrops(thread_id, files)) {
    if (shard.loop().Now() >= deadline) co_return error;
    co_await SleepFor(shard.loop(), kDropPollInterval);
  }
  AcknowledgePageDrops(thread_id);
  request.ReplyStatus(EAGAIN);
  co_return Status();
}

Task<Status> StoreInMappings(Shard& shard, Request& request, const Destination& destination,
                             ByteView data) {
  if (destination.parts.empty()) co_return Status();
  // The program may have reused the memory of a read that has completed.
  if (destination.candidate_count > 1) {
    co_return MakeError(
        EIO, "a mapping lost pages during an io_submit with count={} reads of the same bytes",
        destination.candidate_count);
  }
  // The store cannot be cancelled, and must not outlast the call.
  request.SetInterruptPolicy(InterruptPolicy::kNever);
  auto store_parts = [thread_id = request.caller().pid, parts = destination.parts,
                      copy = ByteVector(data.begin(), data.end())] {
    return StoreParts(thread_id, parts, copy);
  };
  co_return co_await RunOnExecutor(shard.loop(), shard.executor(), std::move(store_parts));
}

// For a read whose destination is unknown. It may have pinned pages before a loss that ended before
// its request arrived, which the next msync of those pages reports.
Status AcceptUncheckedRead(pid_t thread_id, const SharedMappings& mappings, bool has_page_loss) {
  if (has_page_loss) {
    return MakeError(EIO,
                     "a shared mapping has lost its pages, and the mount cannot tell whether the "
                     "read of pid={} fills them",
                     thread_id);
  }
  if (!mappings.is_known) RecordUncheckedRead();
  for (const FileId file : mappings.files) RecordUncheckedRead(file);
  return {};
}

}  // namespace

Task<Status> ReplyToRead(Shard& shard, Request& request, ReadCall& read, ByteView data) {
  const pid_t thread_id = request.caller().pid;
  const auto send_data = [&] {
    RingOffsetGuard::FinishTransfer(read.ring_transfer, data.size());
    request.ReplyBytes(data);
  };
  // This mount does not see when another one drops pages.
  const MappingRegistry& registry = shard.mount().mapping_registry();
  // All threads outside the mount's PID namespace share their acknowledgements.
  const auto has_page_loss = [&] { return HasPageLossSince(read.page_loss_count); };
  if (!registry.HasOtherMount() && !has_page_loss() &&
      ReplyUnlessPagesDropped(thread_id, send_data))
    co_return Status();
  const FileIdentity file{shard.mount().connection().device, read.file};
  const auto list_mappings = [thread_id, file, &registry] {
    return ListSharedMappings(thread_id, file.device, registry);
  };
  const SharedMappings mappings =
      co_await RunOnExecutor(shard.loop(), shard.executor(), list_mappings);
  const auto reply = [&] {
    // With AsyncIo, another read of the thread may have pinned its pages before the drop.
    if (shard.mount().async_io() == nullptr || mappings.address_ranges.empty())
      AcknowledgePageDrops(thread_id);
    send_data();
  };
  if (!mappings.is_known) {
    if (!has_page_loss() && ReplyUnlessPagesDropped(thread_id, send_data)) co_return Status();
    SF_CO_RETURN_IF_ERROR(AcceptUncheckedRead(thread_id, mappings, has_page_loss()));
  }
  if (mappings.address_ranges.empty()) {
    reply();
    co_return Status();
  }
  if (!mappings.has_other_mount && ReplyUnlessPagesDropped(thread_id, send_data))
    co_return Status();
  const SystemCallInfo call = co_await WaitForTransferCall(shard, thread_id);
  const auto find_destination = [thread_id, call, file, mappings,
                                 extent = Extent{read.extent.offset, data.size()}] {
    return FindDestination(thread_id, call, file, extent, mappings);
  };
  const Destination destination =
      co_await RunOnExecutor(shard.loop(), shard.executor(), find_destination);
  if (destination.candidate_count == 0 && !call.may_read_into_kernel &&
      (mappings.has_other_loss || call.kind == CallKind::kUnreadable)) {
    SF_CO_RETURN_IF_ERROR(
        AcceptUncheckedRead(thread_id, mappings, mappings.has_other_loss || has_page_loss()));
  }
  if (MayBeRingReadIntoMapping(call, destination, has_page_loss())) {
    if (ReplyUnlessPagesDropped(thread_id, destination.mappings.files, reply)) co_return Status();
    RingOffsetGuard::FinishTransfer(read.ring_transfer, 0);
    co_return co_await RepeatIoUringRead(shard, request, call, destination.mappings.files);
  }
  SF_CO_RETURN_IF_ERROR(co_await StoreInMappings(shard, request, destination, data));
  reply();
  co_return Status();
}

}  // namespace stripeflow::mount
