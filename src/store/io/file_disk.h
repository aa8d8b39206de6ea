#pragma once

#include <filesystem>
#include <memory>

#include "base/event_loop.h"
#include "store/io/disk.h"

namespace stripeflow {

// Opens or creates the file `path` as a Disk whose system calls run on threads. It uses direct I/O
// where the file system supports it.
Result<std::unique_ptr<Disk>> OpenFileDisk(EventLoop& loop, const std::filesystem::path& path);

}  // namespace stripeflow
