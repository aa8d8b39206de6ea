#include "tools/file_system.h"

#include <filesystem>

namespace stripeflow {

Status FileAccess::WriteExtents(std::vector<WriteExtent> extents) {
  for (const WriteExtent& extent : extents) SF_RETURN_IF_ERROR(Write(extent.offset, extent.data));
  return {};
}

Status FileSystem::RemoveNames(std::span<const std::string> names, bool are_directories) {
  for (const std::string& name : names) {
    Status status = are_directories ? RemoveDirectory(name) : Unlink(name);
    if (!status.ok() && status.code() != ENOENT) return status;
  }
  return {};
}
namespace {

std::filesystem::path TrimTrailingSlashes(const std::string& path) {
  const std::size_t last_index = path.find_last_not_of('/');
  return last_index == std::string::npos ? path : path.substr(0, last_index + 1);
}

}  // namespace

std::optional<std::string> ParseClusterPath(std::string_view text) {
  if (!text.starts_with(kClusterPrefix)) return std::nullopt;
  return JoinPath("/", std::string(text.substr(kClusterPrefix.size())));
}

std::string JoinDisplayPath(const std::string& directory_path, const std::string& path) {
  return path == "." && !directory_path.empty() ? directory_path : JoinPath(directory_path, path);
}

std::string JoinPath(const std::string& directory, const std::string& name) {
  return std::filesystem::path(directory) / name;
}

std::string GetBaseName(const std::string& path) { return TrimTrailingSlashes(path).filename(); }

std::string GetParentPath(const std::string& path) {
  const std::string parent = TrimTrailingSlashes(path).parent_path();
  return parent.empty() ? "." : parent;
}

}  // namespace stripeflow
