#pragma once

#include <map>

#include "base/async.h"
#include "meta_client/meta_client.h"

namespace stripeflow::client {

// Tells whether a file was created during the absence of a disk. The calls of one engine share its
// requests.
class AbsenceTable {
 public:
  explicit AbsenceTable(MetaClient& meta) : meta_(meta), fetch_mutex_(meta.loop(), 1) {}

  // True only if the disk of `server` had no record of `file` at `time`, which is in the past.
  Task<bool> CheckDiskLacksFile(ServerId server, FileId file, TimePoint time, TimePoint deadline);

 private:
  struct Entry {
    FileId file_id_limit = 0;  // See GetAbsenceReply.
    TimePoint send_time = TimePoint::min();
    bool is_valid = false;  // Whether the request of `send_time` has succeeded.
  };

  Task<Result<FileId>> FetchFileIdLimit(ServerId server, TimePoint deadline);

  MetaClient& meta_;
  std::uint32_t active_format_version_ = 0;
  std::map<ServerId, Entry> entries_;
  Semaphore fetch_mutex_;
};

}  // namespace stripeflow::client
