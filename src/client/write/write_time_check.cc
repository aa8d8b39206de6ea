#include "client/write/write_time_check.h"

#include "client/size/file_size.h"
#include "client/write/commit_writer.h"
#include "protocol/query_messages.h"

namespace stripeflow::client {

bool WriteTimeCheck::IsBehind(std::int64_t time_ns) const {
  return call_.file_clock().IsBehind(time_ns, call_.engine().meta.clock(), call_.loop().Now());
}

void WriteTimeCheck::RecordAck(const WriteAck& ack) {
  FileClock& clock = call_.file_clock();
  if (ack.write_time_ns != 0) {
    is_hidden_ |= IsBehind(ack.write_time_ns);
    clock.ObserveTime(ack.write_time_ns);
  }
  if (!ack.reported_times) return;
  const ReportedTimes& reported = *ack.reported_times;
  const auto follows_load = [&](FileClock::Source source, std::uint64_t age_us) {
    const Duration age = static_cast<std::int64_t>(age_us - age_us / kClockRateDivisor) * 1us;
    return !clock.IsLoadedAfter(source, call_.loop().Now() - age);
  };
  if (IsBehind(reported.max_time_ns - kFileTimeTolerance.count()) &&
      follows_load(FileClock::kServersAndRecord, reported.age_us)) {
    reported_time_ns_ = std::max(reported_time_ns_, reported.max_time_ns);
  }
  has_server_restarted_ |=
      reported.restart_age_us && follows_load(FileClock::kServers, *reported.restart_age_us);
}

Task<Status> WriteTimeCheck::LoadTimes() {
  SF_CO_RETURN_IF_ERROR(co_await QuerySize(call_, kExactSize));
  if (reported_time_ns_ == 0) co_return Status();
  // The time may be that of a truncate or of utimensat.
  const LookupRequest lookup{.path = {.base = call_.file()}};
  SF_CO_ASSIGN_OR_RETURN(const FileInfo record,
                         co_await call_.engine().meta.Call(lookup, call_.deadline()));
  call_.file_clock().ObserveRecord(record);
  co_return Status();
}

Task<Status> WriteTimeCheck::LogAgainIfHidden(SizeMark mark) {
  if (reported_time_ns_ != 0 || has_server_restarted_) {
    FileClock& clock = call_.file_clock();
    const TimePoint start_time = call_.loop().Now();
    is_querying_ = true;
    RunningTask<Status> load(call_.loop(), LoadTimes());
    const bool is_done = co_await load.WaitUntil(start_time + kTimeQueryTimeout);
    if (!is_done || !load.TakeResult().ok()) clock.ObserveTime(reported_time_ns_);
    clock.RecordLoad(FileClock::kServers, start_time);
    if (reported_time_ns_ != 0) clock.RecordLoad(FileClock::kServersAndRecord, start_time);
    is_hidden_ |= IsBehind(clock.GetLatestTime(call_.engine().meta.clock()));
  }
  is_querying_ = false;
  if (!is_hidden_) co_return Status();
  co_return co_await WriteSizeMark(call_, mark);
}

}  // namespace stripeflow::client
