#pragma once

#include "protocol/meta_namespace_messages.h"

namespace stripeflow {

struct RemoveFilesReply {
  // The names that exist and were not removed, in increasing order.
  std::vector<std::uint32_t> skipped_indexes;
  // A `max_revision` for later requests, which covers the changes before this one.
  Revision revision = 0;
  SF_FIELDS(skipped_indexes, revision)
};

// Unlinks `names` of `directory` in one transaction, without a check of permissions. It skips
// directories, files with further links, and those that were created, renamed or truncated after
// `max_revision`, so a delayed request removes nothing that is newer than it. EPROTONOSUPPORT
// unless kFormatVersion is active.
struct RemoveFilesRequest {
  static constexpr MessageType kType = 350;
  static constexpr std::uint32_t kFormatVersion = 9;
  static constexpr std::size_t kMaxNameCount = 64;
  using Reply = RemoveFilesReply;
  FileId directory = 0;
  std::vector<std::string> names;
  Revision max_revision = 0;
  RequestId request_id;
  SF_FIELDS(directory, names, max_revision, request_id)
};

}  // namespace stripeflow
