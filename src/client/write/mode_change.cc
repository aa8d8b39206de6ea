#include "client/write/mode_change.h"

#include "client/connections/server_request.h"
#include "client/file_queries.h"
#include "protocol/permissions.h"

namespace stripeflow::client {
namespace {

Task<Status> AnnounceModeToHome(Call& call, ServerId home) {
  const SizeRequest request{
      .file = call.file(), .allows_provisional = true, .append = AppendAnnouncement()};
  // A server records the announcement even if it cannot tell the size.
  std::ignore = co_await CallServer(call, home, "size query", request);
  co_return Status();
}

std::optional<Caller> FindClearingWriter(const Call& call) {
  return call.mode_tracker() != nullptr ? call.mode_tracker()->FindClearingWriter() : std::nullopt;
}

}  // namespace

std::uint32_t GetBitsClearedByWriter(const FileInfo& file, const Caller& writer) {
  return MaySetGroupId(writer, file) ? GetBitsClearedByMember(file.mode)
                                     : GetPrivilegeBits(file.mode);
}

std::shared_ptr<const void> ModeTracker::AddWriter(WriterQuery query) {
  const std::scoped_lock lock(mutex_);
  const auto position = writers_.insert(writers_.end(), Writer{std::move(query)});
  const auto remove_writer = [self = shared_from_this(), position](const void* /*writer*/) {
    const std::scoped_lock erase_lock(self->mutex_);
    self->writers_.erase(position);
  };
  return {&*position, remove_writer};
}

void ModeTracker::RecordChange(TimePoint time) {
  const std::scoped_lock lock(mutex_);
  change_time_ = std::max(change_time_, time);
}

void ModeTracker::RecordMode(std::uint32_t mode, std::uint32_t gid, TimePoint start_time) {
  const std::scoped_lock lock(mutex_);
  if (GetBitsClearedByMember(mode) != 0 || start_time < clear_time_) return;
  clear_time_ = start_time;
  set_group_id_ = (mode & S_ISGID) != 0 ? std::optional(gid) : std::nullopt;
}

bool ModeTracker::MayHaveNewBits() const {
  const std::scoped_lock lock(mutex_);
  return change_time_ > clear_time_;
}

std::optional<Caller> ModeTracker::FindClearingWriter() {
  const std::scoped_lock lock(mutex_);
  const bool is_mode_known = change_time_ <= clear_time_;
  if (is_mode_known && !set_group_id_) return std::nullopt;
  for (Writer& writer : writers_) {
    if (writer.query) writer.caller = std::exchange(writer.query, nullptr)();
    if (!writer.caller) continue;
    if (!is_mode_known || !MaySetGroupId(*writer.caller, FileInfo{.gid = *set_group_id_}))
      return writer.caller;
  }
  return std::nullopt;
}

Task<Status> RunAnnounceMode(Call& call) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  TaskGroup announcements(call.loop());
  for (const ServerId home : call.layout().servers)
    announcements.Spawn(AnnounceModeToHome(call, home));
  co_return co_await announcements.Wait();
}

void RecordModeAge(Call& call, std::optional<std::uint64_t> age_us) {
  if (call.mode_tracker() != nullptr && age_us)
    call.mode_tracker()->RecordChange(GetChangeTime(call.loop().Now(), *age_us));
}

bool MustClearPrivilegeBits(const Call& call) { return FindClearingWriter(call).has_value(); }

Task<Status> ClearPrivilegeBits(Call& call) {
  std::optional<Caller> writer = FindClearingWriter(call);
  if (!writer) co_return Status();
  MetaClient& meta = call.engine().meta;
  const TimePoint start_time = call.loop().Now();
  const LookupRequest lookup{.path = {.base = call.file()}};
  Result<FileInfo> info = co_await meta.Call(lookup, call.deadline());
  while (info.ok()) {
    call.mode_tracker()->RecordMode(info->mode, info->gid, start_time);
    // That writer may be in the file's group, unlike another one.
    if (std::optional<Caller> other = FindClearingWriter(call)) writer = std::move(other);
    const std::uint32_t bits = GetBitsClearedByWriter(*info, *writer);
    if (bits == 0) break;
    SetAttributesRequest update{.file = info->id, .mode = info->mode & ~bits, .caller = *writer};
    update.expected_permission_version = info->permission_version;
    info = co_await meta.Call(update, call.deadline());
    if (info.status().code() == kPreconditionError)
      info = co_await meta.Call(lookup, call.deadline());
  }
  co_return info.status();
}

}  // namespace stripeflow::client
