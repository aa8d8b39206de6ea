#pragma once

#include <sys/stat.h>

#include <list>
#include <mutex>

#include "client/call.h"

// A write must clear the privilege bits that another client has set, without asking the metadata
// service each time. So that client sends the file's homes an AppendAnnouncement with an empty
// extent, whose age their version grants and acknowledgements repeat.
namespace stripeflow::client {

// The bits of `mode` that a write without CAP_FSETID may clear.
inline std::uint32_t GetPrivilegeBits(std::uint32_t mode) { return mode & (S_ISUID | S_ISGID); }
// Those that it clears even if the writer is in the file's group.
inline std::uint32_t GetBitsClearedByMember(std::uint32_t mode) {
  return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}
// Those that a write of `writer` clears.
std::uint32_t GetBitsClearedByWriter(const FileInfo& file, const Caller& writer);

// Whether a file may have privilege bits, and who is writing to it. Thread-safe.
class ModeTracker : public std::enable_shared_from_this<ModeTracker> {
 public:
  // Returns nullopt for a writer with CAP_FSETID. It runs at most once, on any thread.
  using WriterQuery = Function<std::optional<Caller>()>;

  // Until the result is destroyed, the file's writes clear the bits for this writer before they
  // send or buffer data.
  std::shared_ptr<const void> AddWriter(WriterQuery query);
  // Bits may have been set at `time`, or before it.
  void RecordChange(TimePoint time);
  // `mode` and `gid` are from a request that was sent after `start_time`.
  void RecordMode(std::uint32_t mode, std::uint32_t gid, TimePoint start_time);
  bool MayHaveNewBits() const;
  // Returns a writer for which bits may have to be cleared, if any.
  std::optional<Caller> FindClearingWriter();

 private:
  struct Writer {
    WriterQuery query;  // Null once `caller` is set.
    std::optional<Caller> caller;
  };

  mutable std::mutex mutex_;
  TimePoint change_time_ = TimePoint::min();
  TimePoint clear_time_ = TimePoint::min();  // The file had no bits at or after this time.
  // Its group then, if it had a set-group-ID bit that the writes of that group keep.
  std::optional<std::uint32_t> set_group_id_;
  std::list<Writer> writers_;
};

Task<Status> RunAnnounceMode(Call& call);
// `age_us` is a result of GetModeAgeUs.
void RecordModeAge(Call& call, std::optional<std::uint64_t> age_us);
// If so, `call` must await ClearPrivilegeBits before it sends data.
bool MustClearPrivilegeBits(const Call& call);
// It asks the metadata service only if MustClearPrivilegeBits holds.
Task<Status> ClearPrivilegeBits(Call& call);

}  // namespace stripeflow::client
