#include "server/etcd_position_keeper.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <sstream>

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

// A server without a readable file knows no position.
EtcdPosition LoadPosition(const std::string& path) {
  const Result<std::string> text = ReadTextFile(path, kFileSize);
  if (!text.ok()) return {};
  std::istringstream fields(*text);
  EtcdPosition position;
  fields >> position.cluster_id >> position.generation >> position.revision >>
      position.entry.term >> position.entry.index;
  return fields ? position : EtcdPosition();
}

// It overwrites the file, because a rename would also flush the file system's journal.
Status SavePosition(const std::string& path, const EtcdPosition& position) {
  std::string text = fmt::format("{} {} {} {} {}", position.cluster_id, position.generation,
                                 position.revision, position.entry.term, position.entry.index);
  text.resize(kFileSize, ' ');
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  if (!file.is_valid()) return WriteTextFile(path, text);
  return WriteFully(file.get(), AsBytes(text)) ? Status() : MakeSystemError("write " + path);
}

}  // namespace

EtcdPositionKeeper::EtcdPositionKeeper(EventLoop& loop, Network& network,
                                       const ServerOptions& options,
                                       const std::string& data_directory)
    : loop_(loop),
      path_(data_directory + "/etcd_position"),
      saved_position_(LoadPosition(path_)),
      position_(saved_position_),
      changed_(loop),
      thread_(loop, "etcd-position", 1) {
  const Credentials credentials{.secret = options.cluster_key};
  for (const std::string& address : options.meta_addresses) {
    exchanges_.Spawn(ExchangeWith(std::make_unique<Channel>(loop, network, credentials, address)));
  }
}

void EtcdPositionKeeper::StartSaving() {
  if (saver_.size() == 0) saver_.Spawn(SaveChanges());
}

Task<> EtcdPositionKeeper::ExchangeWith(std::unique_ptr<Channel> channel) {
  while (true) {
    const ExchangeEtcdPositionRequest request{position_};
    const Result<EtcdPosition> reply = co_await channel->Call(request, loop_.Now() + kCallTimeout);
    if (!reply.ok()) {
      channel->Disconnect("no position");
      co_await SleepFor(loop_, kRetryDelay);
    } else if (reply->cluster_id != 0 &&
               (reply->cluster_id != position_.cluster_id || reply->IsAfter(position_))) {
      position_ = *reply;
      changed_.NotifyAll();
    }
  }
}

Task<> EtcdPositionKeeper::SaveChanges() {
  for (bool has_failed = false;;) {
    while (position_ == saved_position_) co_await changed_.Wait();
    const EtcdPosition position = position_;
    auto save = RunOnExecutor(loop_, thread_, std::bind_front(SavePosition, path_, position));
    const Status status = co_await save;
    if (status.ok()) saved_position_ = position;
    if (!status.ok() && !has_failed)
      spdlog::warn("cannot save etcd's position: {}", status.message());
    has_failed = !status.ok();
    co_await SleepFor(loop_, kMinSaveInterval);
  }
}

}  // namespace stripeflow
