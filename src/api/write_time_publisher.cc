#include "api/write_time_publisher.h"

namespace stripeflow::internal {
namespace {

// Thousands of clients may write all the time, and each publication is a write to etcd.
constexpr Duration kPublicationInterval = 10s;
constexpr Duration kPublicationTimeout = 1min;

}  // namespace

void WriteTimePublisher::RecordWrite(FileId file) {
  std::shared_ptr<FileState>& state = files_[file];
  const bool is_new = state == nullptr;
  if (is_new) state = std::make_shared<FileState>(loop_);
  state->write_time_ns = loop_.GetUnixTimeNs();
  ++state->write_count;
  if (is_new) publications_.Spawn(RunPublications(file, state));
}

Task<> WriteTimePublisher::RunPublications(FileId file, std::shared_ptr<FileState> state) {
  while (state->published_count < state->write_count) {
    const std::uint64_t write_count = state->write_count;
    const Status status = co_await meta_.PublishWriteTime(file, state->write_time_ns,
                                                          loop_.Now() + kPublicationTimeout);
    if (status.code() == ETIMEDOUT) continue;
    // Another error would only repeat, and must not delay a flush.
    state->published_count = write_count;
    state->changed.NotifyAll();
    const TimePoint next_time = loop_.Now() + AddJitter(loop_, kPublicationInterval);
    while (state->flushed_count <= state->published_count && loop_.Now() < next_time) {
      co_await state->changed.WaitUntil(next_time);
    }
  }
  files_.erase(file);
}

Task<Status> WriteTimePublisher::FlushFile(FileId file, TimePoint deadline) {
  const auto found = files_.find(file);
  if (found == files_.end()) co_return Status();
  const std::shared_ptr<FileState> state = found->second;
  const std::uint64_t write_count = state->flushed_count = state->write_count;
  state->changed.NotifyAll();
  while (state->published_count < write_count) {
    const bool is_notified = co_await state->changed.WaitUntil(deadline);
    if (!is_notified) {
      co_return MakeError(ETIMEDOUT, "the modification time of file {} is not stored yet", file);
    }
  }
  co_return Status();
}

Task<Status> WriteTimePublisher::FlushAllFiles(TimePoint deadline) {
  std::vector<FileId> files;
  for (const auto& [file, state] : files_) {
    files.push_back(file);
    state->flushed_count = state->write_count;
    state->changed.NotifyAll();
  }
  for (const FileId file : files) SF_CO_RETURN_IF_ERROR(co_await FlushFile(file, deadline));
  co_return Status();
}

}  // namespace stripeflow::internal
