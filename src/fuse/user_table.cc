#include "fuse/user_table.h"

#include <sys/random.h>
#include <sys/shm.h>

#include "base/scope_exit.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kHeartbeatLifetime = 3s;

Status SetSegmentOwner(int segment_id, uid_t uid) {
  shmid_ds status{};
  if (::shmctl(segment_id, IPC_STAT, &status) != 0) return MakeSystemError("shmctl IPC_STAT");
  status.shm_perm.uid = uid;
  if (::shmctl(segment_id, IPC_SET, &status) != 0) return MakeSystemError("shmctl IPC_SET");
  return {};
}

}  // namespace

Result<std::unique_ptr<User>> User::Create(uid_t uid, const SecretKey& cluster_key) {
  struct {
    std::uint64_t ticket_id;
    std::uint64_t nonce;
  } random{};
  if (::getentropy(&random, sizeof(random)) != 0) return MakeSystemError("getentropy");

  const int segment_id = ::shmget(IPC_PRIVATE, sizeof(SharedSegment), 0600);
  if (segment_id < 0) return MakeSystemError("shmget");
  // On Linux a removed segment can be attached until its last user detaches, so it cannot leak.
  const ScopeExit remove_segment([&] { ::shmctl(segment_id, IPC_RMID, nullptr); });
  SF_RETURN_IF_ERROR(SetSegmentOwner(segment_id, uid));
  void* address = ::shmat(segment_id, nullptr, 0);
  if (address == reinterpret_cast<void*>(-1)) return MakeSystemError("shmat");
  return std::unique_ptr<User>(new User(IssueTicket(cluster_key, random.ticket_id | 1), segment_id,
                                        static_cast<SharedSegment*>(address), random.nonce));
}

User::User(Credentials ticket, int segment_id, SharedSegment* segment, std::uint64_t nonce)
    : ticket_(ticket), segment_id_(segment_id), segment_(segment), nonce_(nonce) {
  segment_->nonce = nonce_;
  SetHeartbeat(kHeartbeatLifetime);
}

User::~User() { ::shmdt(segment_); }

Result<User::StateLease> User::AcquireState(FileId file) {
  const std::scoped_lock lock(mutex_);
  if (free_states_.empty()) {
    if (used_count_ == SharedSegment::kMaxFileCount) {
      return MakeError(EMFILE, "a user has attached file_count={}, the maximum", used_count_);
    }
    free_states_.push_back(&segment_->files[used_count_++]);
  }
  StateLease state(free_states_.back(), {this});
  free_states_.pop_back();
  state->write_time_ns = 0;
  state->file_id = file;
  return state;
}

void User::ReleaseState(SharedFileState* state) {
  state->file_id = 0;
  const std::scoped_lock lock(mutex_);
  free_states_.push_back(state);
}

void User::DescribeState(const SharedFileState& state, Attachment& attachment) const {
  attachment.segment_id = segment_id_;
  attachment.segment_nonce = nonce_;
  attachment.file_index = &state - segment_->files.data();
}

void User::SetHeartbeat(Duration lifetime) {
  segment_->heartbeat_deadline_ns = ReadBootClockNs() + lifetime.count();
}

Result<User*> UserTable::FindOrCreate(uid_t uid) {
  const std::scoped_lock lock(mutex_);
  if (!users_.contains(uid)) {
    SF_ASSIGN_OR_RETURN(users_[uid], User::Create(uid, cluster_key_));
  }
  return users_[uid].get();
}

void UserTable::RenewHeartbeats() { SetHeartbeats(kHeartbeatLifetime); }

void UserTable::EndHeartbeats() { SetHeartbeats(Duration::zero()); }

void UserTable::SetHeartbeats(Duration lifetime) {
  const std::scoped_lock lock(mutex_);
  for (const auto& entry : users_) entry.second->SetHeartbeat(lifetime);
}

}  // namespace stripeflow::mount
