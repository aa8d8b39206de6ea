#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/event_loop.h"
#include "mount_protocol/attachment.h"
#include "net/credentials.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

// The ticket and the shared memory of one user's preload libraries. Thread-safe.
class User {
 public:
  struct StateReleaser {
    void operator()(SharedFileState* state) const { user->ReleaseState(state); }
    User* user = nullptr;
  };
  // The user can write to it, so nothing that protects others may depend on its contents.
  using StateLease = std::unique_ptr<SharedFileState, StateReleaser>;

  static Result<std::unique_ptr<User>> Create(uid_t uid, const SecretKey& cluster_key);
  ~User();

  const Credentials& ticket() const { return ticket_; }
  // Returns EMFILE if the segment is full.
  Result<StateLease> AcquireState(FileId file);
  // Sets the fields of `attachment` that locate `state`.
  void DescribeState(const SharedFileState& state, Attachment& attachment) const;
  void SetHeartbeat(Duration lifetime);

 private:
  User(Credentials ticket, int segment_id, SharedSegment* segment, std::uint64_t nonce);
  void ReleaseState(SharedFileState* state);

  const Credentials ticket_;
  const int segment_id_;
  SharedSegment* const segment_;
  const std::uint64_t nonce_;
  std::mutex mutex_;
  std::size_t used_count_ = 0;  // The states from this index on were never acquired.
  std::vector<SharedFileState*> free_states_;
};

// Thread-safe. Users stay until the table is destroyed.
class UserTable {
 public:
  explicit UserTable(const SecretKey& cluster_key) : cluster_key_(cluster_key) {}

  Result<User*> FindOrCreate(uid_t uid);
  // Call it every second.
  void RenewHeartbeats();
  // Stops the direct access of the preload libraries, before the mount gives up their locks.
  void EndHeartbeats();

 private:
  void SetHeartbeats(Duration lifetime);

  const SecretKey cluster_key_;
  std::mutex mutex_;
  std::map<uid_t, std::unique_ptr<User>> users_;
};

}  // namespace stripeflow::mount
