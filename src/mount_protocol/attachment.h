#pragma once

#include <sys/ioctl.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "base/codec.h"

// How the preload library obtains direct access to a file that it has opened through a mount.
namespace stripeflow {

// The result of kProbeIoctl. It changes whenever anything in this file changes incompatibly.
inline constexpr int kAttachmentProtocolVersion = 0x53460001;

// A time on the clock of ReadBootClockNs that never arrives.
inline constexpr std::int64_t kNoDeadline = std::numeric_limits<std::int64_t>::max();

// The state of one open file that the mount and one user's processes share.
struct SharedFileState {
  // 0 once the file's last descriptor on the mount is closed.
  std::atomic<std::uint64_t> file_id;
  // When the earliest lease of a lock on the file expires. From then on only the mount knows who
  // may write.
  std::atomic<std::int64_t> lock_deadline_ns;
  // Whether the mount has accepted writes that are not yet durable, or that have failed.
  std::atomic<bool> needs_drain;
  // The Unix time of the latest direct write. The only field that the user's processes write.
  std::atomic<std::int64_t> write_time_ns;
};

// A System V shared memory segment that the mount creates for each user.
struct SharedSegment {
  static constexpr std::size_t kMaxFileCount = 65536;

  // Tells this segment from one with the same id in another IPC namespace.
  std::uint64_t nonce;
  // The mount advances this while it runs.
  std::atomic<std::int64_t> heartbeat_deadline_ns;
  std::array<SharedFileState, kMaxFileCount> files;
};

struct Attachment {
  std::vector<std::string> meta_addresses;
  std::string ticket;       // ClientOptions::ticket.
  std::string file_handle;  // The argument of Client::OpenHandle.
  bool can_write = false;
  bool uses_write_behind = false;
  std::int64_t timeout_ms = 0;
  std::int32_t segment_id = -1;
  std::uint64_t segment_nonce = 0;
  std::uint32_t file_index = 0;  // Into SharedSegment::files.
  SF_FIELDS(meta_addresses, ticket, file_handle, can_write, uses_write_behind, timeout_ms,
            segment_id, segment_nonce, file_index)
};

using AttachmentBuffer = std::array<std::byte, 12 * kKiB>;

inline constexpr unsigned kIoctlType = 0xF5;
// Returns kAttachmentProtocolVersion.
inline constexpr unsigned kProbeIoctl = _IO(kIoctlType, 0xA0);
// Stores an encoded Attachment, limited to the descriptor's access mode, and returns its size.
inline constexpr unsigned kAttachIoctl = _IOR(kIoctlType, 0xA1, AttachmentBuffer);
// Waits for the file's buffered writes. Fails if one has failed since the descriptor was opened.
inline constexpr unsigned kDrainIoctl = _IO(kIoctlType, 0xA2);

// CLOCK_BOOTTIME, which all processes of a host share and which advances during a suspension.
std::int64_t ReadBootClockNs();
std::int64_t ReadUnixClockNs();

}  // namespace stripeflow
