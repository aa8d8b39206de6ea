#include "meta_client/format_gate.h"

#include "protocol/format_messages.h"

namespace stripeflow {

// The restore of an etcd backup can lower the version, so the fetches never end.
bool FormatGate::IsActive(std::uint32_t version) {
  if (fetch_.size() == 0 && meta_.loop().Now() >= next_fetch_time_)
    fetch_.Spawn(FetchActiveVersion());
  return version <= active_version_;
}

void FormatGate::Reset() {
  active_version_ = 0;
  next_fetch_time_ = TimePoint::min();
}

Task<> FormatGate::FetchActiveVersion() {
  next_fetch_time_ = meta_.loop().Now() + kRefreshInterval;
  const GetActiveFormatRequest request;
  const Result<ActiveFormat> format = co_await meta_.Call(request, next_fetch_time_);
  if (format.ok()) active_version_ = format->version;
}

}  // namespace stripeflow
