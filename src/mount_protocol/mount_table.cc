#include "mount_protocol/mount_table.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <iterator>
#include <sstream>

#include "base/text_file.h"
#include "mount_protocol/shim_protocol.h"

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

MountIdentity ReadMountIdentity(const std::string& path) {
  struct statx attributes {};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, kStatxMountId, &attributes);
  return {makedev(attributes.stx_dev_major, attributes.stx_dev_minor), attributes.stx_mnt_id};
}

bool IsSameMount(const MountEntry& entry, const MountIdentity& identity) {
  if (entry.device != FormatDevice(identity.device)) return false;
  const MountIdentity topmost = ReadMountIdentity(entry.mount_point);
  return topmost.device != identity.device || topmost.id == identity.id;
}

std::string FormatDevice(dev_t device) {
  return fmt::format("{}:{}", major(device), minor(device));
}

}  // namespace stripeflow
