#pragma once

#include "redundancy/context.h"

namespace stripeflow {

// Maintains Variable::kStablePosition, which limits a peer's catch-up after an unclean shutdown to
// recently written files. A record of this server before that position belongs to a write whose
// other records are all before their servers' published positions.
class StablePosition {
 public:
  // The position does not advance while `has_backlog` returns true.
  StablePosition(RedundancyContext& context, Function<bool()> has_backlog);

 private:
  // A position whose writes have ended, and a barrier that was created after that.
  struct Candidate {
    LogPosition position = 0;
    Revision barrier = 0;
  };

  Task<> Run();
  // The log position, without the variable's own records, so that an idle server stops writing.
  LogPosition SamplePosition();
  // No write with a record at or before `position` can still be acknowledged.
  Task<> Advance(LogPosition position);

  RedundancyContext& context_;
  Function<bool()> has_backlog_;
  std::optional<Candidate> candidate_;
  LogPosition sampled_position_ = 0;
  LogPosition variable_position_ = 0;  // Of the latest record of the variable.
  TaskScope tasks_;
};

}  // namespace stripeflow
