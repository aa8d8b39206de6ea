#include "check/checked_caller.h"

namespace stripeflow::check {
namespace {

// Returns the concurrent write that explains the other value of the toggled byte of `write`.
Call MakeToggledWrite(const Call& write) {
  Call toggled{.kind = CallKind::kWrite, .write_id = write.toggled_id};
  toggled.ranges = {{write.ranges[0].offset, 1}};
  for (const Range range : write.ranges) toggled.size = std::max(toggled.size, range.end());
  return toggled;
}

// Gives the toggled byte of a read, whose value is unspecified, an expected one.
void ResetToggledByte(const Expectation& expectation, std::string& data) {
  if (data.empty()) return;
  const ExpectedRange& first = expectation.ranges.at(0);
  FillPattern(first.write_ids.at(0), first.range.offset,
              std::as_writable_bytes(std::span(data).first(1)));
}

}  // namespace

Outcome CheckedCaller::MakeCall(const Call& call, int allowed_error_code) {
  return Execute(call, allowed_error_code, /*history=*/nullptr);
}

Outcome CheckedCaller::Execute(const Call& call, int allowed_error_code,
                               const FileHistory* history) {
  const Recorder::WallTime begin_time = std::chrono::system_clock::now();
  Outcome outcome = executor_.Execute(call);
  recorder_.RecordCall(worker_index_, begin_time, call, outcome);
  if (!outcome.ok() && outcome.error_code != allowed_error_code &&
      !IsAllowedError(call, outcome.error_code, history)) {
    ReportViolation(call, "unexpected error " + DescribeOutcome(outcome));
  }
  return outcome;
}

Outcome CheckedCaller::MakeFileCall(const Call& call, FileHistory& history) {
  if (call.kind == CallKind::kRead || call.kind == CallKind::kGetSize) {
    const FileHistory::Time begin_time = history.BeginQuery();
    Outcome outcome = Execute(call, /*allowed_error_code=*/0, &history);
    const Expectation expectation = history.EndQuery(begin_time, call.ranges);
    if (call.toggled_id != kHoleId) ResetToggledByte(expectation, outcome.data);
    CheckQuery(call, outcome, expectation);
    if (call.kind == CallKind::kGetSize && outcome.ok()) {
      history.ObserveSize(begin_time, outcome.value);
    }
    for (const auto& [range, write_ids] : FindWinners(expectation, outcome.data)) {
      history.ObserveWinner(begin_time, range, write_ids.front());
    }
    return outcome;
  }
  const auto mutation = history.BeginMutation(call);
  const auto toggle =
      call.toggled_id != kHoleId ? history.BeginMutation(MakeToggledWrite(call)) : nullptr;
  Outcome outcome = Execute(call, /*allowed_error_code=*/0, &history);
  history.EndMutation(*mutation, outcome.ok());
  if (toggle) history.EndMutation(*toggle, outcome.ok());
  return outcome;
}

void CheckedCaller::CheckQuery(const Call& call, const Outcome& outcome,
                               const Expectation& expectation) {
  if (!outcome.ok()) return;
  const auto violation = call.kind == CallKind::kRead
                             ? FindReadViolation(expectation, outcome.data)
                             : FindSizeViolation(expectation, outcome.value);
  if (violation) ReportViolation(call, *violation);
}

void CheckedCaller::ReportViolation(const Call& call, const std::string& explanation) {
  recorder_.RecordViolation(
      fmt::format("worker={} {}: {}", worker_index_, DescribeCall(call), explanation));
}

bool CheckedCaller::IsAllowedError(const Call& call, int error_code,
                                   const FileHistory* history) const {
  if (requires_success_) return false;
  if (IsMigrationError(error_code)) return history != nullptr && history->is_migrated();
  if (error_code == ECANCELED) return call.cancel_delay_us != 0;
  if (error_code == ENOSPC) {
    return may_fill_disks_ && (call.kind == CallKind::kWrite || call.kind == CallKind::kExtend);
  }
  return error_code == ETIMEDOUT || error_code == kWorkerKilledError;
}

}  // namespace stripeflow::check
