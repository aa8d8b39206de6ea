#pragma once

#include <sys/types.h>

#include "mount_protocol/shim_protocol.h"

namespace stripeflow::mount {

// Tracks whether a single thread has the file offset of an open file description, so that the
// preload library may move it without the kernel's lock.
class OffsetOwnership {
 public:
  OffsetOwnership() = default;
  // `sees_closes` is false if the kernel sends no flush request for the description.
  OffsetOwnership(pid_t opener_thread_id, bool sees_closes)
      : opener_thread_id_(opener_thread_id), sees_closes_(sees_closes) {}

  // See kClaimOffsetIoctl.
  bool Claim(pid_t thread_id, OffsetClaim claim);
  // A child that closes the description, if only by exiting, may have passed it on.
  void RecordClose(pid_t thread_id);
  bool sees_closes() const { return sees_closes_; }
  bool is_shared() const { return is_shared_; }

 private:
  pid_t opener_thread_id_ = 0;
  pid_t owner_thread_id_ = 0;
  bool sees_closes_ = false;
  bool is_shared_ = false;
};

}  // namespace stripeflow::mount
