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
                                       const std::string& data_directory)
    : loop_(loop),
      server_id_(options.server_id),
      path_(data_directory + "/etcd_position"),
      saved_position_(LoadPosition(path_)),
      position_(saved_position_),
      changed_(loop),
      save_mutex_(loop, 1),
      thread_(loop, "etcd-position", 1) {
  const Credentials credentials{.secret = options.cluster_key};
  for (const std::string& address : options.meta_addresses) {
    exchanges_.Spawn(ExchangeWith(std::make_unique<Channel>(loop, network, credentials, address)));
  }
}

std::shared_ptr<const EtcdChange> EtcdPositionKeeper::StartSaving(std::uint64_t cluster_id) {
  if (saved_position_.cluster_id != cluster_id) saved_position_ = {};
  if (position_.cluster_id != cluster_id) position_ = saved_position_;
  *last_change_ = position_.last_change;
  if (saver_.size() == 0) saver_.Spawn(SaveChanges());
  return last_change_;
}

Task<> EtcdPositionKeeper::ExchangeWith(std::unique_ptr<Channel> channel) {
  while (true) {
    ExchangeEtcdPositionRequest request{position_, server_id_};
    if (saver_.size() != 0 && !has_save_failed_) request.saved_change = saved_position_.last_change;
    const auto reply = co_await channel->Call(request, loop_.Now() + kCallTimeout);
    if (!reply.ok()) {
      channel->Disconnect("no position");
      co_await SleepFor(loop_, kRetryDelay);
    } else if (reply->position.cluster_id != 0) {
      if (reply->position.cluster_id != position_.cluster_id) position_ = {};
      position_.Merge(reply->position);
      *last_change_ = position_.last_change;
      changed_.NotifyAll();
      if (reply->requires_save) co_await SavePosition();
    }
  }
}

Task<> EtcdPositionKeeper::SaveChanges() {
  while (true) {
    while (position_ == saved_position_) co_await changed_.Wait();
    co_await SavePosition();
    co_await SleepFor(loop_, kMinSaveInterval);
  }
}

Task<> EtcdPositionKeeper::SavePosition() {
  const Semaphore::Permit permit = co_await save_mutex_.Acquire();
  const EtcdPosition position = position_;
  if (position == saved_position_) co_return;
  auto save = RunOnExecutor(loop_, thread_, std::bind_front(WritePosition, path_, position));
  const Status status = co_await save;
  if (status.ok()) saved_position_ = position;
  if (!status.ok() && !has_save_failed_) {
    spdlog::warn("cannot save etcd's position: {}", status.message());
  }
  has_save_failed_ = !status.ok();
}

}  // namespace stripeflow
