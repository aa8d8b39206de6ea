#include "mount_protocol/system_call.h"

#include <algorithm>
#include <array>

namespace stripeflow {

int ToErrno(const Status& error) {
  static constexpr std::array kVisibleCodes = {
      EACCES,  EBADF,     EDQUOT, EMLINK,       EEXIST, EFBIG,  EINTR,
      EINVAL,  EISDIR,    ELOOP,  ENAMETOOLONG, ENOENT, ENOLCK, ENOSPC,
      ENOTDIR, ENOTEMPTY, ENOTTY, EOPNOTSUPP,   EPERM,  EROFS,  ESTALE};
  return std::ranges::count(kVisibleCodes, error.code()) != 0 ? error.code() : EIO;
}

}  // namespace stripeflow
