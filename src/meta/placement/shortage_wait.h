#pragma once

#include "meta/events/event_log.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

// Delays a new file that would leave out servers which are short of space, if a deletion that they
// have yet to apply may end their shortage. Its layout would outlast that.
class ShortageWait {
 public:
  ShortageWait(const Clock& clock, EventLog& events) : clock_(clock), events_(events) {}

  // kMetaUnavailableError while a file with `layout`, which was chosen from `view`, must wait.
  Task<Status> CheckLayout(const ClusterView& view, const Layout& layout);

 private:
  const Clock& clock_;
  EventLog& events_;
  Revision checked_revision_ = 0;      // Of the event log.
  std::optional<TimePoint> end_time_;  // Of the last wait in this shortage.
};

}  // namespace stripeflow::meta
