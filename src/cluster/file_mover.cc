#include "cluster/file_mover.h"

#include <set>

#include "cluster/drain.h"
#include "cluster/migration_steps.h"
#include "meta/namespace/placement.h"
#include "protocol/lost_domains.h"
#include "protocol/placement.h"
#include "tools/file_copy.h"
#include "tools/file_tree.h"

namespace stripeflow {
namespace {

// All copies together may take this much of a server's free space, so that running jobs keep the
// rest.
constexpr double kMaxSpaceFraction = 0.5;

bool TakesNewFiles(const ServerInfo& server) { return server.HasLiveDisk() && !server.is_draining; }

// Counts up to the number that a file needs. On a single host, each disk is a domain.
template <typename Predicate>
std::size_t CountDomainsIf(const ClusterView& view, Predicate is_counted) {
  const bool has_domains = view.CountDomains() != 1;
  std::set<DomainId> domains;
  for (const ServerInfo& server : view.servers) {
    if (is_counted(server)) domains.insert(has_domains ? server.GetDomain() : server.id);
    if (domains.size() == 2 * GetLossBudget(view) + 1) break;
  }
  return domains.size();
}

std::size_t CountFileDomains(const ClusterView& view, const Layout& layout) {
  return CountDomainsIf(view, [&](const ServerInfo& server) {
    return !server.shard.is_rebuilt &&
           std::ranges::find(layout.servers, server.id) != layout.servers.end();
  });
}

SpaceShares EstimateFileShares(const ClusterView& view, const Layout& layout, FileSizes sizes) {
  return EstimateShares(layout, sizes, GetParityFraction(view, layout.servers));
}

bool HasRoom(const ClusterSnapshot& snapshot, const SpaceShares& shares) {
  return std::ranges::all_of(shares, [&](const auto& share) {
    const ServerSnapshot* server = snapshot.FindServer(share.first);
    if (server == nullptr || !server->status.ok()) return false;
    return !server->info.HasLiveDisk() ||
           share.second <= kMaxSpaceFraction * server->status->space.available_bytes;
  });
}

// A file without spares had all the servers that there were. It gets the width of a new file.
Result<std::uint32_t> ChooseStripeCount(ClusterMonitor& monitor, const ListedFile& file) {
  const Layout& layout = file.layout;
  if (layout.servers.size() > layout.stripe_count) return layout.stripe_count;
  SF_ASSIGN_OR_RETURN(const FileInfo original, LookUpFile(monitor, file.id));
  SF_ASSIGN_OR_RETURN(const FileInfo directory, LookUpFile(monitor, original.parent));
  const std::uint32_t count = directory.striping.stripe_count;
  return std::max(layout.stripe_count, count != 0 ? count : meta::kDefaultStripeCount);
}

}  // namespace

SpaceBalance MeasureBalance(const ClusterSnapshot& snapshot) {
  SpaceBalance balance;
  for (const ServerSnapshot& server : snapshot.servers) {
    if (!TakesNewFiles(server.info) || !server.status.ok()) continue;
    const SpaceStatus& space = server.status->space;
    balance.AddServer(server.info.id, space.used_bytes, space.capacity_bytes);
  }
  return balance;
}

bool IsTransient(const ListedFile& file) {
  const std::string name = GetBaseName(file.path);
  return file.path.empty() || IsTemporaryName(name, "") || IsCopyName(name);
}

bool NeedsMoreDomains(const ClusterView& view, const Layout& layout) {
  return layout.redundancy != Redundancy::kNone &&
         CountFileDomains(view, layout) < CountDomainsIf(view, TakesNewFiles);
}

void FileMover::ResetBalance(const ClusterSnapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  balance_ = MeasureBalance(snapshot);
  snapshot_ = std::make_shared<ClusterSnapshot>(snapshot);
}

void FileMover::UpdateState(ClusterSnapshot snapshot, FileClaim claim) {
  const std::scoped_lock lock(mutex_);
  snapshot_ = std::make_shared<ClusterSnapshot>(std::move(snapshot));
  claim_ = std::move(claim);
  std::erase_if(reservations_,
                [&](const Reservation& entry) { return entry.expiry_time <= update_time_; });
  update_time_ = Clock::now();
  state_changed_.notify_all();
}

void FileMover::CancelMoves() {
  const std::scoped_lock lock(mutex_);
  claim_.files.clear();
  state_changed_.notify_all();
}

std::shared_ptr<const ClusterSnapshot> FileMover::GetSnapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

std::uint64_t FileMover::GetCopiedSize() const {
  const std::scoped_lock lock(mutex_);
  return copied_size_;
}

double FileMover::GetImbalance() const {
  const std::scoped_lock lock(mutex_);
  return balance_.GetImbalance(target_deviation_);
}

bool FileMover::IsClaimed(FileId file) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::binary_search(claim_.files, file);
}

bool FileMover::IsCandidate(const ListedFile& file) const {
  if (IsTransient(file)) return false;
  const std::scoped_lock lock(mutex_);
  if (NeedsMoreDomains(snapshot_->view, file.layout)) return true;
  return balance_.GetMaxDeviation() > target_deviation_ &&
         std::ranges::any_of(file.layout.servers,
                             [&](ServerId id) { return balance_.IsAboveMean(id); });
}

bool FileMover::MayImprove(const Move& move, std::uint32_t stripe_count) const {
  const std::scoped_lock lock(mutex_);
  Layout layout = move.file.layout;
  layout.servers = balance_.ListEmptiestServers(stripe_count);
  layout.stripe_count = layout.servers.size();
  if (layout.servers.empty()) return false;
  // Without the parity, which the spares share.
  return balance_.IsImprovement(EstimateShares(move.file.layout, move.sizes, 0),
                                EstimateShares(layout, move.sizes, 0));
}

bool FileMover::IsBetterLayout(const Move& move, const Layout& layout,
                               const SpaceShares& target) const {
  const ClusterView& view = snapshot_->view;
  const std::size_t server_count = std::ranges::count_if(view.servers, TakesNewFiles);
  if (layout.stripe_count < std::min<std::size_t>(move.file.layout.stripe_count, server_count))
    return false;
  const std::size_t old_count = CountFileDomains(view, move.file.layout);
  const std::size_t new_count = CountFileDomains(view, layout);
  if (move.widens) return new_count > old_count;
  const bool keeps_protection = layout.redundancy == Redundancy::kNone || new_count >= old_count;
  return keeps_protection && balance_.IsImprovement(move.source, target);
}

SpaceShares FileMover::AddReservations(SpaceShares shares) const {
  for (const Reservation& reservation : reservations_) {
    for (const auto& [id, size] : reservation.shares) {
      if (const auto share = shares.find(id); share != shares.end()) share->second += size;
    }
  }
  return shares;
}

bool FileMover::AcceptLayout(Move& move, const Layout& layout) {
  std::unique_lock lock(mutex_);
  SpaceShares target = EstimateFileShares(snapshot_->view, layout, move.sizes);
  for (;; state_changed_.wait(lock)) {
    if (!IsBetterLayout(move, layout, target)) return false;
    const SpaceShares total = AddReservations(target);
    if (HasRoom(*snapshot_, total)) break;
    if (total == target || !std::ranges::binary_search(claim_.files, move.file.id)) return false;
  }
  balance_.ApplyMove(move.source, target);
  move.target = &reservations_.emplace_back(Reservation{std::move(target)});
  return true;
}

Status FileMover::CopyAndReplace(ClusterMonitor& monitor, Move& move, std::uint32_t stripe_count) {
  std::uint64_t counted_size = 0;
  ClaimedMove claimed{.stripe_count = stripe_count};
  claimed.accepts_layout = [&](const Layout& layout) { return AcceptLayout(move, layout); };
  claimed.on_progress = [&](std::uint64_t size) {
    if (!IsClaimed(move.file.id)) return MakeError(EAGAIN, "it is no longer claimed");
    const std::scoped_lock lock(mutex_);
    // The threads of one copy report in any order.
    if (size > counted_size) copied_size_ += size - std::exchange(counted_size, size);
    return Status();
  };
  {
    const std::scoped_lock lock(mutex_);
    claimed.claim_id = claim_.id;
  }
  Status status = MoveClaimedFile(monitor, cluster_, *GetSnapshot(), move.file, claimed);
  const std::scoped_lock lock(mutex_);
  if (move.target == nullptr) return status;
  if (!status.ok()) balance_.ApplyMove(move.target->shares, move.source);
  move.target->expiry_time = Clock::now() + kFreeingDelay;
  return status;
}

Result<MoveOutcome> FileMover::MoveFile(ClusterMonitor& monitor, const ListedFile& file) {
  if (!IsCandidate(file)) return MoveOutcome::kUseless;
  if (!IsClaimed(file.id)) return MoveOutcome::kInUse;
  const auto try_move = [&]() -> Status {
    const std::shared_ptr<const ClusterSnapshot> snapshot = GetSnapshot();
    Move move{.file = file, .widens = NeedsMoreDomains(snapshot->view, file.layout)};
    SF_ASSIGN_OR_RETURN(move.sizes, QueryFileSizes(monitor, cluster_, snapshot->view, file));
    SF_ASSIGN_OR_RETURN(const std::uint32_t stripe_count, ChooseStripeCount(monitor, file));
    if (!move.widens && !MayImprove(move, stripe_count))
      return MakeError(kRejectedTargetError, "no layout is better");
    move.source = EstimateFileShares(snapshot->view, file.layout, move.sizes);
    return CopyAndReplace(monitor, move, stripe_count);
  };
  const Status status = try_move();
  if (status.ok()) return MoveOutcome::kMoved;
  if (status.code() == kRejectedTargetError || status.code() == ESTALE)
    return MoveOutcome::kUseless;
  if (status.code() == EAGAIN || status.code() == ENOENT) return MoveOutcome::kInUse;
  return status;
}

}  // namespace stripeflow
