#include "redundancy/repair/damage_lister.h"

#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/reconciler/winner_sweep.h"
#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxPrefixCount = 65536;

bool IsOverwritten(const RangeSnapshot& snapshot, ServerId home, Extent range,
                   Version min_version) {
  WinnerSweep sweep(snapshot, home);
  for (std::uint64_t offset = range.offset; offset < range.end();) {
    std::uint64_t end = range.end();
    const WinnerSweep::Candidate* winner = sweep.FindWinner(offset, end);
    if (winner == nullptr || winner->entry->fragment.version < min_version) return false;
    offset = end;
  }
  return true;
}

template <typename Prefix>
void CachePrefix(std::map<FileId, Prefix>& cache, FileId file, const Prefix& prefix) {
  if (cache.size() >= kMaxPrefixCount) cache.erase(cache.begin());
  cache[file] = prefix;
}

// The shards with a loss mark, or a damage mark that covers bytes.
std::set<ServerId> ListMarkedShards(const FileState& state) {
  std::set<ServerId> shards;
  for (const DamageMark& mark : state.damage_marks) {
    if (state.GetDamageEnd(mark.server) != 0) shards.insert(mark.server);
  }
  for (const LossMark& mark : state.loss_marks) shards.insert(mark.home);
  return shards;
}

}  // namespace

DamageLister::DamageLister(RedundancyContext& context, CatchUp& catch_up,
                           FragmentRecovery& recovery)
    : context_(context), catch_up_(catch_up), recovery_(recovery) {
  context.HandleCalls(*this, &DamageLister::HandleListDamaged);
}

Task<Result<FileIdPage>> DamageLister::HandleListDamaged(ListDamagedRequest request) {
  if (!catch_up_.IsCaughtUp()) co_return MakeError(kRetryError, "the server is still catching up");
  if (request.is_single_file) co_return co_await CheckSingleFile(request.start);
  SF_CO_ASSIGN_OR_RETURN(FileIdPage page, co_await ListMarkedFiles(request.start));
  std::set<FileId> files(page.files.begin(), page.files.end());
  FileId file = recovery_.FindUnrecoverableFile(request.start);
  for (std::size_t count = 1; file < page.next.value_or(kMaxFileId); ++count) {
    SF_CO_ASSIGN_OR_RETURN(const bool has_lost_fragment, co_await HasLostLiveFragment(file));
    if (has_lost_fragment) files.insert(file);
    if (count == context_.options.page_size) page.next = file + 1;
    file = recovery_.FindUnrecoverableFile(file + 1);
  }
  page.files.assign(files.begin(), files.lower_bound(page.next.value_or(kMaxFileId)));
  co_return page;
}

Task<Result<FileIdPage>> DamageLister::CheckSingleFile(FileId file) {
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file));
  SF_CO_ASSIGN_OR_RETURN(const bool is_damaged, co_await IsOwnMarkEffective(file, state));
  co_return FileIdPage{std::vector<FileId>(is_damaged ? 1 : 0, file)};
}

Task<Result<FileIdPage>> DamageLister::ListMarkedFiles(FileId start) {
  const std::size_t limit = context_.options.page_size;
  const std::uint64_t record_count = context_.damage_record_count;
  if (unmarked_.damage_record_count != record_count) unmarked_ = {record_count, 0};
  start = std::max(start, unmarked_.end);
  SF_CO_ASSIGN_OR_RETURN(const auto files, co_await context_.store.ListFiles(start, limit));
  FileIdPage page;
  if (files.size() == limit) page.next = files.back().file + 1;
  FileId unmarked_end = page.next.value_or(kMaxFileId);
  for (const FileListing& listing : files) {
    if (ListMarkedShards(listing.state).empty()) continue;
    unmarked_end = std::min(unmarked_end, listing.file);
    SF_CO_ASSIGN_OR_RETURN(const bool is_damaged, co_await HasEffectiveMark(listing));
    if (is_damaged) page.files.push_back(listing.file);
  }
  if (unmarked_.damage_record_count == record_count && start <= unmarked_.end) {
    unmarked_.end = std::max(unmarked_.end, unmarked_end);
  }
  co_return page;
}

Task<Result<bool>> DamageLister::HasEffectiveMark(const FileListing& listing) {
  SF_CO_ASSIGN_OR_RETURN(const bool is_damaged,
                         co_await IsOwnMarkEffective(listing.file, listing.state));
  if (is_damaged) co_return true;
  for (const ServerId shard : ListMarkedShards(listing.state)) {
    if (!context_.peers.view().IsActing(shard)) continue;
    const ListDamagedRequest request{.start = listing.file, .is_single_file = true};
    const Result<FileIdPage> page = co_await context_.peers.Call(shard, request, kIndexCallTimeout);
    if (!page.ok()) co_return Status(kRetryError, page.status().message());
    if (!page->files.empty()) co_return true;
  }
  co_return false;
}

Task<Result<bool>> DamageLister::IsOwnMarkEffective(FileId file, const FileState& state) {
  SF_CO_ASSIGN_OR_RETURN(const bool is_damaged, co_await IsOwnDamageMarkEffective(file, state));
  if (is_damaged) co_return true;
  co_return co_await IsOwnLossMarkEffective(file, state);
}

Task<Result<bool>> DamageLister::IsOwnDamageMarkEffective(FileId file, const FileState& state) {
  const ServerId home = context_.server_id();
  if (state.IsSizeDamaged(home)) co_return true;
  OverwrittenPrefix prefix{state.GetDamageVersion(home)};
  const auto cached = overwritten_prefixes_.find(file);
  if (cached != overwritten_prefixes_.end() &&
      cached->second.damage_version == prefix.damage_version) {
    prefix = cached->second;
  }
  for (const std::uint64_t end = state.GetDamageEnd(home); prefix.end < end;) {
    const Extent range{prefix.end, std::min(end - prefix.end, GetRegionSize(context_))};
    std::vector<Extent> ranges(1, range);
    SF_CO_ASSIGN_OR_RETURN(const RangeSnapshot snapshot,
                           co_await context_.store.FindFragments(file, home, std::move(ranges)));
    if (!IsOverwritten(snapshot, home, range, prefix.damage_version)) co_return true;
    prefix.end = range.end();
    CachePrefix(overwritten_prefixes_, file, prefix);
  }
  co_return false;
}

Task<Result<bool>> DamageLister::IsOwnLossMarkEffective(FileId file, const FileState& state) {
  const auto mark = std::ranges::find(state.loss_marks, context_.server_id(), &LossMark::home);
  if (mark == state.loss_marks.end()) co_return false;
  SF_CO_ASSIGN_OR_RETURN(const bool has_known_loss, co_await HasLostLiveFragment(file));
  if (has_known_loss) co_return true;
  VerifiedPrefix prefix{*mark, {mark->home, mark->min_offset}};
  const auto cached = verified_prefixes_.find(file);
  if (cached != verified_prefixes_.end() && cached->second.mark == *mark) prefix = cached->second;
  const std::size_t limit = context_.options.page_size;
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const auto fragments,
                           co_await context_.store.ListFragments(file, prefix.next_key, limit));
    for (const StoredFragment& stored : fragments) {
      const FragmentKey key = stored.entry.fragment.GetKey();
      if (key.home != mark->home || key.offset > mark->max_offset) co_return false;
      if (key.version <= mark->max_version) {
        SF_CO_ASSIGN_OR_RETURN(const bool is_lost, co_await IsLiveAndUnreadable(file, key));
        if (is_lost) co_return true;
      }
      prefix.next_key = GetNextKey(key);
      CachePrefix(verified_prefixes_, file, prefix);
    }
    if (fragments.size() < limit) co_return false;
  }
}

Task<Result<bool>> DamageLister::IsLiveAndUnreadable(FileId file, FragmentKey key) {
  const Result<bool> is_live = co_await IsFragmentLive(context_.store, file, key);
  if (is_live.ok() ? !*is_live : is_live.status().code() == ESTALE) co_return false;
  SF_CO_RETURN_IF_ERROR(is_live);
  const Result<SharedBytes> data =
      co_await recovery_.ReadOrRecover(file, key, IoPriority::kForeground);
  const int code = data.status().code();
  if (data.ok() || code == ENOENT || code == ESTALE) co_return false;
  if (code == EIO) co_return true;
  // A recovery waits for absent disks. Until they return, nothing disproves the recorded loss.
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(file));
  if (context_.peers.view().HasAbsentDisk(*layout)) co_return true;
  co_return data.status();
}

Task<Result<bool>> DamageLister::HasLostLiveFragment(FileId file) {
  for (const FragmentKey& key : recovery_.ListUnrecoverable(file)) {
    const Result<bool> is_live = co_await IsFragmentLive(context_.store, file, key);
    if (is_live.ok() ? *is_live : is_live.status().code() != ESTALE) co_return is_live;
    recovery_.ForgetUnrecoverable(file, key);
  }
  co_return false;
}

}  // namespace stripeflow
