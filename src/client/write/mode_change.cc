#include "client/write/mode_change.h"

#include "client/connections/server_request.h"
#include "client/file_queries.h"

namespace stripeflow::client {
namespace {

Task<Status> AnnounceModeToHome(Call& call, ServerId home) {
  const SizeRequest request{
      .file = call.file(), .allows_provisional = true, .append = AppendAnnouncement()};
  // A server records the announcement even if it cannot tell the size.
  std::ignore = co_await CallServer(call, home, "size query", request);
  co_return Status();
}

}  // namespace

Task<Status> RunAnnounceMode(Call& call) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  TaskGroup announcements(call.loop());
  for (const ServerId home : call.layout().servers)
    announcements.Spawn(AnnounceModeToHome(call, home));
  co_return co_await announcements.Wait();
}

void RecordModeChanges(EngineFile& file, const AppendHistory& history, TimePoint now) {
  if (!file.mode_change_time || !history.max_age_us) return;
  std::uint64_t min_age_us = *history.max_age_us;
  for (const auto& [append, age_us] : history.entries) {
    if (append.extent.size == 0) min_age_us = std::min(min_age_us, age_us);
  }
  const TimePoint time = GetChangeTime(now, min_age_us);
  TimePoint known_time = file.mode_change_time->load();
  while (known_time < time && !file.mode_change_time->compare_exchange_weak(known_time, time)) {
  }
}

}  // namespace stripeflow::client
