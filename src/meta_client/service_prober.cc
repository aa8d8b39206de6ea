#include "meta_client/service_prober.h"

#include "protocol/meta_space_messages.h"

namespace stripeflow {
namespace {

// A probe that is answered first proves nothing unless it was sent this much later, and this many
// times its own latency later.
constexpr Duration kMinOvertakingTime = 500ms;
constexpr int kOvertakingLatencyFactor = 2;
// Longer than a probe takes in a service that is running. The connection is then presumed dead.
constexpr Duration kProbeTimeout = 20s;

}  // namespace

Task<> ServiceProber::ProbeRepeatedly(std::size_t index) {
  while (true) {
    co_await SleepFor(loop_, kProbeInterval);
    StartProbe(index);
  }
}

bool ServiceProber::CheckOvertaken(std::size_t silent_index, std::size_t index) {
  const State& silent = states_[silent_index];
  if (!silent.is_probing || loop_.Now() < silent.send_time + kMinOvertakingTime) return false;
  const State& other = states_[index];
  const Duration min_time = std::max(kMinOvertakingTime, kOvertakingLatencyFactor * other.latency);
  if (other.ended_send_time >= silent.send_time + min_time) return true;
  StartProbe(index);
  return false;
}

Duration ServiceProber::GetLatency(std::size_t index) const {
  const State& state = states_[index];
  return state.is_probing ? std::max(state.latency, loop_.Now() - state.send_time) : state.latency;
}

void ServiceProber::StartProbe(std::size_t index) {
  const State& state = states_[index];
  if (!state.is_probing && loop_.Now() >= state.send_time + kProbeInterval)
    probes_.Spawn(SendProbe(index));
}

// An error ends the probe too, since a call gets such an error just as quickly.
Task<> ServiceProber::SendProbe(std::size_t index) {
  State& state = states_[index];
  Channel& channel = *channels_[index];
  state.is_probing = true;
  state.send_time = loop_.Now();
  const GetRequestEpochRequest probe;
  const auto reply = co_await channel.Call(probe, state.send_time + kProbeTimeout);
  if (reply.status().code() == ETIMEDOUT) channel.DisconnectStalled("no reply");
  state.is_probing = false;
  state.ended_send_time = state.send_time;
  state.latency = loop_.Now() - state.send_time;
  probe_ended_.NotifyAll();
}

}  // namespace stripeflow
