#include "fuse/callers/descriptor_snapshot.h"

#include <algorithm>

#include "mount_protocol/process_tree.h"

namespace stripeflow::mount {

std::optional<DescriptorSnapshot> DescriptorSnapshot::Take(pid_t process_id, pid_t thread_id,
                                                           dev_t device, FileId file) {
  DescriptorSnapshot snapshot(process_id, device, file);
  std::error_code error;
  const std::string directory = fmt::format("/proc/{}/task/{}/fd", process_id, thread_id);
  for (const int descriptor : ListNumbers(directory, error)) {
    if (snapshot.RefersToFile(thread_id, descriptor) == true) {
      snapshot.descriptors_.push_back(descriptor);
    }
  }
  if (error || snapshot.descriptors_.empty()) return std::nullopt;
  return snapshot;
}

bool DescriptorSnapshot::HasClosedAny() const {
  if (!IsClosedInThread(process_id_)) return false;
  // A thread that has exited shows no descriptors, even the first one.
  const std::string directory = fmt::format("/proc/{}/task", process_id_);
  std::error_code error;
  const std::vector<int> thread_ids = ListNumbers(directory, error);
  if (error) return error == std::errc::no_such_file_or_directory;
  const auto is_closed = [this](pid_t thread_id) { return IsClosedInThread(thread_id); };
  // A new thread may have replaced those that were listed.
  return std::ranges::all_of(thread_ids, is_closed) && ListNumbers(directory, error) == thread_ids;
}

std::optional<bool> DescriptorSnapshot::RefersToFile(pid_t thread_id, int descriptor) const {
  const std::string path =
      fmt::format("/proc/{}/task/{}/fd/{}", process_id_, thread_id, descriptor);
  const Result<FileIdentity> file = ReadFileIdentity(path);
  if (file.ok()) return *file == FileIdentity{device_, file_};
  return file.status().code() == ENOENT ? std::optional(false) : std::nullopt;
}

bool DescriptorSnapshot::IsClosedInThread(pid_t thread_id) const {
  return std::ranges::any_of(
      descriptors_, [&](int descriptor) { return RefersToFile(thread_id, descriptor) == false; });
}

}  // namespace stripeflow::mount
