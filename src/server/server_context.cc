#include "server/server_context.h"

namespace stripeflow {

Task<Status> ServerContext::WaitUntilProven(FileId file, Duration timeout) const {
  return redundancy.WaitUntilProven(file, loop.Now() + timeout);
}

Status ServerContext::CheckFragment(const Fragment& fragment) const {
  SF_RETURN_IF_ERROR(ValidateFragment(fragment, chunk_size));
  if (fragment.tag != 0) return MakeError(EINVAL, "fragment tag={} is not 0", fragment.tag);
  return fragment.home == server_id ? versions.CheckWritable(fragment.version) : Status();
}

Status ServerContext::CheckMark(const SizeMark& mark) const {
  if (mark.end > kMaxFileSize) {
    return MakeError(EFBIG, "size mark end={} exceeds {}", mark.end, kMaxFileSize);
  }
  return mark.home == server_id ? versions.CheckIssued(mark.version) : Status();
}

}  // namespace stripeflow
