#include "server/server_context.h"

#include "server/membership/position_publisher.h"

namespace stripeflow {

Task<Status> ServerContext::WaitUntilPublished() const {
  return publisher.WaitUntilPublished(loop.Now() + kPublicationTimeout);
}

Task<Status> ServerContext::WaitUntilCaughtUp(FileId file, Duration timeout) const {
  return redundancy.WaitUntilCaughtUp(file, loop.Now() + timeout);
}

Task<Status> ServerContext::CheckFileExists(FileId file, const FileState& state) const {
  SF_CO_RETURN_IF_ERROR(co_await existence.CheckFile(file));
  if (!state.migration.IsSealed()) co_return Status();
  // An acting owner sees the seal of the disks before it gets the request of the migration.
  if (!is_acting) seals.NoteStoredSeal(file);
  SF_CO_RETURN_IF_ERROR(co_await events.Synchronize());
  SF_CO_ASSIGN_OR_RETURN(const FileState current_state, co_await store.GetFileState(file));
  if (!current_state.is_deleted) co_return seals.CheckReadable(file);
  co_return MakeError(ESTALE, "file={} was migrated to other servers; open it again", file);
}

SizeReply ServerContext::MakeSizeReply(FileId file, const FileSummary& summary) const {
  const FileState& state = summary.state;
  return {.size = state.GetSize(),
          .truncate_revision = state.GetTruncateRevision(),
          .is_damaged = state.IsSizeDamaged(),
          .data_size = summary.fragment_size,
          .write_time_ns = state.GetWriteTime(),
          .buffered_end_offset = versions.GetBufferedEndOffset(file).value_or(0)};
}

Status ServerContext::CheckFragment(const Fragment& fragment) const {
  SF_RETURN_IF_ERROR(ValidateFragment(fragment, chunk_size));
  if (fragment.tag != 0) return MakeError(EINVAL, "fragment tag={} is not 0", fragment.tag);
  return fragment.home == server_id ? versions.CheckWritable(fragment.version) : Status();
}

Status ServerContext::CheckMark(const SizeMark& mark) const {
  if (mark.end > kMaxFileSize) {
    return MakeError(EFBIG, "size mark end={} exceeds {}", mark.end, kMaxFileSize);
  }
  return mark.home == server_id ? versions.CheckIssued(mark.version) : Status();
}

UpdateFile ServerContext::MakeMarkRecord(FileId file, std::vector<SizeMark> marks,
                                         std::int64_t write_time_ns) {
  if (write_time_ns > 0) marks.push_back(MakeWriteTimeMark(write_time_ns));
  return {file, {.marks = std::move(marks)}};
}

}  // namespace stripeflow
