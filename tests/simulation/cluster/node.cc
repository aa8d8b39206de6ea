#include "simulation/cluster/node.h"

#include <spdlog/spdlog.h>

namespace stripeflow::simulation {

void Node::Start() {
  if (is_running()) return;
  spdlog::info("{}: start", host_);
  process_ = std::make_unique<simulator::Process>(environment_.simulator, host_);
  process_->loop().SetClockOffset(clock_offset_);
  CreateProgram();
}

void Node::Kill() {
  if (!is_running()) return;
  spdlog::info("{}: kill", host_);
  DestroyProgram();
  process_.reset();
}

void Node::CutPower() {
  spdlog::info("{}: power loss", host_);
  environment_.simulator.fabric().SetPowered(host_, false);
  Kill();
}

void Node::SetPaused(bool is_paused) {
  if (!is_running() || process_->loop().is_paused() == is_paused) return;
  spdlog::info("{}: {}", host_, is_paused ? "pause" : "resume");
  if (is_paused) {
    process_->Pause();
  } else {
    process_->Resume();
  }
}

void Node::SetSchedulingDelay(Duration delay) {
  if (is_running()) process_->loop().SetSchedulingDelay(delay);
}

void Node::SetClockOffset(Duration offset) {
  spdlog::info("{}: clock offset of {} ms", host_, offset / 1ms);
  clock_offset_ = offset;
  if (is_running()) process_->loop().SetClockOffset(offset);
}

}  // namespace stripeflow::simulation
