#include "cluster/creation_permit.h"

#include <unistd.h>

#include "base/durable_directory.h"
#include "base/text_file.h"
#include "config/options.h"

namespace stripeflow {
namespace {

constexpr const char* kPermitPath = "/creation-permit";

}  // namespace

Status WriteCreationPermit(const std::string& certificate_directory, std::size_t server_count) {
  return WriteTextFile(certificate_directory + kPermitPath, std::to_string(server_count));
}

Status ConsumeCreationPermit(const std::string& certificate_directory,
                             std::size_t empty_server_count) {
  const std::string path = certificate_directory + kPermitPath;
  const Result<std::string> text = ReadTextFile(path);
  if (text.status().code() == ENOENT) return {ENOENT, "this service has no permit to create one"};
  SF_RETURN_IF_ERROR(text);
  const Result<std::uint64_t> server_count = ParseUnsigned(*text);
  SF_RETURN_IF_ERROR(server_count.status().WithContext(path));
  if (empty_server_count < *server_count) {
    return MakeError(EAGAIN, "only {} of its {} storage servers have started", empty_server_count,
                     *server_count);
  }
  return RemoveCreationPermit(certificate_directory);
}

Status RemoveCreationPermit(const std::string& certificate_directory) {
  const std::string path = certificate_directory + kPermitPath;
  if (::unlink(path.c_str()) != 0) return MakeSystemError("this service cannot remove " + path);
  return SyncParentDirectory(path);
}

}  // namespace stripeflow
