#include "server/membership/etcd_position_keeper.h"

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

std::string FormatPosition(const EtcdPosition& position) {
  const EtcdChange& change = position.last_change;
  std::string text =
      fmt::format("{} {} {} {} {} {} {} {}", position.cluster_id, position.generation,
                  position.revision, position.entry.term, position.entry.index, change.generation,
                  change.revision, change.writer_id);
  if (const RaftPosition& entry = position.rolled_back_entry; entry != RaftPosition()) {
    text += fmt::format(" {} {}", entry.term, entry.index);
  }
  text += fmt::format(" crc32c={:08x}", ComputeCrc32c(AsBytes(text)));
  text.resize(kFileSize, ' ');
  return text;
}

// A server without an intact file knows no position.
EtcdPosition LoadPosition(const std::string& path) {
  const Result<std::string> text = ReadTextFile(path, kFileSize);
  if (!text.ok()) return {};
  std::istringstream fields(*text);
  EtcdPosition position;
  fields >> position.cluster_id >> position.generation >> position.revision >>
      position.entry.term >> position.entry.index;
  if (!fields) return {};
  // The files of release 0.3.0 end here.
  EtcdChange& change = position.last_change;
  fields >> change.generation >> change.revision >> change.writer_id;
  if (!fields) change = {};
  fields >> position.rolled_back_entry.term >> position.rolled_back_entry.index;
  // The files of earlier releases have only numbers.
  const bool has_checksum = text->find_first_not_of("0123456789 \n") != std::string::npos;
  if (!has_checksum || *text == FormatPosition(position)) return position;
  spdlog::warn("ignoring {}, because its checksum is wrong", path);
  return {};
}

// It overwrites the file, because a rename would also flush the file system's journal.
Status WritePosition(const std::string& path, const EtcdPosition& position) {
  const std::string text = FormatPosition(position);
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  if (!file.is_valid()) return WriteTextFile(path, text);
  return WriteFully(file.get(), AsBytes(text)) ? Status() : MakeSystemError("write " + path);
}

}  // namespace

EtcdPositionKeeper::EtcdPositionKeeper(EventLoop& loop, Network& network,
                                       const ServerOptions& options,
                                       const std::string& data_directory,
                                       const std::string& witness_directory)
    : loop_(loop), server_id_(options.server_id), changed_(loop), save_ended_(loop) {
  files_.emplace_back(loop, data_directory + "/etcd_position");
  if (!witness_directory.empty()) {
    files_.emplace_back(loop,
                        fmt::format("{}/server-{}.etcd_position", witness_directory, server_id_));
  }
  for (PositionFile& file : files_) file.saved_position = LoadPosition(file.path);
  position_ = files_.front().saved_position;
  if (IsUsable(files_.back())) position_.Merge(files_.back().saved_position);
  const Credentials credentials{.secret = options.cluster_key};
  for (const std::string& address : options.meta_addresses) {
    exchanges_.Spawn(ExchangeWith(std::make_unique<Channel>(loop, network, credentials, address)));
  }
}

std::shared_ptr<const EtcdChange> EtcdPositionKeeper::StartSaving(std::uint64_t cluster_id) {
  if (position_.cluster_id != cluster_id) position_ = {};
  for (PositionFile& file : files_) {
    if (file.saved_position.cluster_id != cluster_id) file.saved_position = {};
    if (IsUsable(file)) position_.Merge(file.saved_position);
  }
  *last_change_ = position_.last_change;
  if (savers_.size() == 0) {
    for (PositionFile& file : files_) savers_.Spawn(SaveChanges(file));
  }
  return last_change_;
}

Task<> EtcdPositionKeeper::ExchangeWith(std::unique_ptr<Channel> channel) {
  while (true) {
    const ExchangeEtcdPositionRequest request{position_, server_id_, GetSavedChange()};
    const auto reply = co_await channel->Call(request, loop_.Now() + kCallTimeout);
    if (!reply.ok()) {
      channel->Disconnect("no position");
      co_await SleepFor(loop_, kRetryDelay);
    } else if (reply->position.cluster_id != 0) {
      if (reply->position.cluster_id != position_.cluster_id) position_ = {};
      position_.Merge(reply->position);
      *last_change_ = position_.last_change;
      changed_.NotifyAll();
      if (reply->requires_save && savers_.size() != 0) co_await SavePosition();
    }
  }
}

Task<> EtcdPositionKeeper::SavePosition() {
  const std::uint64_t request_count = ++request_count_;
  const auto has_finished = [&](const PositionFile& file) {
    return file.finished_request_count >= request_count;
  };
  const auto has_saved = [&](const PositionFile& file) {
    return has_finished(file) && IsUsable(file);
  };
  changed_.NotifyAll();
  while (std::ranges::none_of(files_, has_saved) && !std::ranges::all_of(files_, has_finished)) {
    co_await save_ended_.Wait();
  }
}

Task<> EtcdPositionKeeper::SaveChanges(PositionFile& file) {
  for (TimePoint next_save_time = loop_.Now();;) {
    while (file.finished_request_count == request_count_) {
      if (position_ == file.saved_position) {
        co_await changed_.Wait();
      } else if (loop_.Now() < next_save_time) {
        co_await changed_.WaitUntil(next_save_time);
      } else {
        break;
      }
    }
    const std::uint64_t request_count = request_count_;
    if (const EtcdPosition position = position_; position != file.saved_position) {
      auto save =
          RunOnExecutor(loop_, file.thread, std::bind_front(WritePosition, file.path, position));
      const Status status = co_await save;
      if (status.ok()) file.saved_position = position;
      if (!status.ok() && !file.has_save_failed) {
        spdlog::warn("cannot save etcd's position: {}", status.message());
      }
      file.has_save_failed = !status.ok();
      next_save_time = loop_.Now() + kMinSaveInterval;
    }
    file.finished_request_count = request_count;
    save_ended_.NotifyAll();
  }
}

// The second file outlasts the disk, and must not make an empty one look like that of a cluster.
bool EtcdPositionKeeper::IsUsable(const PositionFile& file) const {
  return !file.has_save_failed &&
         file.saved_position.cluster_id == files_.front().saved_position.cluster_id;
}

std::optional<EtcdChange> EtcdPositionKeeper::GetSavedChange() const {
  std::optional<EtcdChange> change;
  for (const PositionFile& file : files_) {
    if (savers_.size() != 0 && IsUsable(file))
      change = std::max(change.value_or(EtcdChange()), file.saved_position.last_change);
  }
  return change;
}

}  // namespace stripeflow
