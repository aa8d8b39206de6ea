#pragma once

#include "protocol/fragment.h"
#include "protocol/meta_namespace_messages.h"

// The calls with which a drain replaces a file by its copy. docs/internals/drain.md has their
// order.
namespace stripeflow {

// Merges `update` into the state of `file` on a storage server, and returns the result. Once all
// servers of the set have sealed the file, a read returns every acknowledged write. An acting owner
// must get the request after the disks.
struct UpdateMigrationRequest {
  static constexpr MessageType kType = 49;
  using Reply = MigrationState;
  FileId file = 0;
  MigrationState update;
  // With a seal: reads wait until it ends, and the reply until the mounts have dropped their pages.
  bool suspends_reads = false;
  // With a seal: a write aborts the migration and waits for that, instead of failing.
  bool yields_to_writes = false;
  SF_FIELDS(file, update, suspends_reads, yields_to_writes)
};

struct ListedMigration {
  FileId file = 0;
  MigrationState state;
  SF_FIELDS(file, state)
};

struct MigrationPage {
  std::vector<ListedMigration> files;
  std::optional<FileId> next;
  SF_FIELDS(files, next)
};

// Lists the sealed files and the copies on the disk of a storage server.
struct ListMigrationsRequest {
  static constexpr MessageType kType = 57;
  using Reply = MigrationPage;
  FileId start = 0;
  SF_FIELDS(start)
};

// Gives a file a new `entry_revision`, so that no migration that began earlier can replace it.
struct FenceMigrationsRequest {
  static constexpr MessageType kType = 220;
  using Reply = FileInfo;
  EntryVersion expected;
  // Also refuses a file that a ReplaceFileRequest would refuse, with the same error.
  bool checks_replacement = false;
  RequestId request_id;
  SF_FIELDS(expected, checks_replacement, request_id)
};

// Names the copy that an AbortMigrationRequest must delete, so that no restore recovers it once it
// is outdated. Send it before the servers log the copy's origin.
struct RegisterCopyRequest {
  static constexpr MessageType kType = 224;
  using Reply = EmptyReply;
  EntryVersion original;
  EntryVersion copy;
  RequestId request_id;
  SF_FIELDS(original, copy, request_id)
};

// From a server that has lost the connection of the migration with `seal_sequence`. Afterwards that
// migration cannot replace the file. EROFS if a restore of etcd may have undone the replacement.
struct AbortMigrationRequest {
  static constexpr MessageType kType = 223;
  using Reply = EmptyReply;
  FileId file = 0;
  std::uint64_t seal_sequence = 0;
  RequestId request_id;
  SF_FIELDS(file, seal_sequence, request_id)
};

// Gives `copy` the names, mode, owner and times of `original`, and deletes that. ETXTBSY if the
// original is locked, and EMLINK if it has more than kMaxReplacedLinkCount names.
struct ReplaceFileRequest {
  static constexpr MessageType kType = 221;
  using Reply = EmptyReply;
  // As the client read it. Its EntryVersion must still be current.
  FileInfo original;
  FileId copy = 0;
  // The copy may lack metadata, after a restore of etcd.
  bool creates_copy = false;
  // Its modification time applies unless a caller has set one since `original` was read.
  CopyOrigin origin;
  // The incarnations that have sealed the original, which must still be current. A later one may
  // have stored a refused write, or have a disk without the seal. With `creates_copy`, those of the
  // copy's servers.
  std::vector<Dependency> sealed_servers;
  RequestId request_id;
  SF_FIELDS(original, copy, creates_copy, origin, sealed_servers, request_id)
};

// Checks `replacement`, and stores it for the next ApplyStagedReplacementsRequest.
struct StageReplacementRequest {
  static constexpr MessageType kType = 227;
  using Reply = EmptyReply;
  ReplaceFileRequest replacement;
  RequestId request_id;
  SF_FIELDS(replacement, request_id)
};

// Starts a restore that executes the staged replacements while no server has a lease, so that its
// repairs precede every read of the copies. It drops a replacement that has become invalid.
struct ApplyStagedReplacementsRequest {
  static constexpr MessageType kType = 228;
  using Reply = EmptyReply;
  SF_FIELDS()
};

// ESTALE if a copy has replaced `file`. That may be forgotten once the copy is deleted.
struct CheckNotMigratedRequest {
  static constexpr MessageType kType = 222;
  using Reply = EmptyReply;
  FileId file = 0;
  SF_FIELDS(file)
};

}  // namespace stripeflow
