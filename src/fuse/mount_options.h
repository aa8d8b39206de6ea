#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "client/engine.h"
#include "net/credentials.h"

namespace stripeflow::mount {

struct MountOptions {
  std::string mount_point;
  std::vector<std::string> meta_addresses;
  SecretKey cluster_key{};
  Duration timeout = kDefaultCallTimeout;
  std::size_t shard_count = 1;
  bool allows_other_users = false;
  bool is_read_only = false;
  // Lets small writes return before they are durable, which multiplies their throughput. Off
  // because many programs ignore the errors of close, where a failure then appears. Use it for
  // programs that write a few KiB at a time. See journal/write-behind.md.
  bool uses_write_behind = false;
  std::size_t write_behind_size = 256 * kMiB;
  // Runs a thread's libaio and io_uring calls concurrently, which multiplies their throughput. If
  // unset, it is on only where io_uring has the same limits without it. Turn it on elsewhere if no
  // program uses io_uring at offset -1, or writes with it without O_DIRECT. See
  // journal/async-io.md.
  std::optional<bool> uses_async_io;
  // The total size of the buffers that one user's processes share with the mount.
  std::size_t shared_memory_size = kGiB;
  // The layout of new files. 0 selects the cluster's default.
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
};

}  // namespace stripeflow::mount
