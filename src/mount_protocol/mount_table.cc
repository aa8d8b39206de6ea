#include "mount_protocol/mount_table.h"

#include <sys/sysmacros.h>

#include <iterator>
#include <sstream>

#include "base/text_file.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxMountTableSize = std::size_t{256} << 20;

// The kernel writes white space and backslashes as a backslash and three octal digits.
std::string UnescapePath(std::string path) {
  for (auto index = path.find('\\'); index != std::string::npos; index = path.find('\\', index + 1))
    path.replace(index, 4, 1, static_cast<char>(std::stoi(path.substr(index + 1, 3), nullptr, 8)));
  return path;
}

}  // namespace

Result<std::vector<MountEntry>> ListMounts() {
  SF_ASSIGN_OR_RETURN(const std::string table,
                      ReadTextFile("/proc/self/mountinfo", kMaxMountTableSize));
  std::vector<MountEntry> mounts;
  std::istringstream lines(table);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream stream(line);
    // The line ends with the type, the source and the options: see proc(5).
    const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
    if (fields.end()[-3] != "fuse.stripeflow") continue;
    const std::string& options = fields.back();
    const std::size_t owner_index = options.find('=', options.find("user_id=")) + 1;
    mounts.push_back({fields[2], fields[3], UnescapePath(fields[4]), fields.end()[-2],
                      static_cast<uid_t>(std::stoul(options.substr(owner_index))),
                      options.find("allow_other") != std::string::npos});
  }
  return mounts;
}

std::string FormatDevice(dev_t device) {
  return fmt::format("{}:{}", major(device), minor(device));
}

}  // namespace stripeflow
