#include "redundancy/failover/copy_pacing.h"

#include <cmath>

namespace stripeflow {
namespace {

// Repairs have no limit while clients wait for the disk for less than this share of the time.
constexpr double kMaxLightLoadShare = 0.125;
constexpr double kDecaySeconds = 0.5;
// For each reply, so the window changes by these fractions in the time of one copy.
constexpr double kWindowIncrease = 0.25;
constexpr double kWindowDecrease = 0.5;
constexpr std::size_t kMinWindowSize = 2;
// The window has at least one copy for this many servers.
constexpr std::size_t kServerCountPerCopy = 6;

}  // namespace

void DiskShareMeter::Rate::Update(double new_total, double seconds) {
  const double sample = (new_total - std::exchange(total, new_total)) / seconds;
  per_second -= std::expm1(-seconds / kDecaySeconds) * (sample - per_second);
}

ClientLoad DiskShareMeter::MeasureLoad() {
  const Throttle& throttle = context_.throttle;
  const TimePoint now = context_.loop.Now();
  if (now > update_time_) {
    const double seconds = ToSeconds(now - std::exchange(update_time_, now));
    const StoreStatistics disk = context_.store.GetStatistics();
    client_seconds_.Update(ToSeconds(throttle.GetForegroundTime()), seconds);
    repair_bytes_.Update(static_cast<double>(throttle.repair_bytes()), seconds);
    disk_bytes_.Update(static_cast<double>(disk.read_bytes + disk.written_bytes), seconds);
  }
  if (!throttle.IsForegroundActive()) return ClientLoad::kNone;
  const bool allows_more =
      client_seconds_.per_second < kMaxLightLoadShare ||
      100 * repair_bytes_.per_second < context_.options.rebuild_percent * disk_bytes_.per_second;
  return allows_more ? ClientLoad::kAllowsMoreCopies : ClientLoad::kNeedsFewerCopies;
}

std::size_t CopyWindow::GetSize() const {
  const std::size_t min_size =
      std::max(peers_.GetServerCount() / kServerCountPerCopy, kMinWindowSize);
  return std::min(min_size + static_cast<std::size_t>(added_size_), kMaxSize);
}

void CopyWindow::NoteReply(ClientLoad load, std::size_t order_count) {
  if (load == ClientLoad::kNeedsFewerCopies) {
    added_size_ = std::max(added_size_ - kWindowDecrease, 0.0);
  } else if (load == ClientLoad::kAllowsMoreCopies && GetSize() < std::min(order_count, kMaxSize)) {
    added_size_ += kWindowIncrease;
  }
}

}  // namespace stripeflow
