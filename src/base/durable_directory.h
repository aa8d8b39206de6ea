#pragma once

#include <sys/types.h>

#include <string>

#include "base/result.h"

// Blocking calls that make changes of local directories survive a power loss. Errors name the path.
namespace stripeflow {

// Makes the entries and attributes of the directory `path` durable. A relative `path` starts at
// `base_descriptor`. Returns false and sets errno on failure.
bool SyncDirectoryAt(int base_descriptor, const std::string& path);

// Makes the entries of the directory that contains the file `path` durable.
Status SyncParentDirectory(const std::string& path);

// Creates the directory `path` durably, unless that name exists.
Status EnsureDirectory(const std::string& path, mode_t mode);

// The same, after creating its missing ancestors with the default mode.
Status EnsureDirectoryAndParents(const std::string& path, mode_t mode);

}  // namespace stripeflow
