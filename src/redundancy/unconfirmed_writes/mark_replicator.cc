#include "redundancy/unconfirmed_writes/mark_replicator.h"

#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"
#include "redundancy/unconfirmed_writes/mark_copies.h"

namespace stripeflow {
namespace {

// The client's own second copy is normally durable by then, so the receiver only looks it up.
constexpr Duration kReplicationDelay = 1s;
constexpr std::size_t kMaxPendingCount = 65536;
constexpr std::size_t kConcurrentTargetCount = 16;
constexpr std::size_t kConcurrentLookupCount = 64;
// Keeps a request far below the frame limit.
constexpr std::size_t kMaxRequestMarkCount = 4096;

}  // namespace

MarkReplicator::MarkReplicator(RedundancyContext& context)
    : context_(context), file_added_(context.loop) {
  context.HandleCalls(*this, &MarkReplicator::HandleGetMarks);
  context.HandleCalls(*this, &MarkReplicator::HandleReplicate);
  if (context.settings.redundancy == Redundancy::kParity && !context.IsActing())
    tasks_.Spawn(Run());
}

void MarkReplicator::NoteMarks(const UpdateFile& update, const std::vector<Dependency>& holders) {
  const auto self = std::ranges::find(holders, context_.server_id(), &Dependency::server);
  if (holders.empty() || context_.settings.redundancy != Redundancy::kParity) return;
  // Each holder checks the next ones, so the last copy that remains gets the others.
  auto next = self;
  for (std::size_t count = 0; count < context_.settings.parity_count; ++count) {
    next = next == holders.end() || next + 1 == holders.end() ? holders.begin() : next + 1;
    if (next == self) break;
    AddPendingFile(next->server, update.file, update.update);
  }
}

void MarkReplicator::AddPendingFile(ServerId target, FileId file, const FileState& state) {
  if (pending_.empty()) file_added_.NotifyAll();
  if (pending_.size() >= kMaxPendingCount) {
    has_overflowed_ = true;
    return;
  }
  const auto [entry, is_new] = pending_.try_emplace({target, file});
  if (state.marks.empty()) {
    entry->second = {};
  } else if (is_new || !entry->second.marks.empty()) {
    entry->second.Merge(state);
  }
}

Task<> MarkReplicator::Run() {
  while (true) {
    if (!listing_cursor_ && std::exchange(has_overflowed_, false)) listing_cursor_ = 0;
    // After an error, the next round lists the same page.
    std::ignore = co_await AddRecentFiles();
    PendingMap pending = std::exchange(pending_, {});
    co_await SleepFor(context_.loop, kReplicationDelay);
    co_await context_.store.WaitForPendingAppends();  // Otherwise the copy could be the only one.
    co_await Replicate(std::move(pending));
    has_backlog_ = std::exchange(has_failed_, false) || listing_cursor_ || has_overflowed_;
    if (!has_backlog_ && pending_.empty()) co_await file_added_.Wait();
  }
}

Task<Status> MarkReplicator::AddRecentFiles() {
  Store& store = context_.store;
  const std::size_t limit = context_.options.page_size;
  while (listing_cursor_ && pending_.size() < kMaxPendingCount / 2) {
    const LogPosition min_position = store.GetVariable(Variable::kStablePosition);
    SF_CO_ASSIGN_OR_RETURN(const std::vector<FileListing> files,
                           co_await store.ListFiles(*listing_cursor_, limit, min_position));
    const auto is_elsewhere = [this](const SizeMark& mark) {
      return !context_.peers.view().ShareFailureDomain(mark.home, context_.server_id());
    };
    for (const FileListing& listing : files) {
      const std::vector<SizeMark>& marks = listing.state.marks;
      if (marks.empty()) continue;
      // A mark's home is in the server set, which saves the lookup of the layout.
      const auto mark = std::ranges::find_if(marks, is_elsewhere);
      const bool is_enough = mark != marks.end() && context_.settings.parity_count == 1;
      AddPendingFile(is_enough ? mark->home : kNoServer, listing.file);
    }
    listing_cursor_.reset();
    if (files.size() == limit) listing_cursor_ = files.back().file + 1;
  }
  co_return Status();
}

Task<> MarkReplicator::Replicate(PendingMap pending) {
  std::map<ServerId, std::vector<FileMarks>> files_by_target;
  std::vector<FileMarks> unassigned_files;
  for (auto& [key, state] : pending) {
    const auto [target, file] = key;
    const ServerInfo* info = context_.peers.view().FindServer(target);
    const bool is_usable = info != nullptr && info->HasLiveDisk();
    (is_usable ? files_by_target[target] : unassigned_files)
        .push_back({file, std::move(state.marks)});
  }
  const auto assign_file = [&](std::size_t index) -> Task<> {
    const FileMarks& file = unassigned_files[index];
    const Result<std::vector<ServerId>> targets = co_await ChooseTargets(file.file);
    if (!targets.ok()) co_return RecordFailure(file.file);
    for (const ServerId target : *targets) files_by_target[target].push_back(file);
  };
  co_await ForEachConcurrently(unassigned_files.size(), kConcurrentLookupCount, assign_file);
  auto next_target = files_by_target.begin();
  const auto send_to_next_target = [&](std::size_t /*index*/) -> Task<> {
    const auto& [target, files] = *next_target++;
    const Status status = co_await SendMarks(target, files);
    if (status.ok()) co_return;
    for (const FileMarks& file : files) RecordFailure(file.file);
  };
  co_await ForEachConcurrently(files_by_target.size(), kConcurrentTargetCount, send_to_next_target);
}

Task<Result<std::vector<ServerId>>> MarkReplicator::ChooseTargets(FileId file) {
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file));
  if (state.marks.empty()) co_return std::vector<ServerId>();
  const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(file);
  if (layout.status().code() == ESTALE) co_return std::vector<ServerId>();
  SF_CO_RETURN_IF_ERROR(layout);
  if ((*layout)->redundancy != Redundancy::kParity ||
      !IsInServerSet(**layout, context_.server_id())) {
    co_return std::vector<ServerId>();
  }
  co_return ChooseMarkHolders(context_, **layout);
}

Task<Status> MarkReplicator::SendMarks(ServerId target, std::span<const FileMarks> files) {
  while (!files.empty()) {
    ReplicateMarksRequest request;
    for (std::size_t mark_count = 0; !files.empty() && mark_count < kMaxRequestMarkCount &&
                                     request.files.size() < kMaxReplicatedFileCount;
         files = files.subspan(1)) {
      FileMarks file = files.front();
      if (file.marks.empty()) {
        SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context_.store.GetFileState(file.file));
        file.marks = std::move(state.marks);
      }
      mark_count += file.marks.size();
      if (!file.marks.empty()) request.files.push_back(std::move(file));
    }
    if (request.files.empty()) break;
    SF_CO_RETURN_IF_ERROR(co_await context_.peers.Call(target, request, kIndexCallTimeout));
  }
  co_return Status();
}

void MarkReplicator::RecordFailure(FileId file) {
  has_failed_ = true;
  AddPendingFile(kNoServer, file);
}

Task<Result<FileMarks>> MarkReplicator::HandleGetMarks(GetMarksRequest request) {
  SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context_.store.GetFileState(request.file));
  co_return FileMarks{request.file, std::move(state.marks)};
}

Task<Result<EmptyReply>> MarkReplicator::HandleReplicate(ReplicateMarksRequest request) {
  if (context_.IsActing()) co_return MakeNoDiskError(context_.server_id());
  if (request.files.size() > kMaxReplicatedFileCount) {
    co_return MakeError(EINVAL, "file_count={} exceeds {}", request.files.size(),
                        kMaxReplicatedFileCount);
  }
  const auto store_marks = [&](std::size_t index) -> Task<Status> {
    UpdateFile update{request.files[index].file};
    update.update.marks = std::move(request.files[index].marks);
    SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context_.store.GetFileState(update.file));
    if (!state.Merge(update.update)) co_return Status();
    const Status status = co_await AppendRecord(context_, update);
    if (status.ok()) co_return co_await context_.WaitUntilPublished();
    co_return status.code() == ESTALE ? Status() : status;
  };
  SF_CO_RETURN_IF_ERROR(
      co_await TryForEach(request.files.size(), kMaxReplicatedFileCount, store_marks));
  co_return EmptyReply{};
}

}  // namespace stripeflow
