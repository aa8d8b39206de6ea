#include "redundancy/damage_marker.h"

#include <spdlog/spdlog.h>

#include "redundancy/file_cursor.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentFileCount = 256;

}  // namespace

DamageMarker::DamageMarker(RedundancyContext& context)
    : context_(context),
      needs_marks_without_parity_(context.settings.redundancy == Redundancy::kNone),
      marking_mutex_(context.loop, 1) {
  context.HandleCalls(*this, &DamageMarker::HandleDamage);
}

Task<Status> DamageMarker::MarkSharedFiles() {
  const Semaphore::Permit lock = co_await marking_mutex_.Acquire();
  if (context_.settings.redundancy == Redundancy::kNone) unmarked_peers_.clear();
  if (!context_.has_lost_records || (unmarked_peers_.empty() && !needs_marks_without_parity_)) {
    co_return Status();
  }
  const std::set<ServerId> peers = unmarked_peers_;
  SF_CO_ASSIGN_OR_RETURN(const std::size_t file_count, co_await MarkFiles(peers));
  // A file that was deleted meanwhile has no mark, so it needs its tombstone before any read.
  SF_CO_RETURN_IF_ERROR(co_await context_.host.SyncFileEvents());
  spdlog::error("more is lost than parity covers: file_count={} are damaged; lossy_peers=[{}]",
                file_count, fmt::join(peers, ","));
  for (const ServerId peer : peers) unmarked_peers_.erase(peer);
  needs_marks_without_parity_ = false;
  co_return Status();
}

Task<Result<std::size_t>> DamageMarker::MarkFiles(const std::set<ServerId>& lossy_peers) {
  const PendingRepair& order = *context_.options.repair_order;
  const bool is_stale = context_.HasStaleDisk();
  // A restart during the repair must not mark what was written since the loss.
  const Version version =
      MakeStamp(is_stale ? order.stale_incarnation : context_.options.incarnation, 0);
  std::size_t file_count = 0;
  const auto mark_file = [&](const ListedFile& file) -> Task<Status> {
    if (is_stale && file.id >= order.file_id_limit) co_return Status();
    std::vector<ServerId> peers = file.layout.servers;
    std::erase_if(peers, [&](ServerId server) { return !lossy_peers.contains(server); });
    if (peers.empty() && file.layout.redundancy == Redundancy::kParity) co_return Status();
    ++file_count;
    const Status status = co_await MarkFile(file.id, version, std::move(peers));
    co_return status.code() == ESTALE ? Status() : status;
  };
  for (FileCursor cursor(context_); cursor.has_more();) {
    SF_CO_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, co_await cursor.ListNextPage());
    const auto mark_index = [&](std::size_t index) { return mark_file(files[index]); };
    SF_CO_RETURN_IF_ERROR(co_await TryForEach(files.size(), kConcurrentFileCount, mark_index));
  }
  co_return file_count;
}

Task<Status> DamageMarker::MarkFile(FileId file, Version version, std::vector<ServerId> peers) {
  const DamageRequest request{file, {context_.server_id(), version}, context_.options.incarnation};
  for (const ServerId peer : peers) {
    SF_CO_RETURN_IF_ERROR(co_await context_.peers.Call(peer, request, kIndexCallTimeout));
  }
  const Result<EmptyReply> reply = co_await HandleDamage(request);
  co_return reply.status();
}

Task<Result<EmptyReply>> DamageMarker::HandleDamage(DamageRequest request) {
  SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence({request.mark.server, request.incarnation}));
  UpdateFile update{request.file};
  update.update.damage_marks.push_back(request.mark);
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, update));
  co_return EmptyReply{};
}

}  // namespace stripeflow
