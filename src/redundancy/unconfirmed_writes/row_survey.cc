#include "redundancy/unconfirmed_writes/row_survey.h"

#include <algorithm>

#include "protocol/parity_code.h"

namespace stripeflow {

void RowSurvey::AddReply(ServerId server, const FindGroupReply& reply) {
  for (const FoundRow& found : reply.rows) rows_.push_back({server, found});
  if (reply.may_have_lost_group) lossy_servers_.push_back(server);
}

bool RowSurvey::HasWholeGroup() const {
  return std::ranges::any_of(rows_, [this](const Row& row) {
    return placement_.CountDomains(ListHolders(row)) >= parity_count_;
  });
}

bool RowSurvey::MayHaveBeenProtected() const {
  const std::vector<ServerId> lossy_holders =
      placement_.ExcludeDomains(lossy_servers_, own_servers_);
  const auto may_have_been_whole = [&](const Row& row) {
    // The domains may have changed since the rows were placed, so each holder counts.
    return row.found.has_single_member ||
           ListHolders(row).size() +
                   placement_.ExcludeDomains(lossy_holders, row.found.member_servers).size() >=
               parity_count_;
  };
  return placement_.CountDomains(lossy_holders) >= parity_count_ ||
         std::ranges::any_of(rows_, may_have_been_whole);
}

std::vector<ServerId> RowSurvey::ListHolders(const Row& row) const {
  std::vector<ServerId> holders = {row.holder};
  for (const Row& other : rows_) {
    const bool is_other_row =
        other.found.id != row.found.id &&
        GetRowId(other.found.id, 0, parity_count_) == GetRowId(row.found.id, 0, parity_count_);
    const bool are_mirrors = other.found.has_single_member && row.found.has_single_member;
    if ((is_other_row || are_mirrors) && std::ranges::count(holders, other.holder) == 0)
      holders.push_back(other.holder);
  }
  return holders;
}

}  // namespace stripeflow
