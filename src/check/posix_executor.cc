#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "base/file_descriptor.h"
#include "check/byte_toggler.h"
#include "check/executor.h"
#include "check/open_file_table.h"

namespace stripeflow::check {
namespace {

Result<std::uint64_t> ToResult(const char* function, std::int64_t value) {
  if (value < 0) return MakeSystemError(function);
  return value;
}

Result<std::uint64_t> Write(int descriptor, std::uint64_t offset, std::string_view data) {
  // A short write is continued, so that it reports its error.
  do {
    SF_ASSIGN_OR_RETURN(
        const std::uint64_t count,
        ToResult("pwrite", ::pwrite(descriptor, data.data(), data.size(), off_t(offset))));
    data.remove_prefix(count);
    offset += count;
  } while (!data.empty());
  return 0;
}

// A short read means the end of the file or an error of a later part. The next read tells which.
Result<std::uint64_t> Read(int descriptor, std::uint64_t offset, std::string& buffer) {
  std::uint64_t total_count = 0;
  while (total_count < buffer.size()) {
    SF_ASSIGN_OR_RETURN(
        const std::uint64_t count,
        ToResult("pread", ::pread(descriptor, buffer.data() + total_count,
                                  buffer.size() - total_count, off_t(offset + total_count))));
    if (count == 0) break;
    total_count += count;
  }
  return total_count;
}

Result<std::uint64_t> CallFile(int descriptor, const Call& call, std::string& buffer) {
  struct stat status {};
  switch (call.kind) {
    case CallKind::kWrite:
      return Write(descriptor, call.ranges.at(0).offset, buffer);
    case CallKind::kRead:
      return Read(descriptor, call.ranges.at(0).offset, buffer);
    case CallKind::kGetSize:
      SF_RETURN_IF_ERROR(ToResult("fstat", ::fstat(descriptor, &status)));
      return status.st_size;
    case CallKind::kTruncate:
      return ToResult("ftruncate", ::ftruncate(descriptor, off_t(call.size)));
    case CallKind::kExtend:
      return ToResult("fallocate", ::fallocate(descriptor, 0, off_t(call.size - 1), 1));
    default:
      return 0;
  }
}

Result<FileDescriptor> OpenFile(const std::string& path, const Call& call) {
  const int flags = O_RDWR | O_CLOEXEC | (call.kind == CallKind::kCreate ? O_CREAT : 0);
  FileDescriptor file(::open(path.c_str(), flags, 0644));
  if (!file.is_valid()) return MakeSystemError("open");
  return file;
}

class PosixExecutor final : public Executor {
 public:
  explicit PosixExecutor(std::string mount_path) : mount_path_(std::move(mount_path)) {}

  Outcome Execute(const Call& call) override {
    std::string buffer = CreateBuffer(call);
    std::jthread toggler = StartByteToggler(call, buffer);
    const Result<std::uint64_t> value = Dispatch(call, buffer);
    toggler = {};
    files_.NoteResult(call, value.status().code());
    return MakeOutcome(call, value, std::move(buffer));
  }

 private:
  Result<std::uint64_t> Dispatch(const Call& call, std::string& buffer) {
    const std::string path = mount_path_ + call.path;
    switch (call.kind) {
      case CallKind::kRename:
        return ToResult("rename", ::rename(path.c_str(), (mount_path_ + call.target_path).c_str()));
      case CallKind::kUnlink:
        return ToResult("unlink", ::unlink(path.c_str()));
      case CallKind::kMakeDirectory:
        return ToResult("mkdir", ::mkdir(path.c_str(), 0755));
      case CallKind::kRemoveDirectory:
        return ToResult("rmdir", ::rmdir(path.c_str()));
      default:
        break;
    }
    SF_ASSIGN_OR_RETURN(const auto file,
                        files_.GetFile(call, [&] { return OpenFile(path, call); }));
    return CallFile(file->get(), call, buffer);
  }

  const std::string mount_path_;
  OpenFileTable<FileDescriptor> files_;
};

}  // namespace

std::unique_ptr<Executor> CreatePosixExecutor(std::string mount_path) {
  return std::make_unique<PosixExecutor>(std::move(mount_path));
}

}  // namespace stripeflow::check
