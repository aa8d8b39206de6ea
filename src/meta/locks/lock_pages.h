#pragma once

#include "meta/key_value/operation.h"
#include "meta/locks/lock_list.h"

// The locks of a file are stored as an array in pages, so that a call rewrites only the pages that
// it changes. Each change also rewrites the first page, whose revision thus stands for all.
namespace stripeflow::meta {

struct StoredLocks {
  LockList locks;
  std::vector<LockList> pages;  // As they were read.
};

// Reads and watches the locks of `file`.
Task<Result<StoredLocks>> ReadLocks(Operation& operation, FileId file);

// Buffers the pages in which `stored.locks` differs from `stored.pages`.
void WriteLocks(Operation& operation, FileId file, const StoredLocks& stored);

}  // namespace stripeflow::meta
