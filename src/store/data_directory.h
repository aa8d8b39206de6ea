#pragma once

#include <filesystem>
#include <memory>
#include <optional>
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

// The server whose records may be given up, because parity repairs them or the operator accepts
// it.
struct LossPermit {
  std::uint64_t cluster_id = 0;
  ServerId server_id = 0;
};

// Returns the segment size of the log in `directory`, which may be in use, or 0 if it has no
// readable superblock.
std::uint32_t ReadSegmentSize(const std::filesystem::path& directory);

// Creates `directory` if needed, locks it and recovers its store. It blocks the loop while it opens
// the files, so call it before serving. EBUSY: another process holds the lock. See also OpenStore.
//
// If the file system has no space for the index, the store refuses data with ENOSPC until it has.
// A damaged index, or one that does not match the log, is rebuilt from the log. If the log no
// longer has every record, the store opens with HasLostRecords if `loss_permit` names its server;
// otherwise the index is kept, with EIO.
Task<Result<DirectoryStore>> OpenDataDirectory(EventLoop& loop, std::filesystem::path directory,
                                               StoreOptions options,
                                               std::optional<LossPermit> loss_permit = {});

}  // namespace stripeflow
