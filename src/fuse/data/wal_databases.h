#pragma once

#include <memory>
#include <string_view>

// SQLite in WAL mode announces its writes to the files NAME and NAME-wal through stores to the
// mapped index NAME-shm, without an unlock of those two. So they must not be buffered
// (journal/bugs/write-behind-corrupts-sqlite.md). All functions are thread-safe.
namespace stripeflow::mount {

bool IsWalIndexName(std::string_view name);
// Records that a file with `name` is open until the result is destroyed, if it is such an index.
std::shared_ptr<const void> RegisterWalIndex(std::string_view name);
// Returns whether an open index of any directory belongs to a database or log with `name`.
bool HasOpenWalIndex(std::string_view name);

}  // namespace stripeflow::mount
