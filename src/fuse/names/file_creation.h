#pragma once

#include <sys/types.h>

#include <optional>

#include "base/async.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// An open whose create request has its reply, until the getattr request of the same system call.
// Only the shard of the file may access it.
struct FileCreation {
  FileCreation(EventLoop& owner_loop, pid_t creator_id)
      : thread_id(creator_id), finished(owner_loop) {}

  const pid_t thread_id;
  // The committed file, or the error for the open. Until it is set, the file may not exist.
  std::optional<Result<FileInfo>> outcome;
  Condition finished;
};

}  // namespace stripeflow::mount
