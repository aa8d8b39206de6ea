#pragma once

#include "protocol/migration_messages.h"
#include "protocol/process_identity.h"

// The calls with which a rebalance moves only files that no mount has open, and with which a client
// of the library follows a moved file. docs/internals/rebalance.md has their order.
namespace stripeflow {

inline constexpr std::size_t kMaxClaimedFileCount = 1024;

// The files that a rebalance may replace once every registered mount has answered. The cluster has
// one claim at a time.
struct FileClaim {
  std::uint64_t id = 0;       // Random. 0 until the first claim.
  std::vector<FileId> files;  // In increasing order. Mounts withdraw those that they use.
  SF_FIELDS(id, files)
};

struct MountProcess {
  std::uint64_t id = 0;  // Random.
  ProcessIdentity process;
  SF_FIELDS(id, process)
};

struct RegisteredMount {
  MountProcess mount;
  std::uint64_t answered_claim_id = 0;
  SF_FIELDS(mount, answered_claim_id)
};

inline Status MakeSupersededClaimError() {
  return {ECANCELED, "the rebalance was cancelled, or another one has started"};
}

struct PublishClaimRequest {
  static constexpr MessageType kType = 460;
  using Reply = EmptyReply;
  FileClaim claim;
  // If set, the request fails with ECANCELED unless that is the current claim.
  std::optional<std::uint64_t> previous_id;
  RequestId request_id;
  SF_FIELDS(claim, previous_id, request_id)
};

struct GetClaimRequest {
  static constexpr MessageType kType = 461;
  using Reply = FileClaim;
  SF_FIELDS()
};

// Registers the mount or updates its answer, and withdraws `open_files` from the claim. The reply
// is the current claim, without its files if it is the answered one.
struct AnswerClaimRequest {
  static constexpr MessageType kType = 462;
  using Reply = FileClaim;
  RegisteredMount answer;
  std::vector<FileId> open_files;
  SF_FIELDS(answer, open_files)
};

// Withdraws `file` from the claim. ESTALE if a copy has replaced it.
struct KeepFileRequest {
  static constexpr MessageType kType = 463;
  using Reply = EmptyReply;
  FileId file = 0;
  SF_FIELDS(file)
};

struct MountPage {
  std::vector<RegisteredMount> mounts;  // Empty after the last page.
  SF_FIELDS(mounts)
};

struct ListMountsRequest {
  static constexpr MessageType kType = 464;
  using Reply = MountPage;
  // If set, leaves out most mounts of other hosts. It is a ProcessIdentity::host.
  std::optional<std::string> host;
  std::optional<MountProcess> after;
  SF_FIELDS(host, after)
};

// A mount that still runs registers again with its next answer.
struct ForgetMountRequest {
  static constexpr MessageType kType = 465;
  using Reply = EmptyReply;
  MountProcess mount;
  SF_FIELDS(mount)
};

// Executes `replacement` if the claim `claim_id` is current and has the original. Otherwise
// ETXTBSY.
struct ReplaceClaimedFileRequest {
  static constexpr MessageType kType = 466;
  using Reply = EmptyReply;
  ReplaceFileRequest replacement;
  std::uint64_t claim_id = 0;
  RequestId request_id;
  SF_FIELDS(replacement, claim_id, request_id)
};

// Returns the file that continues `file` after one or more rebalances. ESTALE if there is none.
struct FindMovedFileRequest {
  static constexpr MessageType kType = 467;
  using Reply = FileInfo;
  FileId file = 0;
  SF_FIELDS(file)
};

}  // namespace stripeflow
