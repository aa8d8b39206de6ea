#pragma once

#include <vector>

#include "protocol/confirmation_messages.h"
#include "protocol/placement.h"

namespace stripeflow {

// What the servers of a file have answered to the FindGroupRequests for one fragment. A group is
// whole if it has all its rows, in distinct domains. Rows with a single member are equal, so any of
// them form a group. See specs/lone_row.pml.
class RowSurvey {
 public:
  struct Row {
    ServerId holder = 0;
    FoundRow found;
  };

  RowSurvey(Placement placement, std::size_t parity_count, const FragmentEntry& entry);

  // Call it at most once for each `server`.
  void AddReply(ServerId server, const FindGroupReply& reply);

  bool HasWholeGroup() const;
  // False only if the fragment was neither acknowledged nor read, once all servers have answered.
  bool MayHaveBeenProtected() const;
  const std::vector<Row>& rows() const { return rows_; }

 private:
  // The distinct holders of the rows that are in one group with `row`.
  std::vector<ServerId> ListHolders(const Row& row) const;

  Placement placement_;
  std::size_t parity_count_;
  std::vector<ServerId> own_servers_;  // Their domains hold no row of the fragment.
  bool is_missing_;
  std::vector<Row> rows_;
  std::vector<ServerId> lacking_servers_;
  std::vector<ServerId> suspect_servers_;  // Also those that may have lost a row in the past.
};

}  // namespace stripeflow
