#pragma once

#include <memory>
#include <vector>

#include "base/async.h"
#include "net/channel.h"

namespace stripeflow {

// Tells a metadata service that has stopped from one that is only late. A probe is one read of etcd
// that waits behind no user's call, so a slow etcd or a long queue delays no service's probes more
// than another's. Each service has at most one probe in progress, which all calls share.
class ServiceProber {
 public:
  static constexpr Duration kProbeInterval = 200ms;

  ServiceProber(EventLoop& loop, const std::vector<std::unique_ptr<Channel>>& channels)
      : loop_(loop), channels_(channels), states_(channels.size()), probe_ended_(loop) {}

  // Runs until it is cancelled. It closes the connection if a probe has no reply at all.
  Task<> ProbeRepeatedly(std::size_t index);
  // Whether the service at `index` has overtaken the one at `silent_index`: the latter has not
  // answered a probe, and the former has answered a much later one. It sends that one when it is
  // due.
  bool CheckOvertaken(std::size_t silent_index, std::size_t index);
  // Returns when a probe ends, and at the latest after kProbeInterval.
  Task<bool> WaitForProbe() { return probe_ended_.WaitUntil(loop_.Now() + kProbeInterval); }
  // Of the last probe, or of the one in progress if that is longer.
  Duration GetLatency(std::size_t index) const;

 private:
  struct State {
    bool is_probing = false;
    TimePoint send_time = TimePoint::min();        // Of the latest probe.
    TimePoint ended_send_time = TimePoint::min();  // Of the latest probe that has ended.
    Duration latency{};
  };

  void StartProbe(std::size_t index);
  Task<> SendProbe(std::size_t index);

  EventLoop& loop_;
  const std::vector<std::unique_ptr<Channel>>& channels_;
  std::vector<State> states_;
  Condition probe_ended_;
  TaskScope probes_;
};

}  // namespace stripeflow
