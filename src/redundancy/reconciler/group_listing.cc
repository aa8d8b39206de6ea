#include "redundancy/reconciler/group_listing.h"

#include <set>

#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// The store runs concurrent queries in one job.
constexpr std::size_t kConcurrentQueryCount = 64;
// A holder has few members in most ranges, and a listing continues past the range.
constexpr std::size_t kMinListingSize = 3;
constexpr std::size_t kMaxMemberCountPerRange = 256;
constexpr std::size_t kMaxPageSize = 512 * kKiB;

using Membership = std::pair<FragmentKey, GroupId>;

struct RangeMembers {
  std::vector<Membership> members;
  std::optional<FragmentKey> next;  // Set if the listing has stopped within the range.
};

// A listing ends only between keys, so the next one makes progress.
Task<Status> ListRangeMembers(Store& store, FileId file, FragmentKeyRange range,
                              RangeMembers& listing) {
  std::vector<Membership>& members = listing.members;
  for (std::size_t limit = kMinListingSize;; limit = std::min(3 * limit, kMaxMemberCountPerRange)) {
    const Membership start = members.empty() ? Membership(range.start, 0) : members.back();
    SF_CO_ASSIGN_OR_RETURN(const auto page,
                           co_await store.ListMembers(file, start.first, start.second, limit));
    for (const StoredMember& stored : page) {
      const Membership member(stored.member.fragment.GetKey(), stored.group);
      if (member.first >= range.end) co_return Status();
      if (members.size() >= kMaxMemberCountPerRange && member.first != members.back().first) {
        listing.next = member.first;
        co_return Status();
      }
      if (members.empty() || member != members.back()) members.push_back(member);
    }
    if (page.size() < limit) co_return Status();
  }
}

class PageBuilder {
 public:
  PageBuilder(Store& store, FileId file) : store_(store), file_(file) {}

  Task<Result<GroupPage>> Build(std::span<const FragmentKeyRange> ranges) {
    while (!ranges.empty() && !page_.next) {
      std::vector<RangeMembers> listings(std::min(ranges.size(), kConcurrentQueryCount));
      const auto list_range = [&](std::size_t index) {
        return ListRangeMembers(store_, file_, ranges[index], listings[index]);
      };
      SF_CO_RETURN_IF_ERROR(co_await TryForEach(listings.size(), listings.size(), list_range));
      SF_CO_RETURN_IF_ERROR(co_await AddGroups(listings));
      ranges = ranges.subspan(listings.size());
    }
    co_return std::move(page_);
  }

 private:
  Task<Status> AddGroups(const std::vector<RangeMembers>& listings) {
    std::vector<Membership> members;
    for (auto listing = listings.begin(); listing != listings.end() && !page_.next; ++listing) {
      for (const Membership& member : listing->members) {
        if (seen_ids_.insert(member.second).second) members.push_back(member);
      }
      page_.next = listing->next;
    }
    for (std::size_t first = 0; first < members.size(); first += kConcurrentQueryCount) {
      std::vector<std::optional<StoredGroup>> groups(
          std::min(members.size() - first, kConcurrentQueryCount));
      const auto get_group = [&](std::size_t index) -> Task<Status> {
        SF_CO_ASSIGN_OR_RETURN(groups[index],
                               co_await store_.GetGroup(file_, members[first + index].second));
        co_return Status();
      };
      SF_CO_RETURN_IF_ERROR(co_await TryForEach(groups.size(), groups.size(), get_group));
      for (std::size_t index = 0; index < groups.size(); ++index) {
        if (!AddGroup(members[first + index].first, groups[index])) co_return Status();
      }
    }
    co_return Status();
  }

  // Returns false if the page is full.
  bool AddGroup(const FragmentKey& key, std::optional<StoredGroup>& stored) {
    if (size_ >= kMaxPageSize && key != last_key_) {
      page_.next = key;
      return false;
    }
    last_key_ = key;
    if (!stored) return true;
    size_ += Encode(stored->group).size();
    page_.groups.push_back(std::move(stored->group));
    return true;
  }

  Store& store_;
  const FileId file_;
  GroupPage page_;
  std::size_t size_ = 0;
  FragmentKey last_key_;
  std::set<GroupId> seen_ids_;
};

}  // namespace

Task<Result<GroupPage>> ListGroupsInRanges(Store& store, FileId file,
                                           std::span<const FragmentKeyRange> ranges) {
  PageBuilder builder(store, file);
  co_return co_await builder.Build(ranges);
}

}  // namespace stripeflow
