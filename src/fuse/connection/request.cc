#include "fuse/connection/request.h"

#include <algorithm>

#include "fuse/callers/caller.h"
#include "mount_protocol/system_call.h"

namespace stripeflow::mount {

bool Request::ShouldInterrupt(Duration wait_time) const {
  if (!is_pending() || interrupt_policy_ == InterruptPolicy::kNever) return false;
  if (process_ && process_->CheckEnd()) return true;
  // The kernel sends its notice once, for the first signal of any kind.
  const bool has_signal = fuse_req_interrupted(raw_) != 0;
  if (has_signal && interrupt_policy_ == InterruptPolicy::kAnySignal) return true;
  const bool is_delay_over =
      wait_time >= kInterruptDelay && interrupt_policy_ != InterruptPolicy::kFatalSignal;
  const bool may_lack_notice =
      interrupt_policy_ == InterruptPolicy::kTerminationOrExit || deferred_signals_ != 0;
  if (!has_signal && !(may_lack_notice && is_delay_over)) return false;

  const std::optional<SignalSet> pending = ReadPendingSignals(caller_.pid, deferred_signals_);
  if (!pending) return has_signal && is_delay_over;
  if (pending->Contains(SIGKILL)) return true;
  return is_delay_over && std::ranges::any_of(kInterruptingSignals, [&](int signal) {
           return pending->Contains(signal);
         });
}

}  // namespace stripeflow::mount
