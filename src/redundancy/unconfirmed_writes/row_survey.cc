#include "redundancy/unconfirmed_writes/row_survey.h"

#include <algorithm>

#include "protocol/parity_code.h"
#include "redundancy/unconfirmed_writes/location_revoker.h"

namespace stripeflow {

RowSurvey::RowSurvey(Placement placement, std::size_t parity_count, const FragmentEntry& entry)
    : placement_(std::move(placement)),
      parity_count_(parity_count),
      own_servers_(ListOwnServers(entry)),
      is_missing_(entry.state == FragmentState::kMissing) {}

void RowSurvey::AddReply(ServerId server, const FindGroupReply& reply) {
  for (const FoundRow& found : reply.rows) rows_.push_back({server, found});
  if (reply.lacks_records) lacking_servers_.push_back(server);
  if (reply.lacks_records || (reply.may_have_restarted && !is_missing_))
    suspect_servers_.push_back(server);
}

bool RowSurvey::HasWholeGroup() const {
  return std::ranges::any_of(rows_, [this](const Row& row) {
    return placement_.CountDomains(ListHolders(row)) >= parity_count_;
  });
}

// A restart cannot hide the other row of a lone one. The start has detected any loss (I11), and its
// repair has replaced the group or added a placeholder. A missing fragment has had a row too.
bool RowSurvey::MayHaveBeenProtected() const {
  const std::vector<ServerId> lacking_holders =
      placement_.ExcludeDomains(lacking_servers_, own_servers_);
  const auto may_have_been_whole = [&](const Row& row) {
    // The domains may have changed since the rows were placed, so each holder counts.
    return row.found.has_single_member ||
           ListHolders(row).size() +
                   placement_.ExcludeDomains(lacking_holders, row.found.member_servers).size() >=
               parity_count_;
  };
  const std::vector<ServerId> suspect_holders =
      rows_.empty() ? placement_.ExcludeDomains(suspect_servers_, own_servers_) : lacking_holders;
  return placement_.CountDomains(suspect_holders) >= parity_count_ ||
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
