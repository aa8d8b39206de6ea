#include "meta/quota/quota_manager.h"

namespace stripeflow::meta {
namespace {

// Below the time after which a client also asks the next service, which would then count too.
constexpr Duration kMaxWaitTime = 500ms;
// A request without `max_age_ms` starts a count after the first, and waits up to kMaxWaitTime for
// it after the second.
constexpr Duration kRecountAge = 3s;
constexpr Duration kWaitAge = 4s;
constexpr Duration kSizeTimeout = 2s;
constexpr std::uint64_t kMaxAgeMs = 24 * 60min / 1ms;
// What fits in one reply. The users with the most bytes are kept.
constexpr std::size_t kMaxListedUserCount = kMaxBodySize / 2 / sizeof(UserQuota);

QuotaAmount FindLimits(const std::map<std::uint32_t, QuotaAmount>& limits, std::uint32_t uid) {
  auto entry = limits.find(uid);
  if (entry == limits.end() && uid != 0) entry = limits.find(kDefaultQuotaUid);
  return entry == limits.end() ? QuotaAmount() : entry->second;
}

}  // namespace

QuotaManager::QuotaManager(OperationRunner& runner, Network& network,
                           const Credentials& credentials, const std::string& own_address)
    : runner_(runner),
      meta_(runner.loop(), network, credentials, {own_address}),
      engine_(runner.loop(), network, meta_, credentials),
      counter_(runner.loop(), runner.store(), std::bind_front(&QuotaManager::QuerySize, this),
               std::bind_front(&QuotaManager::QueryChanges, this)) {}

Task<Result<QuotaReply>> QuotaManager::Get(GetQuotaRequest request) {
  if (request.grown_files.size() > kMaxGrownFileCount) {
    co_return MakeError(EINVAL, "grown_file_count={} exceeds {}", request.grown_files.size(),
                        kMaxGrownFileCount);
  }
  const TimePoint now = runner_.loop().Now();
  counter_.NoteGrownFiles(request.grown_files);
  SF_CO_ASSIGN_OR_RETURN(const LimitTable limits, co_await ReadLimits(request.uid));
  if (request.uid && !request.max_age_ms && FindLimits(limits, *request.uid) == QuotaAmount()) {
    QuotaReply reply{.is_current = true};
    reply.users.push_back({*request.uid});
    co_return reply;
  }
  if (!request.max_age_ms) counter_.RequestCount(request.uid, now - kRecountAge);
  const TimePoint min_start_time =
      request.max_age_ms ? now - std::chrono::milliseconds(std::min(*request.max_age_ms, kMaxAgeMs))
                         : now - kWaitAge;
  co_await counter_.WaitForCount(request.uid, min_start_time, runner_.loop().Now() + kMaxWaitTime);

  QuotaReply reply{.is_current = counter_.HasCount(request.uid, min_start_time)};
  std::map<std::uint32_t, QuotaAmount> usage;
  if (const UsageCounter::Count* const count = counter_.FindCount(request.uid)) {
    reply.usage_age_ms = (runner_.loop().Now() - count->start_time) / 1ms + 1;
    usage = count->usage;
  }
  usage.try_emplace(request.uid.value_or(kDefaultQuotaUid));
  if (!request.uid) {
    for (const auto& entry : limits) usage.try_emplace(entry.first);
  }
  for (const auto& [uid, amount] : usage)
    reply.users.push_back({uid, FindLimits(limits, uid), amount});
  std::ranges::stable_sort(reply.users, std::greater(),
                           [](const UserQuota& user) { return user.usage.byte_count; });
  reply.users.resize(std::min(reply.users.size(), kMaxListedUserCount));
  co_return reply;
}

Task<Result<EmptyReply>> QuotaManager::Set(Operation& operation, const SetQuotaRequest& request) {
  const std::string key = kQuotas.GetKey(request.uid);
  SF_CO_ASSIGN_OR_RETURN(auto limits, co_await operation.Read<QuotaAmount>(key));
  if (!request.byte_limit && !request.file_limit) {
    operation.Delete(key);
    co_return EmptyReply();
  }
  if (!limits.exists() && request.uid != 0) {
    SF_CO_ASSIGN_OR_RETURN(limits,
                           co_await operation.Read<QuotaAmount>(kQuotas.GetKey(kDefaultQuotaUid)));
  }
  operation.Write(key, QuotaAmount{request.byte_limit.value_or(limits.value.byte_count),
                                   request.file_limit.value_or(limits.value.file_count)});
  co_return EmptyReply();
}

Task<Result<QuotaManager::LimitTable>> QuotaManager::ReadLimits(UsageCounter::Subject subject) {
  Transaction read;
  read.reads.push_back(subject ? KeyRange{kQuotas.GetKey(*subject)} : kQuotas.GetRange());
  read.reads.push_back({kQuotas.GetKey(kDefaultQuotaUid)});
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await runner_.store().Execute(read));
  LimitTable limits;
  for (const RangeResult& range : result.ranges) {
    for (const KeyValue& entry : range.entries) {
      SF_CO_ASSIGN_OR_RETURN(limits[kQuotas.ParseId(entry.key)], DecodeValue<QuotaAmount>(entry));
    }
  }
  co_return limits;
}

Task<Result<std::uint64_t>> QuotaManager::QuerySize(const UsageCounter::Record& file) {
  SF_CO_ASSIGN_OR_RETURN(const EngineFilePtr handle,
                         ClientEngine::OpenFile({file.id, *file.layout}));
  co_return co_await engine_.GetSize(handle, runner_.loop().Now() + kSizeTimeout);
}

Task<Result<std::vector<TimePoint>>> QuotaManager::QueryChanges(
    ServerId server, const std::vector<const UsageCounter::Record*>& files) {
  SF_CO_ASSIGN_OR_RETURN(const EngineFilePtr handle,
                         ClientEngine::OpenFile({files[0]->id, *files[0]->layout}));
  std::vector<FileId> ids(files.size());
  std::ranges::transform(files, ids.begin(), &UsageCounter::Record::id);
  const TimePoint deadline = runner_.loop().Now() + kSizeTimeout;
  SF_CO_ASSIGN_OR_RETURN(const std::vector<FileChange> changes,
                         co_await engine_.GetChanges(handle, server, std::move(ids), deadline));
  std::vector<TimePoint> times(changes.size());
  std::ranges::transform(changes, times.begin(), &FileChange::time);
  co_return times;
}

}  // namespace stripeflow::meta
