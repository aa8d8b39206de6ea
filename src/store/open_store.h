#pragma once

#include <memory>

#include "base/executor.h"
#include "base/file_descriptor.h"
#include "store/index/index.h"
#include "store/io/disk.h"
#include "store/store.h"
#include "store/store_options.h"

namespace stripeflow {

// Destroyed in reverse order.
struct StoreDevices {
  // Optional. Held for as long as the devices are open.
  FileDescriptor lock;
  std::unique_ptr<Disk> disk;
  std::unique_ptr<Index> index;
  // Runs every call of `index`.
  std::unique_ptr<Executor> executor;
  // Optional. Runs once the store has started an incarnation.
  Callback on_start;
};

// Recovers the log store on `devices`. An empty disk stays unformatted until Store::Start.
// An empty index is rebuilt from the log; Store::HasLostRecords tells whether that fell short.
// EINVAL: bad options. ENOTSUP: unknown format version. EIO: the superblock is damaged.
// kIndexDamagedError: the index is damaged, outdated, of another log, or ahead of the log.
Task<Result<std::unique_ptr<Store>>> OpenStore(EventLoop& loop, StoreDevices devices,
                                               StoreOptions options);

}  // namespace stripeflow
