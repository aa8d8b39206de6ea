#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <unordered_map>

#include "client/connections/server_link.h"
#include "meta_client/format_gate.h"

namespace stripeflow::client {

// Ends one engine's size leases when a server recalls them. Destroy it before the links.
class SizeLeaseTracker {
 public:
  explicit SizeLeaseTracker(MetaClient& meta) : formats_(meta) {}

  // Whether the cluster's format version has RecallableSizeBatchRequest.
  bool AreRecallsEnabled();
  // Call it before the leases of `file` are requested. The flag is set when they end early.
  std::shared_ptr<const std::atomic<bool>> TrackLeases(FileId file);
  // Returns the stream on which the server of `link` is to send its recalls.
  StreamId OpenRecallStream(ServerLink& link);

 private:
  class Stream final : public StreamHandler {
   public:
    Stream(SizeLeaseTracker& tracker, Channel& channel) : tracker_(tracker), channel_(channel) {}
    Stream(const Stream&) = delete;
    Stream& operator=(const Stream&) = delete;
    ~Stream() override { channel_.CloseStream(id_); }

    StreamId Open();
    void OnFrame(const Frame& frame) override;
    void OnError(const Status& error) override;

   private:
    SizeLeaseTracker& tracker_;
    Channel& channel_;
    StreamId id_ = 0;  // 0 while it is closed.
  };
  static constexpr std::size_t kMinRemovalCount = 1024;

  void EndLeases(FileId file);

  FormatGate formats_;
  std::unordered_map<FileId, std::weak_ptr<std::atomic<bool>>> flags_;
  std::size_t removal_threshold_ = kMinRemovalCount;
  std::map<ServerId, Stream> streams_;
};

}  // namespace stripeflow::client
