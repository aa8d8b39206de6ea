#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "store/store.h"
#include "store/store_options.h"

namespace stripeflow {

struct DirectoryStore {
  // Holds the directory's exclusive lock until it is destroyed.
  std::unique_ptr<Store> store;
  // Identifies the lock: host boot id, device and inode. If an earlier process had the same value,
  // that process has exited. A copy of the directory has another value.
  std::string lock_id;
};

// Creates `directory` if needed, locks it and recovers its store. It blocks the loop while it opens
// the files, so call it before serving. EBUSY: another process holds the lock. See also OpenStore.
Task<Result<DirectoryStore>> OpenDataDirectory(EventLoop& loop, std::filesystem::path directory,
                                               StoreOptions options);

}  // namespace stripeflow
