#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/async.h"
#include "client/connections/flow_window.h"
#include "net/channel.h"
#include "protocol/data_messages.h"

namespace stripeflow::client {

class ServerPool;

// Each kind has its own window, so that a backlog of one never delays another.
enum class FlowKind : std::uint8_t { kWrite, kParity, kRead, kQueuedRead };

// The connection to one storage server, with its windows and liveness. It sends nothing while no
// request is open.
class ServerLink {
 public:
  // The most flows of one kind that are open at once, except for kQueuedRead.
  static constexpr std::size_t kWindowSize = 16;

  ServerLink(ServerPool& pool, ServerId id, Channel& channel);

  ServerId id() const { return id_; }
  Channel& channel() { return channel_; }

  // Waits for room in the window. A write also waits while granted data is backing up, so that the
  // server does not lend buffers that this client cannot fill. `start_time` is that of the slice.
  Task<FlowWindow::Permit> AcquireFlowPermit(FlowKind kind, TimePoint start_time);
  // Call before sending a chunk.
  void RecordChunk();

  // While a request is open, a silent connection is probed, and replaced if it is dead.
  void BeginRequest();
  void EndRequest() { --request_count_; }
  void RecordReply();
  std::uint64_t reply_count() const { return reply_count_; }
  // For how long the open requests have had no reply.
  Duration GetSilenceDuration() const {
    return request_count_ > 0 ? loop_.Now() - silence_start_time_ : Duration();
  }
  // Returns the time of the next connection attempt, which all waiting requests share.
  TimePoint RecordConnectionFailure();

  // False from a connection failure or MarkUnresponsive until the next reply. Asking starts a probe
  // if one is due.
  bool CheckResponsive();
  void MarkUnresponsive();

  // The highest version that this client has seen the server grant to a write of any file.
  Version known_version() const { return known_version_; }
  void RecordVersion(Version version) { known_version_ = std::max(known_version_, version); }

  // Asks for new load reports, unless a probe is already in flight.
  void StartProbe();

 private:
  void CheckSilence();
  Task<> RunProbe();
  Task<> WatchSilence();
  bool HasBacklog() const;

  ServerPool& pool_;
  EventLoop& loop_;
  ServerId id_;
  Channel& channel_;
  std::array<FlowWindow, 4> windows_;
  TimePoint backlog_start_time_;
  Version known_version_ = 0;

  std::size_t request_count_ = 0;
  TimePoint silence_start_time_;
  TimePoint probe_time_;  // When the next probe is due, unless a reply arrives first.
  TimePoint reply_time_;  // Of the latest reply.
  bool is_responsive_ = true;
  int failure_count_ = 0;  // Since the last reply.
  TimePoint reconnect_time_;
  std::uint64_t reply_count_ = 0;
  bool is_probing_ = false;
  Timer silence_timer_;
  TaskScope probes_;
};

// Returns a jittered delay that starts at 10 ms and doubles with `failure_count`, up to 640 ms.
Duration ComputeBackoff(EventLoop& loop, int failure_count);

}  // namespace stripeflow::client
