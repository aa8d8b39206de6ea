#pragma once

#include "check/check_options.h"
#include "check/checked_file.h"
#include "check/random.h"

namespace stripeflow::check {

// Draws one worker's calls.
class CallGenerator {
 public:
  // Write ids count up from `first_write_id`. Library calls also get extent lists, short timeouts
  // and cancellations.
  CallGenerator(const CheckOptions& options, Random random, WriteId first_write_id)
      : mix_(options.call_mix),
        timeout_ms_(options.call_timeout / 1ms),
        uses_library_(!options.uses_mounts()),
        random_(random),
        next_write_id_(first_write_id) {}

  Call DrawFileCall(const CheckedFile& file);
  // Returns `call`, after a size query if it is a truncate. For a read of a sequential mix, it
  // returns consecutive small reads from the same offset.
  std::vector<Call> DrawSequence(Call call);
  // Returns a call with the usual timeout, and with a new write id if it is a write.
  Call CreateCall(CallKind kind, const std::string& path, std::vector<Range> ranges = {});

  Random& random() { return random_; }

 private:
  CallKind DrawKind(const CheckedFile& file);
  Range DrawRange(Range region);
  std::vector<Range> DrawRanges(Range region, bool may_overlap);

  const CallMix mix_;
  const std::uint64_t timeout_ms_;
  const bool uses_library_;
  Random random_;
  WriteId next_write_id_;
};

}  // namespace stripeflow::check
