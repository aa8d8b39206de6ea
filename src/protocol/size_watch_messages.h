#pragma once

#include <cstdint>
#include <utility>

#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/version.h"

// A mount's kernel faults on a mapped page past its own copy of the size, without a request. So a
// mount watches the size of its files, and a server tells it of an extension before it acknowledges
// that to the writer (journal/size-watches.md).
namespace stripeflow {

// Ordered by time: between two truncates, a file only grows.
struct SizeVersion {
  bool IsAfter(const SizeVersion& other) const {
    return std::pair(truncate_revision, size) > std::pair(other.truncate_revision, other.size);
  }

  Revision truncate_revision = 0;
  std::uint64_t size = 0;
  SF_FIELDS(truncate_revision, size)
};

// Asks for one SizeNotice on this stream, when another connection changes the size past `known`.
// It has no reply. A ChangeRequest for the file keeps the watch from expiring.
struct WatchSize {
  static constexpr MessageType kType = 40;
  FileId file = 0;
  SizeVersion known;
  SF_FIELDS(file, known)
};

// From the server: the watch has ended. The client sends it back once it has handled the change.
struct SizeNotice {
  static constexpr MessageType kType = 41;
  FileId file = 0;
  std::uint64_t id = 0;
  SF_FIELDS(file, id)
};

// Returns once the server has applied the truncate, and the file's watchers have handled it.
struct AnnounceTruncateRequest {
  static constexpr MessageType kType = 42;
  using Reply = EmptyReply;
  FileId file = 0;
  Revision revision = 0;
  SF_FIELDS(file, revision)
};

}  // namespace stripeflow
