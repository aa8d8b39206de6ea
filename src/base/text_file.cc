#include "base/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/durable_directory.h"
#include "base/file_descriptor.h"

namespace stripeflow {

Result<std::string> ReadTextFile(const std::string& path, std::size_t max_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError("cannot open " + path);
  std::string text;
  std::array<char, 16 * kKiB> buffer;
  while (text.size() <= max_size) {
    const ssize_t size = ::read(file.get(), buffer.data(), buffer.size());
    if (size == 0) return text;
    if (size < 0 && errno != EINTR) return MakeSystemError("cannot read " + path);
    if (size > 0) text.append(buffer.data(), size);
  }
  return MakeError(EFBIG, "{} is larger than max_size={}", path, max_size);
}

Status WriteTextFile(const std::string& path, std::string_view text, mode_t mode) {
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError("cannot create " + path);
  if (::fchmod(file.get(), mode) != 0 || !WriteFully(file.get(), AsBytes(text)) ||
      ::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    Status error = MakeSystemError("cannot write " + path);
    ::unlink(temporary_path.c_str());
    return error;
  }
  return SyncParentDirectory(path);
}

bool WriteFully(int descriptor, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::write(descriptor, bytes.data(), bytes.size());
    if (size < 0 && errno != EINTR) return false;
    if (size > 0) bytes = bytes.subspan(size);
  }
  return true;
}

}  // namespace stripeflow
