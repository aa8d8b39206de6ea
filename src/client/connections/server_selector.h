#pragma once

#include <vector>

#include "client/call.h"

// Chooses servers for work that any server of a file's set can do: parity, the second copy of a
// size mark, and handed-off data.
namespace stripeflow::client {

// Returns the responsive servers of the set that are not slow, in layout order.
std::vector<ServerId> ListPreferredServers(Call& call);

// The most members that leave room for delegates and the holders on the `preferred` servers.
std::size_t GetMaxMemberCount(Call& call, const std::vector<ServerId>& preferred);

// Keeps the order of `servers`.
std::vector<ServerId> ExcludeServers(std::vector<ServerId> servers, std::vector<ServerId> excluded);

// Returns the less loaded of two random `candidates`, or kNoServer if there are none. Always taking
// the least loaded would send every client to the same server.
ServerId ChooseServer(Call& call, const std::vector<ServerId>& candidates);

// Returns the `servers` that are not known to be fuller than their peers, in order.
std::vector<ServerId> ExcludeOverfull(Call& call, std::vector<ServerId> servers);
// Like ChooseServer, for a record that takes space. An overfull server is the last choice.
ServerId ChooseServerWithRoom(Call& call, const std::vector<ServerId>& candidates);
// Returns whether `error`, of a flow to `server`, means that it is overfull, and records that. See
// LoadTable::MarkOverfull for `choice_count`.
bool RecordIfOverfull(Call& call, ServerId server, const Status& error, std::uint64_t choice_count);

// Decides when to stop waiting for a server that a call can do without. A server that is merely as
// busy as the others answers probes, and keeps the work: moving it would add to the load.
class FailoverWatch {
 public:
  // `loads` is for the direction of the work, which normally takes less than `interval`.
  FailoverWatch(Call& call, ServerId server, LoadTable& loads, Duration interval)
      : call_(call),
        link_(call.servers().GetLink(server)),
        loads_(loads),
        interval_(interval),
        start_time_(call.loop().Now()) {}

  // Runs `task`, or cancels it and returns kRetryError. `T` is Status or a Result.
  template <typename T>
  Task<T> Run(Task<T> task) {
    EventLoop& loop = call_.loop();
    RunningTask<T> running(loop, std::move(task));
    for (;;) {
      bool is_done = co_await running.WaitUntil(loop.Now() + interval_);
      if (!is_done) is_done = co_await running.WaitUntil(StartProbe());
      if (is_done) co_return running.TakeResult();
      SF_CO_RETURN_IF_ERROR(CheckServer());
    }
  }

 private:
  // Returns when the probe's reply is due.
  TimePoint StartProbe();
  Status CheckServer();

  Call& call_;
  ServerLink& link_;
  LoadTable& loads_;
  Duration interval_;
  TimePoint start_time_;
  std::uint64_t initial_reply_count_ = 0;
};

// Tracks the servers that were tried for one record.
class ServerSelector {
 public:
  explicit ServerSelector(Call& call) : call_(call) {}

  // Returns the preferred servers that have not failed, without `excluded`.
  std::vector<ServerId> ListPreferred(const std::vector<ServerId>& excluded) const;
  // Returns any server but `excluded` that has not failed. When all have, it starts again after a
  // delay, or returns the last error if no failure was transient. Beside full disks, it does not
  // wait for the return of a rebuilt server.
  Task<Result<ServerId>> ChooseFallback(std::vector<ServerId> excluded);
  // Its interval doubles with each failure, so that a cluster that is slow everywhere still
  // finishes.
  FailoverWatch MakeWatch(ServerId server) const;
  // Returns `error` if no other server can succeed either.
  Status RecordFailure(ServerId server, const Status& error);

 private:
  Call& call_;
  std::vector<ServerId> failed_servers_;
  Status last_error_;
  Status full_disk_error_;  // Of this round.
  bool has_transient_failure_ = false;
  bool has_rebuilt_server_ = false;
  int timeout_count_ = 0;
  int round_count_ = 0;
};

}  // namespace stripeflow::client
