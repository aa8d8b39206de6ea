#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/async.h"
#include "base/event_loop.h"
#include "base/failover.h"
#include "base/task.h"
#include "meta_client/cluster_clock.h"
#include "meta_client/home_service.h"
#include "meta_client/service_prober.h"
#include "net/channel.h"
#include "protocol/extended_attribute_messages.h"
#include "protocol/meta_messages.h"

namespace stripeflow {

// The client of the metadata services, for one event loop. Cancel its tasks before destroying it.
//
// Every call is retried until `deadline`, across all addresses. A service that has stopped keeps
// its request while the next one gets a copy, which costs a fraction of a second. A call that is
// late because of etcd or a queue gets no copy, except for one call at a time. After ETIMEDOUT a
// mutation may or may not have been applied.
class MetaClient {
 public:
  // `addresses` must not be empty.
  MetaClient(EventLoop& loop, Network& network, const Credentials& credentials,
             const std::vector<std::string>& addresses);

  EventLoop& loop() const { return loop_; }
  // Each fetch of the view adds a sample.
  ClusterClock& clock() { return clock_; }
  // Clients with the same `seed` and addresses call the same service unless it fails or is slow.
  void SelectService(std::uint64_t seed);

  // Sends any request of protocol/meta_messages.h. A mutation gets a new `request_id`, under which
  // it is applied at most once. A request with a `kFormatVersion` fails with EPROTONOSUPPORT if a
  // service drops the connection and that version is not active, as after a restore of etcd.
  template <typename Request>
  Task<Result<typename Request::Reply>> Call(const Request& request, TimePoint deadline) {
    using Reply = typename Request::Reply;
    CallType type{Request::kType};
    if constexpr (requires { Request::kFormatVersion; })
      type.format_version = Request::kFormatVersion;
    if constexpr (requires { request.request_id; }) {
      auto encode = [mutation = request](RequestId id) mutable {
        mutation.request_id = id;
        return Encode(mutation);
      };
      return Channel::DecodeReply<Reply>(CallMutation(type, std::move(encode), deadline));
    } else {
      return Channel::DecodeReply<Reply>(CallEncoded(type, Encode(request), deadline));
    }
  }

  // Sends a request without an id to the current service, with no retry and no copy.
  template <typename Request>
  Task<Result<typename Request::Reply>> CallOnce(const Request& request, TimePoint deadline) {
    return channels_[failover_.preferred_index()]->Call(request, deadline);
  }

  // These read the state that the request is conditional on, and start again if it changes. Remove
  // and Rename first try the expected versions, if that of the (source) file is set.
  // `unlinked_file`, unless null, gets the file that the latest request may unlink, or 0, also if
  // the call fails or is cancelled.
  Task<Result<RemoveReply>> Remove(RemoveRequest request, TimePoint deadline,
                                   std::atomic<FileId>* unlinked_file = nullptr);
  Task<Result<RemoveReply>> Rename(RenameRequest request, TimePoint deadline,
                                   std::atomic<FileId>* unlinked_file = nullptr);
  Task<Result<FileInfo>> SetAttributes(SetAttributesRequest request, TimePoint deadline);
  Task<Result<FileInfo>> SetExtendedAttribute(SetExtendedAttributeRequest request,
                                              TimePoint deadline);
  Task<Result<RegisterReply>> Register(RegisterRequest request, TimePoint deadline);

  // Returns all pages of a directory.
  Task<Result<std::vector<DirectoryEntry>>> ReadDirectory(PathReference path, TimePoint deadline);

  // The newest view seen so far, or null.
  const std::shared_ptr<const ClusterView>& cached_view() const { return view_; }
  // Returns the cached view if it was requested at most `max_age` ago, and otherwise fetches one.
  // Concurrent calls share a request.
  Task<Result<std::shared_ptr<const ClusterView>>> GetView(Duration max_age, TimePoint deadline);
  // Caches a view from another reply, unless a newer one is cached.
  void UpdateView(ClusterView view);

 private:
  struct CallType {
    MessageType message_type = 0;
    std::uint32_t format_version = 0;  // 0 if every supported version has the message.
  };
  struct CallState {
    CallType type;
    ByteVector body;
    TimePoint start_time;
    std::vector<std::size_t> pending_indexes;  // Of the services that have the request.
    bool has_lost_connection = false;
  };

  Task<Result<ByteVector>> CallEncoded(CallType type, ByteVector body, TimePoint deadline);
  Task<Result<ByteVector>> SendAttempt(std::size_t index, CallState& call);
  // Waits until the service at `index` may get a copy. Returns true for a speculative one, whose
  // original is in a service that still answers probes.
  Task<bool> WaitUntilCopyIsDue(std::size_t index, const CallState& call);
  Task<Result<ByteVector>> CallMutation(CallType type, Function<ByteVector(RequestId)> encode,
                                        TimePoint deadline);
  Task<Result<EntryVersion>> ReadEntryVersion(PathReference path, TimePoint deadline);
  Task<Status> FetchView(TimePoint deadline);

  EventLoop& loop_;
  ClusterClock clock_{loop_};
  const std::vector<std::unique_ptr<Channel>> channels_;
  ServiceProber prober_{loop_, channels_};
  bool has_speculative_copy_ = false;
  Failover failover_;
  std::optional<HomeService> home_service_;
  std::uint64_t client_id_ = 0;
  std::uint64_t last_sequence_ = 0;
  Revision request_epoch_ = 0;
  std::shared_ptr<const ClusterView> view_;
  std::uint64_t view_request_count_ = 0;
  // Of the last request that succeeded.
  std::uint64_t view_request_number_ = 0;
  TimePoint view_request_time_;
  bool is_fetching_view_ = false;
  Condition view_fetch_ended_;
};

}  // namespace stripeflow
