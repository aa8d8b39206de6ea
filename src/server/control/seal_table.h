#pragma once

#include <map>

#include "meta_client/meta_client.h"
#include "net/service.h"
#include "store/store.h"

namespace stripeflow {

// The sealed files that this incarnation has seen. It keeps the records of clients out of the log,
// where reads would find them but the copy would not. It also unseals a file once the connection of
// its migration is closed.
class SealTable {
 public:
  SealTable(MetaClient& meta, Store& store) : meta_(meta), store_(store) {}

  // Call it before the append of the seal with `sequence`, which has arrived on `session`.
  void AddSeal(FileId file, std::uint64_t sequence, SessionPtr session,
               bool yields_to_writes = false);
  // Call it for a file whose stored state has a seal.
  void NoteStoredSeal(FileId file) { AddSeal(file, 0, nullptr); }
  // Makes CheckReadable fail while the seal with `sequence` lasts.
  void SuspendReads(FileId file, std::uint64_t sequence);
  // If that takes too long, it has the migration aborted, whose command may be waiting or paused.
  Status CheckReadable(FileId file);
  // Forgets `file` if `state` has ended its seal.
  void NoteState(FileId file, const FileState& state);

  // Call it before the append of a client's record, without suspending in between. It returns
  // kRetryError for a file that is about to be unsealed, as one with a yielding seal then is.
  Status CheckWritable(FileId file);
  // Whether a client's record may be acknowledged: it is durable and precedes any seal of `file`.
  Status CheckCommit(FileId file, const Result<Commit>& commit);

 private:
  struct Seal {
    bool IsAbandoned() const { return !session || !session->is_open(); }
    Status CheckNotMoved(FileId file) const;

    std::uint64_t sequence = 0;
    SessionPtr session;
    bool yields_to_writes = false;
    std::optional<TimePoint> suspension_time;  // Of the reads.
    int abort_error_code = 0;  // If the metadata service has refused the last attempt.
  };

  Task<> PollSeals();
  Task<Status> UnsealIfAbandoned(FileId file);

  MetaClient& meta_;
  Store& store_;
  std::map<FileId, Seal> seals_;
  TaskScope poller_;
};

}  // namespace stripeflow
