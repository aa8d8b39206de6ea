#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/event_loop.h"
#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/version.h"

// A mount's kernel faults on a mapped page past its own copy of the size, without a request. So a
// mount watches the size of its files, and a server tells it of an extension before the writer's
// call returns (journal/size-watches.md). While the kernel has cached pages of a file, the
// same holds for every change.
namespace stripeflow {

// A writer waits this long for a silent watcher, which then has no watch until it runs again.
inline constexpr Duration kNoticeTimeout = 1s;

// As the size of an AnnounceTruncateRequest, and the offset in its notices, these two stand for a
// change of attributes instead of a truncate. Release 0.5.0 drops no page for them.
// The page watchers write their stores back.
inline constexpr std::uint64_t kWriteBackOnlySize = kMaxFileSize + 1;
// The size watchers give their kernels the file's new owner, and keep their watches.
inline constexpr std::uint64_t kOwnerChangeSize = kMaxFileSize + 2;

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

// Asks for a SizeNotice with `pages` on this stream, for each write or truncate of `file` by
// another connection. It has no reply, and must be repeated to keep the watch from expiring.
struct WatchPages {
  static constexpr MessageType kType = 43;
  FileId file = 0;
  // A new watch gets a notice for all pages if the file has changed within this time.
  std::uint64_t page_age_us = 0;
  SF_FIELDS(file, page_age_us)
};

// From the server. Without `pages`, the size watch has ended. The client sends it back once it has
// handled the change.
struct SizeNotice {
  static constexpr MessageType kType = 41;
  // Set in `id` if the server has found the bytes by itself, so their write may have failed long
  // ago. A client may ignore it.
  static constexpr std::uint64_t kLateWriteBit = std::uint64_t{1} << 63;
  // Set in the repetition of a notice whose writer's connection has closed while it was pending.
  // Nothing then delays that write's failure (specs/abandoned_write.pml). A client may ignore it.
  static constexpr std::uint64_t kAbandonedWriteBit = std::uint64_t{1} << 62;
  FileId file = 0;
  std::uint64_t id = 0;
  // A write's range in the server's local offsets, or with a size of 0, all bytes from a file
  // offset on.
  std::optional<Extent> pages;
  // From the client: it has not handled the change yet, and kNoticeTimeout starts again.
  bool is_delayed = false;
  SF_FIELDS(file, id, pages, is_delayed)
};

struct WaitForWatchersReply {
  bool has_pending_notices = false;
  SF_FIELDS(has_pending_notices)
};

// Returns once the other connections' pending notices of `file` have ended, or after
// kNoticeTimeout.
struct WaitForWatchersRequest {
  static constexpr MessageType kType = 38;
  using Reply = WaitForWatchersReply;
  FileId file = 0;
  SF_FIELDS(file)
};

// Returns once the server has applied the truncate, and the file's watchers have handled it.
struct AnnounceTruncateRequest {
  static constexpr MessageType kType = 42;
  using Reply = EmptyReply;
  FileId file = 0;
  Revision revision = 0;
  std::uint64_t size = 0;
  SF_FIELDS(file, revision, size)
};

}  // namespace stripeflow
