#include "redundancy/reconciler/window_pass.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "protocol/lost_domains.h"
#include "protocol/parity_code.h"
#include "redundancy/extents.h"
#include "redundancy/failover/fragment_relocation.h"
#include "redundancy/failover/rebuilt_disks.h"
#include "redundancy/reconciler/member_fetch.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentCallCount = 64;
constexpr std::size_t kConcurrentBuildCount = 64;
constexpr std::size_t kMaxKeyCountPerCall = 4096;
// Bounds the data that one call moves.
constexpr std::size_t kMaxRepairCountPerCall = 512;
// Bounds the descriptors of one window for server sets of any size.
constexpr std::size_t kFullPageServerCount = 64;

template <typename Value, typename Visitor>
Task<Status> TryForEachServer(const std::map<ServerId, Value>& values, const Visitor& visit) {
  auto next = values.begin();
  const auto visit_next = [&](std::size_t /*index*/) {
    const auto current = next++;
    return visit(current->first, current->second);
  };
  co_return co_await TryForEach(values.size(), kConcurrentCallCount, visit_next);
}

// Returns the union, ascending and disjoint.
std::vector<FragmentKeyRange> MergeRanges(std::vector<FragmentKeyRange> ranges) {
  std::ranges::sort(ranges, {}, &FragmentKeyRange::start);
  std::vector<FragmentKeyRange> merged;
  for (const FragmentKeyRange& range : ranges) {
    if (merged.empty() || merged.back().end < range.start) merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

Status CheckCount(std::size_t actual, std::size_t expected) {
  if (actual == expected) return {};
  return MakeError(EPROTO, "a reply has item_count={} instead of {}", actual, expected);
}

std::vector<ServerId> ListServers(const Layout& layout, ServerId worker) {
  return layout.redundancy == Redundancy::kParity ? layout.servers : std::vector{worker};
}

std::size_t CountAbsentDomains(const ClusterView& view, const Layout& layout) {
  std::vector<ServerId> servers = layout.servers;
  std::erase_if(servers, [&](ServerId server) {
    const ServerInfo* info = view.FindServer(server);
    return info == nullptr || !info->HasAbsentDisk();
  });
  return CountLostDomains(view, layout, servers);
}

// See PassToken::absence_id.
std::uint64_t GetAbsenceId(const ClusterView& view, const Layout& layout) {
  std::uint64_t id = 0;
  for (const ServerId server : layout.servers) {
    const ServerInfo* info = view.FindServer(server);
    if (info == nullptr || !info->HasAbsentDisk()) continue;
    id += MixBits(std::uint64_t{server} << 32U | info->incarnation);
  }
  return id;
}

}  // namespace

WindowPass::WindowPass(RedundancyContext& context, const RunPassRequest& request, LayoutPtr layout)
    : context_(context),
      layout_(std::move(layout)),
      servers_(ListServers(*layout_, context.server_id())),
      scope_(request.scope),
      records_losses_(request.window.records_losses),
      is_repair_(request.window.is_repair),
      token_{request.window.file},
      state_{.is_reclamation = request.window.is_reclamation,
             .confirms_losses = !request.window.is_reclamation && !request.window.is_repair} {}

Task<Status> WindowPass::Collect(WindowRange range, std::size_t max_live_count) {
  const std::size_t server_count =
      layout_->redundancy == Redundancy::kParity ? layout_->servers.size() : 1;
  state_ = {.is_reclamation = state_.is_reclamation,
            .confirms_losses = state_.confirms_losses,
            .parity_count = context_.settings.parity_count,
            .max_member_count = std::min<std::size_t>(
                {kMaxGroupMemberCount, server_count - 1, layout_->stripe_count})};
  row_ids_.clear();
  group_indexes_.clear();
  SF_CO_RETURN_IF_ERROR(co_await OpenWindows(range, max_live_count));
  SF_CO_RETURN_IF_ERROR(NoteActingOwners());
  if (state_.max_member_count != 0) {
    SF_CO_RETURN_IF_ERROR(co_await CollectGroups(0, /*fences_writers=*/false));
    const std::size_t range_count = ranges_.size();
    SF_CO_RETURN_IF_ERROR(co_await ExtendWindows());
    SF_CO_RETURN_IF_ERROR(co_await CollectGroups(range_count, /*fences_writers=*/false));
    if (NeedsWriterFence()) {
      SF_CO_RETURN_IF_ERROR(co_await CollectGroups(0, /*fences_writers=*/true));
      for (auto& [key, known] : state_.fragments) known.is_fenced |= known.is_expired;
    }
  }
  if (has_placeholder_) MarkGroupsOfRebuiltDisks();
  AddOutsideMembers();
  CheckScope();
  if (needed_scope_) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await RepairFragments());
  // A shard can exceed its disk after a failover, so a repair must not wait for room at the home.
  if (!is_repair_ || !LacksSpace(state_)) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await RepairAtDelegates());
  co_return co_await ChangeDelegates();
}

Status WindowPass::NoteActingOwners() {
  const ClusterView& view = context_.peers.view();
  state_.placement = Placement(view, *layout_);
  const Placement& placement = state_.placement;
  disk_servers_.clear();
  for (const Dependency& home : token_.dependencies) {
    SF_RETURN_IF_ERROR(context_.peers.CheckFence(home));
    if (view.IsActing(home.server)) {
      state_.acting_servers.insert(home.server);
      state_.spare_bytes.erase(home.server);
      state_.packing_seed = MixBits(token_.file);
    } else {
      disk_servers_.push_back(home.server);
    }
  }
  if (state_.max_member_count == 0) return {};
  const std::size_t domain_count = placement.CountDomains(disk_servers_);
  if (domain_count <= state_.parity_count) {
    return MakeError(kRetryError, "data and parity need {} domains with disks, but file={} has {}",
                     state_.parity_count + 1, token_.file, domain_count);
  }
  for (const ServerId server : placement.ExcludeDomains(servers_, disk_servers_)) {
    state_.diskless_domains.insert(placement.GetDomain(server));
  }
  if (GetAbsenceId(view, *layout_) != token_.absence_id ||
      HasRebuiltDeadDisk(view, *layout_) != has_rebuilt_dead_disk_) {
    return MakeError(kRetryError, "the absent disks of file={} changed in the pass", token_.file);
  }
  state_.has_absent_disk = view.HasAbsentDisk(*layout_);
  state_.max_member_count = std::min(state_.max_member_count, domain_count - state_.parity_count);
  return {};
}

std::size_t WindowPass::GetMaxFragmentCount() const {
  return context_.options.page_size * kFullPageServerCount / servers_.size();
}

Task<Status> WindowPass::OpenWindows(WindowRange range, std::size_t max_live_count) {
  token_ = {.file = token_.file,
            .id = context_.loop.GenerateRandom(),
            .absence_id = GetAbsenceId(context_.peers.view(), *layout_),
            .has_several_absent_domains = CountAbsentDomains(context_.peers.view(), *layout_) > 1};
  const std::size_t max_count = GetMaxFragmentCount();
  has_rebuilt_dead_disk_ = HasRebuiltDeadDisk(context_.peers.view(), *layout_);
  has_placeholder_ = false;
  const OpenWindowRequest request{
      .token = token_,
      .range = range,
      .max_live_count = static_cast<std::uint32_t>(std::min(max_live_count, max_count)),
      .max_fragment_count = static_cast<std::uint32_t>(max_count),
      .scope = scope_,
      .finds_placeholder = has_rebuilt_dead_disk_};
  next_offset_ = kEndOfFile.offset;
  end_ = range.end;
  ranges_.clear();
  const auto open_window = [&](std::size_t index) -> Task<Status> {
    const ServerId home = servers_[index];
    SF_CO_ASSIGN_OR_RETURN(Window window,
                           co_await context_.peers.Call(home, request, kIndexCallTimeout));
    token_.dependencies.push_back({home, window.incarnation});
    if (window.is_repairing && records_losses_) state_.repairing_servers.insert(home);
    state_.spare_bytes[home] = window.spare_bytes;
    state_.has_full_disk |= window.is_full;
    has_placeholder_ |= window.has_placeholder;
    last_absence_versions_[home] = window.last_absence_version;
    end_ = std::min(end_, window.end);
    next_offset_ = std::min(next_offset_, window.next_offset);
    const FragmentKeyRange listed{range.start.ToKey(home), window.end.ToKey(home)};
    ranges_.push_back(listed);
    co_return AddFragments(std::move(window), listed);
  };
  co_return co_await TryForEach(servers_.size(), kConcurrentCallCount, open_window);
}

// Otherwise those members would count as live, and a dead group across a bound would need new
// parity before it could be freed.
Task<Status> WindowPass::ExtendWindows() {
  std::map<ServerId, std::set<FragmentKey>> keys;
  for (const HeldGroup& held : state_.groups) {
    for (const GroupMember& member : held.group.members) {
      const FragmentKey key = member.fragment.GetKey();
      if (state_.fragments.contains(key) || std::ranges::find(servers_, key.home) == servers_.end())
        continue;
      if (keys[key.home].size() < GetMaxFragmentCount()) keys[key.home].insert(key);
    }
  }
  const auto extend = [&](ServerId home, const std::set<FragmentKey>& home_keys) -> Task<Status> {
    const ExtendWindowRequest request{token_, {home_keys.begin(), home_keys.end()}};
    SF_CO_ASSIGN_OR_RETURN(Window window,
                           co_await context_.peers.Call(home, request, kIndexCallTimeout));
    co_return AddFragments(std::move(window), {});
  };
  co_return co_await TryForEachServer(keys, extend);
}

Status WindowPass::AddFragments(Window window, const FragmentKeyRange& listed) {
  for (WindowFragment& fragment : window.fragments) {
    SF_RETURN_IF_ERROR(ValidateFragment(fragment.entry.fragment, context_.settings.chunk_size));
    const FragmentKey key = fragment.entry.fragment.GetKey();
    KnownFragment known{std::move(fragment), key.version < window.version_floor};
    // An absent disk may hold its writer's group, so only seeing that group lets a pass free it.
    if (std::max(key.version, key.tag) < window.absence_version) {
      known.is_below_floor = known.is_fenced = known.is_expired = false;
    }
    if (!state_.fragments.emplace(key, std::move(known)).second) continue;
    if (key < listed.start || key >= listed.end) ranges_.push_back({key, GetNextKey(key)});
  }
  return {};
}

// See rebuilt_disks.h.
void WindowPass::MarkGroupsOfRebuiltDisks() {
  for (auto& [key, known] : state_.fragments) {
    known.may_have_absent_group |= key.version < last_absence_versions_[key.home];
  }
}

// The fence costs every slow write to the file a round trip, so it is raised only to free
// something.
bool WindowPass::NeedsWriterFence() const {
  std::set<FragmentKey> keys;
  for (const auto& [key, known] : state_.fragments) {
    if (known.is_expired && !known.is_below_floor && key.tag == 0 &&
        SumSizes(known.live_extents) < known.entry.fragment.GetSize()) {
      keys.insert(keys.end(), key);
    }
  }
  for (const HeldGroup& held : state_.groups) {
    for (const GroupMember& member : held.group.members) {
      if (state_.IsFinal(held, member)) keys.erase(member.fragment.GetKey());
    }
  }
  return !keys.empty();
}

Task<Status> WindowPass::CollectGroups(std::size_t first_range_index, bool fences_writers) {
  const std::vector<FragmentKeyRange> ranges =
      MergeRanges({ranges_.begin() + first_range_index, ranges_.end()});
  const auto collect = [&](std::size_t index) {
    return ListGroups(servers_[index], ranges, fences_writers);
  };
  co_return co_await TryForEach(servers_.size(), kConcurrentCallCount, collect);
}

Task<Status> WindowPass::ListGroups(ServerId holder, const std::vector<FragmentKeyRange>& ranges,
                                    bool fences_writers) {
  FragmentKey cursor;
  while (true) {
    const auto first = std::ranges::upper_bound(ranges, cursor, {}, &FragmentKeyRange::end);
    if (first == ranges.end()) co_return Status();
    const auto count = std::min<std::size_t>(ranges.end() - first, kMaxKeyCountPerCall);
    ListGroupsRequest request{token_, {first, first + count}, fences_writers};
    request.ranges.front().start = std::max(first->start, cursor);
    SF_CO_ASSIGN_OR_RETURN(GroupPage page,
                           co_await context_.peers.Call(holder, request, kIndexCallTimeout));
    for (ParityGroup& group : page.groups) {
      SF_CO_RETURN_IF_ERROR(ValidateGroup(group, holder, context_.settings.chunk_size));
      AddRow(holder, std::move(group));
    }
    cursor = page.next.value_or(request.ranges.back().end);
  }
}

void WindowPass::AddRow(ServerId holder, ParityGroup record) {
  if (!row_ids_.emplace(holder, record.id).second) return;
  const GroupId first_id = GetRowId(record.id, 0, state_.parity_count);
  for (auto [entry, end] = group_indexes_.equal_range(first_id); entry != end; ++entry) {
    if (state_.TryAddRow(state_.groups[entry->second], holder, record)) return;
  }
  group_indexes_.emplace(first_id, state_.groups.size());
  const HeldRow row{holder, record.id};
  state_.groups.push_back({{row}, std::move(record)});
}

void WindowPass::AddOutsideMembers() {
  for (const HeldGroup& held : state_.groups) {
    for (const GroupMember& member : held.group.members) {
      const FragmentKey key = member.fragment.GetKey();
      if (state_.fragments.contains(key) || !IsInServerSet(*layout_, key.home)) continue;
      state_.fragments[key] = {{{member.fragment}, member.fragment.extents}, false, true};
    }
  }
}

// All extents count, because a trimmed copy can start at any of them.
void WindowPass::CheckScope() {
  Extent hull = scope_;
  for (const auto& [key, known] : state_.fragments) {
    hull = GetHull(hull, {key.offset, known.entry.fragment.extents.back().end() - key.offset});
  }
  needed_scope_ = hull != scope_ ? std::optional(hull) : std::nullopt;
}

// The homes are asked after the holders: a group follows its members, so a member that is absent
// now has been freed.
Task<Status> WindowPass::RepairFragments() {
  std::map<ServerId, std::vector<FragmentKey>> keys;
  for (const auto& [key, known] : state_.fragments) {
    if (!known.is_readable && !known.live_extents.empty()) keys[key.home].push_back(key);
  }
  const auto repair = [this](ServerId home, const std::vector<FragmentKey>& home_keys) {
    return RepairAtHome(home, home_keys);
  };
  co_return co_await TryForEachServer(keys, repair);
}

Task<Status> WindowPass::RepairAtHome(ServerId home, const std::vector<FragmentKey>& keys) {
  for (auto first = keys.begin(); first != keys.end();) {
    const auto last = first + std::min<std::size_t>(keys.end() - first, kMaxRepairCountPerCall);
    const std::span<const FragmentKey> batch(first, last);
    SF_CO_ASSIGN_OR_RETURN(const auto outcomes, co_await CallRepair(home, batch));
    for (const RepairOutcome outcome : outcomes) {
      const auto known = state_.fragments.find(*first++);
      known->second.is_readable = outcome == RepairOutcome::kReadable;
      known->second.lacks_space = outcome == RepairOutcome::kDiskFull;
      if (outcome != RepairOutcome::kAbsent) continue;
      // Its location was revoked, so the bytes that it hid are live again.
      if (!known->second.is_outside) co_return MakeError(kRetryError, "a live fragment is gone");
      state_.fragments.erase(known);
    }
  }
  co_return Status();
}

Task<Result<std::vector<RepairOutcome>>> WindowPass::CallRepair(ServerId home,
                                                                std::span<const FragmentKey> keys) {
  if (!state_.acting_servers.contains(home)) {
    const RepairFragmentsRequest request{token_, {keys.begin(), keys.end()}};
    SF_CO_ASSIGN_OR_RETURN(RepairFragmentsReply reply,
                           co_await context_.peers.Call(home, request, kDataCallTimeout));
    SF_CO_RETURN_IF_ERROR(CheckCount(reply.outcomes.size(), keys.size()));
    co_return std::move(reply.outcomes);
  }
  co_return co_await CallRelocate(home, keys);
}

Task<Result<std::vector<RepairOutcome>>> WindowPass::CallRelocate(
    ServerId home, std::span<const FragmentKey> keys) {
  const RelocateRequest request{token_.file,
                                ChooseDelegates(context_.loop, state_, disk_servers_, keys)};
  SF_CO_ASSIGN_OR_RETURN(const RelocateReply reply,
                         co_await context_.peers.Call(home, request, kDataCallTimeout));
  SF_CO_RETURN_IF_ERROR(CheckCount(reply.relocations.size(), keys.size()));
  std::vector<RepairOutcome> outcomes;
  bool has_found_full_delegate = false;
  for (const Relocation& relocation : reply.relocations) {
    const RelocationOrder& order = request.orders[outcomes.size()];
    outcomes.push_back(relocation.outcome);
    if (relocation.outcome == RepairOutcome::kDiskFull) {
      has_found_full_delegate |= std::exchange(state_.spare_bytes.at(order.delegate), 0) != 0;
    }
    if (relocation.outcome != RepairOutcome::kReadable) continue;
    FragmentEntry& entry = state_.fragments.at(order.key).entry;
    entry.state = FragmentState::kRemote;
    entry.delegate = relocation.delegate;
  }
  if (has_found_full_delegate) co_return co_await CallRelocate(home, keys);
  co_return outcomes;
}

bool WindowPass::HasPossibleHolders(const FragmentEntry& entry) const {
  const Placement& placement = state_.placement;
  return placement.CountDomains(placement.ExcludeDomains(
             disk_servers_, {entry.fragment.home, entry.delegate})) >= state_.parity_count;
}

Task<Status> WindowPass::RepairAtDelegates() {
  std::vector<KnownFragment*> fragments;
  for (auto& [key, known] : state_.fragments) {
    if (known.lacks_space && known.entry.state == FragmentState::kRemote &&
        std::ranges::find(disk_servers_, known.entry.delegate) != disk_servers_.end() &&
        HasPossibleHolders(known.entry)) {
      fragments.push_back(&known);
    }
  }
  const auto repair = [&](std::size_t index) { return RepairAtDelegate(*fragments[index]); };
  co_return co_await TryForEach(fragments.size(), kConcurrentCallCount, repair);
}

Task<Status> WindowPass::RepairAtDelegate(KnownFragment& known) {
  const FragmentEntry& entry = known.entry;
  Status status = co_await VerifyCopyOnDisk(context_.peers, token_.file, entry);
  if (IsLossError(status)) {
    const StoreCopyRequest request{token_.file, entry.fragment};
    status = GetStatus(co_await context_.peers.Call(entry.delegate, request, kDataCallTimeout));
  }
  if (status.code() == ENOSPC) co_return Status();
  SF_CO_RETURN_IF_ERROR(status);
  known.lacks_space = false;
  known.is_readable = known.stays_at_delegate = true;
  co_return Status();
}

Task<Status> WindowPass::ChangeDelegates() {
  std::map<ServerId, std::vector<FragmentKey>> keys;
  for (const auto& [key, known] : state_.fragments) {
    if (known.lacks_space && known.entry.state == FragmentState::kRemote &&
        !state_.acting_servers.contains(key.home) &&
        !state_.placement.ListDelegates(key.home, disk_servers_).empty()) {
      keys[key.home].push_back(key);
    }
  }
  const auto change = [this](ServerId home, const std::vector<FragmentKey>& home_keys) {
    return ChangeDelegatesOfHome(home, home_keys);
  };
  co_return co_await TryForEachServer(keys, change);
}

Task<Status> WindowPass::ChangeDelegatesOfHome(ServerId home,
                                               const std::vector<FragmentKey>& keys) {
  for (std::size_t start = 0; start < keys.size(); start += kMaxRepairCountPerCall) {
    const std::span<const FragmentKey> batch =
        std::span(keys).subspan(start, std::min(keys.size() - start, kMaxRepairCountPerCall));
    const Result<std::vector<RepairOutcome>> outcomes = co_await CallRelocate(home, batch);
    // The home is of release 0.5.0, or has no room for the locations. The rest of the window can
    // still be protected.
    if (outcomes.status().code() == kFencedError || outcomes.status().code() == ENOSPC) break;
    SF_CO_RETURN_IF_ERROR(outcomes);
    for (std::size_t index = 0; index < batch.size(); ++index) {
      KnownFragment& known = state_.fragments.at(batch[index]);
      if ((*outcomes)[index] != RepairOutcome::kReadable || !HasPossibleHolders(known.entry))
        continue;
      known.lacks_space = false;
      known.is_readable = known.stays_at_delegate = true;
    }
  }
  co_return Status();
}

Task<Status> WindowPass::Execute(const WindowPlan& plan) {
  SF_CO_ASSIGN_OR_RETURN(const TrimResults trimmed, co_await TrimFragments(plan));
  const auto build = [&](std::size_t index) { return BuildGroup(plan.new_groups[index], trimmed); };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(plan.new_groups.size(), kConcurrentBuildCount, build));
  std::vector<HeldRow> freed_rows;
  for (const std::size_t index : plan.freed_groups)
    std::ranges::copy(state_.groups[index].rows, std::back_inserter(freed_rows));
  SF_CO_RETURN_IF_ERROR(co_await FreeRows(freed_rows));
  co_return co_await FreeFragments(plan);
}

Task<Result<WindowPass::TrimResults>> WindowPass::TrimFragments(const WindowPlan& plan) {
  std::map<ServerId, TrimRequest> requests;
  const auto get_request = [&](ServerId home) -> TrimRequest& {
    const auto [request, is_new] = requests.try_emplace(home);
    if (is_new) request->second.token = token_;
    return request->second;
  };
  for (const TrimOrder& order : plan.trims) get_request(order.key.home).orders.push_back(order);
  for (const std::vector<PlannedMember>& members : plan.new_groups) {
    for (const PlannedMember& member : members) {
      get_request(member.key.home).member_keys.push_back(member.key);
    }
  }
  TrimResults results;
  const auto trim = [&](ServerId home, const TrimRequest& request) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(TrimReply reply,
                           co_await context_.peers.Call(home, request, kDataCallTimeout));
    SF_CO_RETURN_IF_ERROR(CheckCount(reply.copies.size(), request.orders.size()));
    for (std::size_t index = 0; index < request.orders.size(); ++index) {
      results.copies[request.orders[index].key] = std::move(reply.copies[index]);
    }
    results.positions[home] = reply.position;
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEachServer(requests, trim));
  co_return results;
}

GroupMember WindowPass::MakeMember(const PlannedMember& planned, const TrimResults& trimmed) const {
  const KnownFragment& known = state_.fragments.at(planned.key);
  const auto copy = trimmed.copies.find(planned.key);
  GroupMember member{.fragment = copy != trimmed.copies.end() ? copy->second : known.entry.fragment,
                     .home_position = trimmed.positions.at(planned.key.home),
                     .is_provisional = planned.is_provisional};
  // The delegate's read error may be transient, so a placeholder keeps the location too. Its holder
  // needs another domain.
  const bool stays_remote = !known.is_readable || !state_.CanStoreAtHome(known);
  if (stays_remote && known.entry.state == FragmentState::kRemote &&
      (known.is_readable || HasPossibleHolders(known.entry))) {
    member.delegate = Dependency{.server = known.entry.delegate};
  }
  return member;
}

Task<Status> WindowPass::BuildGroup(std::span<const PlannedMember> members,
                                    const TrimResults& trimmed) {
  BuildGroupRequest request{token_, context_.loop.GenerateRandom() | kPlaceholderIdLimit};
  if (!state_.fragments.at(members.front().key).is_readable) request.group %= kPlaceholderIdLimit;
  std::vector<ServerId> occupied;
  for (const PlannedMember& member : members) {
    const GroupMember& added = request.members.emplace_back(MakeMember(member, trimmed));
    occupied.push_back(added.fragment.home);
    if (added.delegate) occupied.push_back(added.delegate->server);
  }
  if (!members.front().excluded_holders.empty()) occupied = members.front().excluded_holders;
  std::vector<ServerId> candidates =
      state_.placement.ExcludeDomains(disk_servers_, std::move(occupied));
  std::vector<HeldRow> rows;
  const Status status = co_await BuildRows(request, members, std::move(candidates), rows);
  if (status.code() != ENOSPC) co_return status;
  if (!rows.empty()) SF_CO_RETURN_IF_ERROR(co_await FreeRows(rows));
  if (members.size() == 1) co_return status;
  // The homes of each half are possible holders for the other.
  const std::size_t half_count = members.size() / 2;
  SF_CO_RETURN_IF_ERROR(co_await BuildGroup(members.first(half_count), trimmed));
  co_return co_await BuildGroup(members.subspan(half_count), trimmed);
}

Task<Status> WindowPass::BuildRows(const BuildGroupRequest& request,
                                   std::span<const PlannedMember> members,
                                   std::vector<ServerId> candidates, std::vector<HeldRow>& rows) {
  const std::size_t parity_count = state_.parity_count;
  const std::size_t row_count = std::min(parity_count, state_.placement.CountDomains(candidates));
  // A further descriptor of a lost fragment needs only one row.
  if (row_count < (members.front().excluded_holders.empty() ? parity_count : 1)) {
    co_return MakeError(kRetryError, "member_count={} of file={} leaves no domain for the parity",
                        members.size(), token_.file);
  }
  std::vector<ServerId> holders(row_count, kNoServer);
  const std::optional<std::size_t> narrowed_group = members.front().narrowed_group;
  for (std::size_t row = 0; narrowed_group && row < row_count; ++row) {
    const ServerId holder = GetRow(*narrowed_group, row).holder;
    if (std::erase(candidates, holder) != 0) holders[row] = holder;
  }
  Status full_disk_error;
  const auto build_row = [&](std::size_t row) -> Task<Status> {
    BuildGroupRequest row_request = request;
    row_request.group = GetRowId(request.group, row, parity_count);
    for (const PlannedMember& member : members) {
      if (!member.merged_group) continue;
      const HeldRow& source = GetRow(*member.merged_group, row);
      row_request.sources.push_back({source.holder, member.key, source.id});
    }
    for (ServerId& holder = holders[row];; holder = kNoServer) {
      if (holder == kNoServer) {
        const std::vector<ServerId> choices = state_.placement.ExcludeDomains(candidates, holders);
        if (choices.empty()) co_return Status();
        holder = ChooseByFreeSpace(context_.loop, choices, state_.spare_bytes);
        std::erase(candidates, holder);
      }
      const Status status =
          GetStatus(co_await context_.peers.Call(holder, row_request, kDataCallTimeout));
      if (status.ok()) rows.push_back({holder, row_request.group});
      if (status.code() != ENOSPC) co_return status;
      full_disk_error = status;
    }
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(row_count, row_count, build_row));
  co_return rows.size() == row_count ? Status() : full_disk_error;
}

const HeldRow& WindowPass::GetRow(std::size_t index, std::size_t row) const {
  const HeldGroup& held = state_.groups[index];
  return *std::ranges::find(held.rows, GetRowId(held.group.id, row, state_.parity_count),
                            &HeldRow::id);
}

Extent WindowPass::GetOffsets() const {
  std::optional<Extent> offsets;
  for (const auto& [key, known] : state_.fragments) AddToHull(offsets, {key.offset, 1});
  return offsets.value_or(Extent{0, 1});
}

Task<Status> WindowPass::FreeRows(const std::vector<HeldRow>& rows) {
  const FreeRequest empty_request{.token = token_, .offsets = GetOffsets()};
  std::map<ServerId, FreeRequest> requests;
  for (const HeldRow& row : rows) {
    requests.try_emplace(row.holder, empty_request).first->second.groups.push_back(row.id);
  }
  co_return co_await SendAll(requests);
}

Task<Status> WindowPass::FreeFragments(const WindowPlan& plan) {
  const FreeRequest empty_request{.token = token_, .offsets = GetOffsets()};
  std::map<ServerId, FreeRequest> requests;
  std::map<ServerId, FreeCopiesRequest> delegate_requests;
  for (const FragmentKey& key : plan.freed_fragments) {
    requests.try_emplace(key.home, empty_request).first->second.fragments.push_back(key);
    const FragmentEntry& entry = state_.fragments.at(key).entry;
    if (entry.state != FragmentState::kRemote) continue;
    delegate_requests[entry.delegate].file = token_.file;
    delegate_requests[entry.delegate].keys.push_back(key);
  }
  SF_CO_RETURN_IF_ERROR(co_await SendAll(requests));
  // A delegate that misses this frees its copies below the home's version floor.
  std::ignore = co_await SendAll(delegate_requests);
  co_return Status();
}

template <typename Request>
Task<Status> WindowPass::SendAll(const std::map<ServerId, Request>& requests) {
  const auto send = [this](ServerId server, const Request& request) -> Task<Status> {
    const auto reply = co_await context_.peers.Call(server, request, kIndexCallTimeout);
    co_return reply.status();
  };
  co_return co_await TryForEachServer(requests, send);
}

}  // namespace stripeflow
