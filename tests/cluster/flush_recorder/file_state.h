#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <set>
#include <sstream>
#include <string>

namespace stripeflow::test {

// Returns one line with what fsync makes durable: the attributes, and a file's size or a
// directory's entries.
inline std::string DescribeFileState(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return "missing";
  std::ostringstream state;
  state << "inode=" << status.st_ino << " mode=" << status.st_mode
        << " mtime=" << status.st_mtim.tv_sec << '.' << status.st_mtim.tv_nsec;
  if (S_ISDIR(status.st_mode)) {
    std::set<std::filesystem::path> names;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
      names.insert(entry.path().filename());
    }
    for (const std::filesystem::path& name : names) state << ' ' << name;
  } else {
    state << " size=" << status.st_size;
  }
  return state.str() + '\n';
}

}  // namespace stripeflow::test
