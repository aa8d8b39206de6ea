#include "client/cache/cached_file.h"

#include <cstring>

#include "client/connections/server_request.h"
#include "client/file_queries.h"
#include "client/read/read_call.h"
#include "client/size/file_size.h"
#include "protocol/query_messages.h"

namespace stripeflow::client {
namespace {

constexpr std::uint64_t kMaxBlockSize = 64 * kKiB;
// A reader that still waits then makes its own call.
constexpr Duration kFetchTimeout = 1min;
// A slow fetch counts as congestion for this many times its duration.
constexpr int kCongestionTimeFactor = 4;

}  // namespace

Extent CachedFile::GetBlockExtent(const Layout& layout, std::uint64_t offset) {
  const std::uint64_t unit_offset = offset % layout.stripe_size;
  const std::uint64_t block_offset = unit_offset - unit_offset % kMaxBlockSize;
  return {offset - unit_offset + block_offset,
          std::min(kMaxBlockSize, layout.stripe_size - block_offset)};
}

CachedFile::CachedFile(EngineContext& engine, const FileHandle& handle, std::size_t& total_size)
    : engine_(engine),
      file_(std::make_shared<EngineFile>(EngineFile{.handle = handle})),
      total_size_(total_size),
      holder_(engine.servers.loop().GenerateRandom()),
      changed_(engine.servers.loop()) {}

CachedFile::~CachedFile() {
  *is_usable_ = false;
  for (const auto& [offset, block] : blocks_) total_size_ -= block.size;
}

bool CachedFile::IsCongested() const {
  const TimePoint now = engine_.servers.loop().Now();
  return now < congestion_end_ ||
         (!fetch_start_times_.empty() && now - *fetch_start_times_.begin() > kReadLeaseTerm);
}

std::uint64_t CachedFile::StartFetches(Extent range) {
  const TimePoint now = engine_.servers.loop().Now();
  const std::uint64_t size = known_size().size;
  std::map<ServerId, std::vector<ReadExtent>> extents_by_home;
  std::uint64_t offset = range.offset;
  while (offset < std::min(range.end(), size)) {
    Extent extent = GetBlockExtent(file_->handle.layout, offset);
    extent.size = std::min(extent.size, size - extent.offset);
    // The file has grown past a short block.
    if (!HasBlock(extent.end() - 1)) DropBlocksBetween(extent.offset, extent.offset + 1);
    if (!blocks_.contains(extent.offset)) {
      if (total_size_ + extent.size > engine_.servers.options().read_ahead_cache_size) break;
      total_size_ += extent.size;
      const Block& block = blocks_[extent.offset] = {
          extent.size, std::make_shared_for_overwrite<std::byte[]>(extent.size), now};
      extents_by_home[GetHome(offset)].push_back({extent.offset, {block.data.get(), block.size}});
    }
    offset = extent.end();
  }
  for (auto& [home, extents] : extents_by_home) {
    if (leases_[home].expiry < now + kReadLeaseTerm / 2) StartRenewal(home);
    tasks_.Spawn(FetchBlocks(std::move(extents)));
  }
  if (range.end() > size && std::exchange(queried_size_, size) != size) {
    tasks_.Spawn(UpdateSize(range.end()));
  }
  return offset;
}

Task<bool> CachedFile::Read(ReadExtent extent, TimePoint deadline, bool& has_waited) {
  EventLoop& loop = engine_.servers.loop();
  const TimePoint start_time = loop.Now();
  while (!extent.data.empty()) {
    const auto* const found = FindBlock(extent.offset);
    if (found == nullptr || !is_usable()) co_return false;
    const auto& [offset, block] = *found;
    const ServerId home = GetHome(offset);
    const Lease& lease = leases_[home];
    if (!block.has_arrived || start_time >= lease.expiry) {
      if (start_time >= lease.expiry) StartRenewal(home);
      has_waited |= !block.has_arrived;
      if (!is_usable()) co_return false;
      const bool is_notified = co_await changed_.WaitUntil(deadline);
      if (!is_notified) co_return false;
      continue;
    }
    if (lease.change_time >= block.fetch_time) {
      DropBlocksFetchedBefore(lease.change_time + Duration(1));
      co_return false;
    }
    const std::size_t size = std::min(extent.data.size(), offset + block.size - extent.offset);
    std::memcpy(extent.data.data(), block.data.get() + (extent.offset - offset), size);
    extent = {extent.offset + size, extent.data.subspan(size)};
  }
  co_return true;
}

std::optional<LeasedBytes> CachedFile::GetLeasedBytes(std::uint64_t offset) const {
  const auto* const found = FindBlock(offset);
  if (found == nullptr) return std::nullopt;
  const Block& block = found->second;
  const Lease& lease = leases_.at(GetHome(offset));
  if (!block.has_arrived || lease.change_time >= block.fetch_time) return std::nullopt;
  return LeasedBytes{{found->first, block.size}, block.data, lease.expiry, is_usable_};
}

void CachedFile::DropBlocksBetween(std::uint64_t start, std::uint64_t end) {
  for (auto next = blocks_.lower_bound(start); next != blocks_.end() && next->first < end;) {
    const auto block = next++;
    if (!block->second.has_arrived) continue;
    total_size_ -= block->second.size;
    blocks_.erase(block);
  }
}

void CachedFile::DropBlocksFetchedBefore(TimePoint time) {
  for (auto next = blocks_.begin(); next != blocks_.end();) {
    const auto& [offset, block] = *next++;
    if (block.fetch_time < time) DropBlocksBetween(offset, offset + 1);
  }
}

void CachedFile::ReleaseLeases() {
  MakeUnusable();
  EventLoop& loop = engine_.servers.loop();
  for (const auto& [home, lease] : std::exchange(leases_, {})) {
    if (!lease.is_renewing && lease.expiry <= loop.Now()) continue;
    // A write that is sent later follows it on the same connection. If it is lost, the write waits.
    const ReadLeaseRequest release{file_->handle.id, holder_, /*releases=*/true};
    tasks_.Spawn(engine_.servers.GetLink(home).channel().Call(release, loop.Now() + kReadLeaseTerm),
                 [](const Result<ReadLeaseReply>& /*reply*/) {});
  }
}

ServerId CachedFile::GetHome(std::uint64_t offset) const {
  const Layout& layout = file_->handle.layout;
  return layout.servers[layout.GetStripeIndex(offset)];
}

const std::pair<const std::uint64_t, CachedFile::Block>* CachedFile::FindBlock(
    std::uint64_t offset) const {
  const auto found = blocks_.find(GetBlockExtent(file_->handle.layout, offset).offset);
  return found != blocks_.end() && offset < found->first + found->second.size ? &*found : nullptr;
}

void CachedFile::MakeUnusable() {
  *is_usable_ = false;
  changed_.NotifyAll();
}

void CachedFile::StartRenewal(ServerId home) {
  if (!std::exchange(leases_[home].is_renewing, true)) tasks_.Spawn(RenewLease(home));
}

Task<> CachedFile::RenewLease(ServerId home) {
  EventLoop& loop = engine_.servers.loop();
  const TimePoint send_time = loop.Now();
  Call call(engine_, file_, "read lease", send_time + kFetchTimeout);
  const ReadLeaseRequest request{file_->handle.id, holder_};
  const Result<ReadLeaseReply> reply =
      co_await call.Run(CallServer(call, home, "read lease", request));
  if (!reply.ok() || !reply->is_granted || !is_usable()) co_return MakeUnusable();
  leases_[home] = {GetChangeTime(loop.Now(), reply->idle_time_us), send_time + kReadLeaseTerm};
  changed_.NotifyAll();
}

Task<> CachedFile::FetchBlocks(std::vector<ReadExtent> extents) {
  std::uint64_t total_size = 0;
  for (const ReadExtent& extent : extents) total_size += extent.data.size();
  EventLoop& loop = engine_.servers.loop();
  const auto start_time = fetch_start_times_.insert(loop.Now());
  Call call(engine_, file_, "read-ahead", *start_time + kFetchTimeout);
  const Result<std::uint64_t> size =
      co_await call.Run(RunRead(call, extents, BufferAccess::kExclusive));
  if (const Duration latency = loop.Now() - *start_time; latency > kReadLeaseTerm) {
    congestion_end_ = std::max(congestion_end_, loop.Now() + kCongestionTimeFactor * latency);
  }
  fetch_start_times_.erase(start_time);
  if (!size.ok() || *size != total_size) co_return MakeUnusable();
  for (const ReadExtent& extent : extents) blocks_.at(extent.offset).has_arrived = true;
  changed_.NotifyAll();
}

Task<> CachedFile::UpdateSize(std::uint64_t sufficient_size) {
  Call call(engine_, file_, "size query", engine_.servers.loop().Now() + kFetchTimeout);
  std::ignore = co_await call.Run(QuerySize(call, sufficient_size));
}

}  // namespace stripeflow::client
