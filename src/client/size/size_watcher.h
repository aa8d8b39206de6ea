#pragma once

#include <map>

#include "client/call.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::client {

// One engine's streams for WatchSize and SizeNotice, one for each server.
class SizeWatcher {
 public:
  // See ClientEngine::SetSizeChangeHandler. Destroy this object before the links.
  void SetHandler(SizeChangeHandler handler);
  // Watches the file of `call` on its servers, and then returns its size.
  Task<Result<std::uint64_t>> RunWatchSize(Call& call, bool requests_lease);
  // See ClientEngine::RenewSizeWatch.
  void SendSizeWatch(ServerLink& link, const EngineFile& file);
  // See ClientEngine::WatchPages.
  Task<Status> RunWatchPages(Call& call, std::vector<ServerId> servers, Duration page_age);

 private:
  class Stream final : public StreamHandler {
   public:
    Stream(const SizeChangeHandler& handler, ServerId server, Channel& channel)
        : handler_(handler), server_(server), channel_(channel) {}
    Stream(const Stream&) = delete;
    Stream& operator=(const Stream&) = delete;
    ~Stream() override { channel_.CloseStream(id_); }

    template <typename Message>
    void SendWatch(const Message& message) {
      if (id_ == 0) id_ = channel_.OpenStream(*this);
      channel_.Send(id_, message);
    }
    void OnFrame(const Frame& frame) override;
    void OnError(const Status& /*error*/) override { id_ = 0; }

   private:
    Task<> HandleNotice(SizeNotice notice);

    const SizeChangeHandler& handler_;
    ServerId server_;
    Channel& channel_;
    StreamId id_ = 0;  // 0 while it is closed.
    TaskScope notices_;
  };

  Stream& GetStream(ServerLink& link);

  SizeChangeHandler handler_;
  std::map<ServerId, Stream> streams_;
};

// Returns once the file's watchers have handled the truncate of `revision`.
Task<Status> AnnounceTruncate(Call& call, Revision revision, std::uint64_t size);
// `size` is kWriteBackOnlySize or kOwnerChangeSize. A silent server or watcher only delays it.
Task<> AnnounceAttributeChange(EngineContext& engine, EngineFilePtr file, std::uint64_t size);

}  // namespace stripeflow::client
