#include "server/membership/etcd_progress_keeper.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <sstream>

#include "base/crc32c.h"
#include "base/file_descriptor.h"
#include "base/run_on_executor.h"
#include "base/text_file.h"

namespace stripeflow {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kMinSaveInterval = 1s;
// One sector, which a disk writes atomically.
constexpr std::size_t kFileSize = 512;

std::string FormatProgress(const EtcdProgress& progress) {
  const EtcdChange& change = progress.last_change;
  std::string text =
      fmt::format("{} {} {} {} {} {} {} {}", progress.cluster_id, progress.generation,
                  progress.revision, progress.entry.term, progress.entry.index, change.generation,
                  change.revision, change.writer_id);
  if (const RaftEntryId& entry = progress.rolled_back_entry; entry != RaftEntryId()) {
    text += fmt::format(" {} {}", entry.term, entry.index);
  }
  text += fmt::format(" crc32c={:08x}", ComputeCrc32c(AsBytes(text)));
  text.resize(kFileSize, ' ');
  return text;
}

// A server without an intact file knows no progress.
EtcdProgress LoadProgress(const std::string& path) {
  const Result<std::string> text = ReadTextFile(path, kFileSize);
  if (!text.ok()) return {};
  std::istringstream fields(*text);
  EtcdProgress progress;
  fields >> progress.cluster_id >> progress.generation >> progress.revision >>
      progress.entry.term >> progress.entry.index;
  if (!fields) return {};
  // The files of release 0.3.0 end here.
  EtcdChange& change = progress.last_change;
  fields >> change.generation >> change.revision >> change.writer_id;
  if (!fields) change = {};
  fields >> progress.rolled_back_entry.term >> progress.rolled_back_entry.index;
  // The files of earlier releases have only numbers.
  const bool has_checksum = text->find_first_not_of("0123456789 \n") != std::string::npos;
  if (!has_checksum || *text == FormatProgress(progress)) return progress;
  spdlog::warn("ignoring {}, because its checksum is wrong", path);
  return {};
}

// It overwrites the file, because a rename would also flush the file system's journal.
Status WriteProgress(const std::string& path, const EtcdProgress& progress) {
  const std::string text = FormatProgress(progress);
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  if (!file.is_valid()) return WriteTextFile(path, text);
  return WriteFully(file.get(), AsBytes(text)) ? Status() : MakeSystemError("write " + path);
}

}  // namespace

EtcdProgressKeeper::EtcdProgressKeeper(EventLoop& loop, Network& network,
                                       const ServerOptions& options,
                                       const std::string& data_directory,
                                       const std::string& witness_directory)
    : loop_(loop), server_id_(options.server_id), changed_(loop), save_ended_(loop) {
  files_.emplace_back(loop, data_directory + "/etcd_position");
  if (!witness_directory.empty()) {
    files_.emplace_back(loop,
                        fmt::format("{}/server-{}.etcd_position", witness_directory, server_id_));
  }
  for (ProgressFile& file : files_) file.saved_progress = LoadProgress(file.path);
  progress_ = files_.front().saved_progress;
  if (IsUsable(files_.back())) progress_.Merge(files_.back().saved_progress);
  const Credentials credentials{.secret = options.cluster_key};
  for (const std::string& address : options.meta_addresses) {
    exchanges_.Spawn(ExchangeWith(std::make_unique<Channel>(loop, network, credentials, address)));
  }
}

std::shared_ptr<const EtcdChange> EtcdProgressKeeper::StartSaving(std::uint64_t cluster_id) {
  if (progress_.cluster_id != cluster_id) progress_ = {};
  for (ProgressFile& file : files_) {
    if (file.saved_progress.cluster_id != cluster_id) file.saved_progress = {};
    if (IsUsable(file)) progress_.Merge(file.saved_progress);
  }
  *last_change_ = progress_.last_change;
  if (savers_.size() == 0) {
    for (ProgressFile& file : files_) savers_.Spawn(SaveChanges(file));
  }
  return last_change_;
}

Task<> EtcdProgressKeeper::ExchangeWith(std::unique_ptr<Channel> channel) {
  while (true) {
    const ExchangeEtcdProgressRequest request{progress_, server_id_, GetSavedChange()};
    const auto reply = co_await channel->Call(request, loop_.Now() + kCallTimeout);
    if (!reply.ok()) {
      channel->Disconnect("no progress");
      co_await SleepFor(loop_, kRetryDelay);
    } else if (reply->progress.cluster_id != 0) {
      if (reply->progress.cluster_id != progress_.cluster_id) progress_ = {};
      progress_.Merge(reply->progress);
      *last_change_ = progress_.last_change;
      changed_.NotifyAll();
      if (reply->requires_save && savers_.size() != 0) co_await SaveProgress();
    }
  }
}

Task<> EtcdProgressKeeper::SaveProgress() {
  const std::uint64_t request_count = ++request_count_;
  const auto has_finished = [&](const ProgressFile& file) {
    return file.finished_request_count >= request_count;
  };
  const auto has_saved = [&](const ProgressFile& file) {
    return has_finished(file) && IsUsable(file);
  };
  changed_.NotifyAll();
  while (std::ranges::none_of(files_, has_saved) && !std::ranges::all_of(files_, has_finished)) {
    co_await save_ended_.Wait();
  }
}

Task<> EtcdProgressKeeper::SaveChanges(ProgressFile& file) {
  for (TimePoint next_save_time = loop_.Now();;) {
    while (file.finished_request_count == request_count_) {
      if (progress_ == file.saved_progress) {
        co_await changed_.Wait();
      } else if (loop_.Now() < next_save_time) {
        co_await changed_.WaitUntil(next_save_time);
      } else {
        break;
      }
    }
    const std::uint64_t request_count = request_count_;
    if (const EtcdProgress progress = progress_; progress != file.saved_progress) {
      auto save =
          RunOnExecutor(loop_, file.thread, std::bind_front(WriteProgress, file.path, progress));
      const Status status = co_await save;
      if (status.ok()) file.saved_progress = progress;
      if (!status.ok() && !file.has_save_failed) {
        spdlog::warn("cannot save etcd's progress: {}", status.message());
      }
      file.has_save_failed = !status.ok();
      next_save_time = loop_.Now() + kMinSaveInterval;
    }
    file.finished_request_count = request_count;
    save_ended_.NotifyAll();
  }
}

// The second file outlasts the disk, and must not make an empty one look like that of a cluster.
bool EtcdProgressKeeper::IsUsable(const ProgressFile& file) const {
  return !file.has_save_failed &&
         file.saved_progress.cluster_id == files_.front().saved_progress.cluster_id;
}

std::optional<EtcdChange> EtcdProgressKeeper::GetSavedChange() const {
  std::optional<EtcdChange> change;
  for (const ProgressFile& file : files_) {
    if (savers_.size() != 0 && IsUsable(file))
      change = std::max(change.value_or(EtcdChange()), file.saved_progress.last_change);
  }
  return change;
}

}  // namespace stripeflow
