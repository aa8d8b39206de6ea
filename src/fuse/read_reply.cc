#include "fuse/read_reply.h"

#include <sys/sysmacros.h>

#include <cinttypes>
#include <sstream>

#include "base/run_on_executor.h"
#include "fuse/caller.h"
#include "fuse/caller_intent.h"
#include "fuse/mount.h"
#include "fuse/page_drops.h"

namespace stripeflow::mount {
namespace {

// Only a concurrent change of the same bytes can use them up.
constexpr int kMaxStoreCount = 8;

// Bytes of the reply, and their address in the caller's process.
struct MappedPart {
  Extent source;
  std::uint64_t address = 0;
};

// Returns the address ranges of the writable shared mappings of files on `device`.
std::vector<Extent> ListSharedMappings(pid_t thread_id, dev_t device) {
  std::vector<Extent> mappings;
  std::istringstream lines(ReadMappingTable(thread_id));
  for (std::string line; std::getline(lines, line);) {
    std::uint64_t start = 0;
    std::uint64_t end = 0;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    const int field_count = std::sscanf(line.c_str(), "%" SCNx64 "-%" SCNx64 " %*cw%*cs %*x %x:%x",
                                        &start, &end, &major_number, &minor_number);
    if (field_count == 4 && makedev(major_number, minor_number) == device) {
      mappings.push_back({start, end - start});
    }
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

std::vector<MappedPart> ListMappedParts(pid_t thread_id, const ReadArguments& call,
                                        FileIdentity file, Extent extent) {
  std::vector<MappedPart> parts;
  const std::vector<Extent> mappings = ListSharedMappings(thread_id, file.device);
  std::optional<std::uint64_t> offset =
      mappings.empty() ? std::nullopt : FindStartOffset(thread_id, call, file);
  if (!offset) return parts;
  for (const iovec& buffer : call.buffers) {
    // Added to a file offset, modulo 2^64, it gives the address.
    const std::uint64_t base = reinterpret_cast<std::uintptr_t>(buffer.iov_base) - *offset;
    const std::uint64_t start_offset = std::max(*offset, extent.offset);
    const std::uint64_t end_offset = std::min(*offset += buffer.iov_len, extent.end());
    if (start_offset >= end_offset) continue;
    for (const Extent& mapping : mappings) {
      const std::uint64_t start = std::max(base + start_offset, mapping.offset);
      const std::uint64_t end = std::min(base + end_offset, mapping.end());
      if (start < end) parts.push_back({{start - base - extent.offset, end - start}, start});
    }
  }
  return parts;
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

Task<Status> StoreInMappings(Shard& shard, Request& request, FileIdentity file,
                             std::uint64_t offset, ByteView data) {
  const pid_t thread_id = request.caller().pid;
  const SystemCallInfo call = co_await WaitForSystemCall(shard, thread_id);
  if (!call.read) co_return Status();
  const auto list_parts = [=, arguments = *call.read] {
    return ListMappedParts(thread_id, arguments, file, {offset, data.size()});
  };
  const std::vector<MappedPart> parts =
      co_await RunOnExecutor(shard.loop(), shard.executor(), list_parts);
  if (parts.empty()) co_return Status();
  // The store cannot be cancelled, and must not outlast the call.
  request.SetInterruptPolicy(InterruptPolicy::kNever);
  auto store_parts = [=, copy = ByteVector(data.begin(), data.end())] {
    return StoreParts(thread_id, parts, copy);
  };
  co_return co_await RunOnExecutor(shard.loop(), shard.executor(), std::move(store_parts));
}

}  // namespace

Task<Status> ReplyToRead(Shard& shard, Request& request, FileId file, std::uint64_t offset,
                         ByteView data) {
  const auto reply = [&] { request.ReplyBytes(data); };
  if (ReplyUnlessPagesDropped(request.caller().pid, reply)) co_return Status();
  const FileIdentity identity{shard.mount().connection().device, file};
  SF_CO_RETURN_IF_ERROR(co_await StoreInMappings(shard, request, identity, offset, data));
  AcknowledgePageDrops(request.caller().pid);
  reply();
  co_return Status();
}

}  // namespace stripeflow::mount
