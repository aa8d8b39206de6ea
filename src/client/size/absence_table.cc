#include "client/size/absence_table.h"

#include "protocol/format_messages.h"
#include "protocol/meta_absence_messages.h"

namespace stripeflow::client {

Task<bool> AbsenceTable::CheckDiskLacksFile(ServerId server, FileId file, TimePoint time,
                                            TimePoint deadline) {
  const Semaphore::Permit lock = co_await fetch_mutex_.Acquire();
  Entry& entry = entries_[server];
  // The limit only grows, so an old one still tells which files the disk may have.
  if (file >= entry.file_id_limit && entry.send_time < time) {
    const TimePoint send_time = meta_.loop().Now();
    const Result<FileId> limit = co_await FetchFileIdLimit(server, deadline);
    entry = {limit.ok() ? *limit : entry.file_id_limit, send_time, limit.ok()};
  }
  co_return entry.is_valid&& file >= entry.file_id_limit;
}

Task<Result<FileId>> AbsenceTable::FetchFileIdLimit(ServerId server, TimePoint deadline) {
  if (active_format_version_ < GetAbsenceRequest::kFormatVersion) {
    const GetActiveFormatRequest query;
    SF_CO_ASSIGN_OR_RETURN(const ActiveFormat format, co_await meta_.Call(query, deadline));
    active_format_version_ = format.version;
    if (format.version < GetAbsenceRequest::kFormatVersion)
      co_return MakeError(EPROTONOSUPPORT, "active_format_version={}", format.version);
  }
  const GetAbsenceRequest request{server};
  SF_CO_ASSIGN_OR_RETURN(const GetAbsenceReply reply, co_await meta_.Call(request, deadline));
  co_return reply.file_id_limit;
}

}  // namespace stripeflow::client
