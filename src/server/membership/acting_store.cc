#include "server/membership/acting_store.h"

namespace stripeflow {

ActingStore::ActingStore(EventLoop& loop, Network& network, const ServerOptions& options,
                         std::uint64_t cluster_id)
    : network_(network),
      meta_(loop, network, {.secret = options.cluster_key}, options.meta_addresses),
      identity_{cluster_id, options.server_id},
      options_{.server_id = options.server_id,
               .cluster_key = options.cluster_key,
               .page_size = options.scan_page_size} {}

void ActingStore::UpdateView(const ClusterView& view) {
  if (directory_) return directory_->UpdateView(view);
  directory_.emplace(network_, meta_, options_, view);
  directory_->SetHost(host_);
}

void ActingStore::SetHost(RedundancyHost* host) {
  host_ = host;
  if (directory_) directory_->SetHost(host);
}

Task<Status> ActingStore::Start(StoreIdentity /*identity*/, Incarnation incarnation) {
  options_.incarnation = incarnation;
  co_return Status();
}

std::uint64_t ActingStore::GetVariable(Variable variable) const {
  const auto found = variables_.find(variable);
  return found != variables_.end() ? found->second : 0;
}

void ActingStore::Append(AppendRequest request) {
  const Status status = ApplyRecord(request.record);
  const Result<Commit> commit = status.ok() ? Result<Commit>(Commit{GetPosition()}) : status;
  meta_.loop().Defer(guard_.Bind(
      [on_commit = std::move(request.on_commit), commit]() mutable { on_commit(commit); }));
}

Status ActingStore::ApplyRecord(const Record& record) {
  const auto* put = std::get_if<PutFragment>(&record);
  if (put != nullptr && put->entry.state == FragmentState::kRemote) {
    directory_->PutFragment(put->file, put->entry);
  } else if (const auto* update = std::get_if<UpdateFile>(&record)) {
    directory_->UpdateFile(update->file, update->update);
  } else if (const auto* freed = std::get_if<FreeFragment>(&record)) {
    directory_->FreeFragment(freed->file, freed->key);
  } else if (const auto* assignment = std::get_if<SetVariable>(&record)) {
    variables_[assignment->variable] = assignment->value;
  } else {
    return MakeNoDiskError(options_.server_id);
  }
  return {};
}

Task<Result<FileState>> ActingStore::GetFileState(FileId file) {
  return directory_->GetFileState(file);
}

Task<Result<RangeSnapshot>> ActingStore::FindFragments(FileId file, ServerId home,
                                                       std::vector<Extent> ranges) {
  if (home != options_.server_id) ranges.clear();
  return directory_->FindFragments(file, std::move(ranges));
}

Task<Result<std::optional<StoredFragment>>> ActingStore::GetFragment(FileId file, FragmentKey key) {
  if (key.home != options_.server_id) co_return std::optional<StoredFragment>();
  std::vector<Extent> first_byte(1, Extent{std::min(key.offset, kMaxFileSize - 1), 1});
  SF_CO_ASSIGN_OR_RETURN(RangeSnapshot snapshot,
                         co_await directory_->FindFragments(file, std::move(first_byte)));
  for (StoredFragment& stored : snapshot.fragments) {
    if (stored.entry.fragment.GetKey() == key) co_return std::optional(std::move(stored));
  }
  co_return std::optional<StoredFragment>();
}

Task<Result<std::vector<StoredFragment>>> ActingStore::ListFragments(FileId file, FragmentKey start,
                                                                     std::size_t limit) {
  if (start.home > options_.server_id) co_return std::vector<StoredFragment>();
  start = std::max(start, FragmentKey{options_.server_id});
  co_return co_await directory_->ListFragments(file, WindowBound::FromKey(start), limit);
}

Task<Result<std::optional<StoredGroup>>> ActingStore::GetGroup(FileId /*file*/, GroupId /*group*/) {
  co_return std::optional<StoredGroup>();
}

Task<Result<std::vector<FileListing>>> ActingStore::ListFiles(FileId /*start*/,
                                                              std::size_t /*limit*/,
                                                              LogPosition /*min_position*/) {
  co_return std::vector<FileListing>();
}

Task<Result<std::vector<StoredGroup>>> ActingStore::ListGroups(FileId /*file*/, GroupId /*start*/,
                                                               std::size_t /*limit*/) {
  co_return std::vector<StoredGroup>();
}

Task<Result<std::vector<StoredMember>>> ActingStore::ListMembers(FileId /*file*/,
                                                                 FragmentKey /*start*/,
                                                                 GroupId /*start_group*/,
                                                                 std::size_t /*limit*/) {
  co_return std::vector<StoredMember>();
}

Task<Result<SharedBytes>> ActingStore::ReadData(DataAddress /*address*/, IoPriority /*priority*/) {
  co_return MakeNoDiskError(options_.server_id);
}

}  // namespace stripeflow
