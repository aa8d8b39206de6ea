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
// What fits in one reply. The owners with the most bytes are kept.
constexpr std::size_t kMaxListedOwnerCount = kMaxBodySize / 2 / sizeof(OwnerQuota);
constexpr int kKindShift = 32;

std::string GetLimitKey(QuotaOwner owner) {
  return kQuotas.GetKey(static_cast<std::uint64_t>(owner.kind) << kKindShift | owner.id);
}

QuotaOwner ParseLimitKey(std::string_view key) {
  const std::uint64_t id = kQuotas.ParseId(key);
  return {static_cast<OwnerKind>(id >> kKindShift), static_cast<std::uint32_t>(id)};
}

QuotaAmount FindLimits(const std::map<QuotaOwner, QuotaAmount>& limits, QuotaOwner owner) {
  auto entry = limits.find(owner);
  if (entry == limits.end() && owner.id != 0) entry = limits.find({owner.kind, kDefaultQuotaId});
  return entry == limits.end() ? QuotaAmount() : entry->second;
}

// Without `max_age_ms`, an owner without limits needs no count.
bool NeedsCount(const GetQuotaRequest& request, const QuotaAmount& limits) {
  return request.max_age_ms || limits != QuotaAmount();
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
  if (request.owners.size() > (request.listed_kind ? 0 : kMaxQuotaOwnerCount)) {
    co_return MakeError(EINVAL, "owner_count={} exceeds {}, or comes with listed_kind",
                        request.owners.size(), kMaxQuotaOwnerCount);
  }
  const TimePoint now = runner_.loop().Now();
  counter_.NoteGrownFiles(request.grown_files);
  SF_CO_ASSIGN_OR_RETURN(const LimitTable limits, co_await ReadLimits(request));
  std::vector<UsageCounter::Subject> subjects;
  if (request.listed_kind) subjects.emplace_back();
  for (const QuotaOwner owner : request.owners) {
    if (NeedsCount(request, FindLimits(limits, owner))) subjects.emplace_back(owner);
  }
  const TimePoint min_start_time =
      request.max_age_ms ? now - std::chrono::milliseconds(std::min(*request.max_age_ms, kMaxAgeMs))
                         : now - kWaitAge;
  for (const UsageCounter::Subject subject : subjects)
    counter_.RequestCount(subject, request.max_age_ms ? min_start_time : now - kRecountAge);
  const TimePoint deadline = runner_.loop().Now() + kMaxWaitTime;
  bool is_current = true;
  for (const UsageCounter::Subject subject : subjects) {
    co_await counter_.WaitForCount(subject, min_start_time, deadline);
    is_current &= counter_.HasCount(subject, min_start_time);
  }
  co_return QuotaReply{ListQuotas(request, limits), is_current};
}

std::vector<OwnerQuota> QuotaManager::ListQuotas(const GetQuotaRequest& request,
                                                 const LimitTable& limits) const {
  std::set<QuotaOwner> owners(request.owners.begin(), request.owners.end());
  const UsageCounter::Count* const full_count = counter_.FindCount(std::nullopt);
  if (request.listed_kind) {
    owners.insert({*request.listed_kind, kDefaultQuotaId});
    for (const auto& entry : limits) owners.insert(entry.first);
    if (full_count != nullptr) {
      for (const auto& entry : full_count->usage) owners.insert(entry.first);
    }
    std::erase_if(owners, [&](QuotaOwner owner) { return owner.kind != request.listed_kind; });
  }
  std::vector<OwnerQuota> quotas;
  for (const QuotaOwner owner : owners) {
    OwnerQuota& quota = quotas.emplace_back(OwnerQuota{owner, FindLimits(limits, owner)});
    const UsageCounter::Count* const count =
        request.listed_kind ? full_count : counter_.FindCount(owner);
    if (count == nullptr || !NeedsCount(request, quota.limits)) continue;
    quota.usage_age_ms = (runner_.loop().Now() - count->start_time) / 1ms + 1;
    if (count->usage.contains(owner)) quota.usage = count->usage.at(owner);
  }
  std::ranges::stable_sort(quotas, std::greater(),
                           [](const OwnerQuota& quota) { return quota.usage.byte_count; });
  quotas.resize(std::min(quotas.size(), kMaxListedOwnerCount));
  return quotas;
}

Task<Result<EmptyReply>> QuotaManager::Set(Operation& operation, const SetQuotaRequest& request) {
  const QuotaOwner owner = request.owner;
  if (owner.kind > OwnerKind::kGroup)
    co_return MakeError(EINVAL, "owner kind={} is unknown", static_cast<int>(owner.kind));
  const std::string key = GetLimitKey(owner);
  SF_CO_ASSIGN_OR_RETURN(auto limits, co_await operation.Read<QuotaAmount>(key));
  if (!request.byte_limit && !request.file_limit) {
    operation.Delete(key);
    co_return EmptyReply();
  }
  if (!limits.exists() && owner.id != 0) {
    const std::string default_key = GetLimitKey({owner.kind, kDefaultQuotaId});
    SF_CO_ASSIGN_OR_RETURN(limits, co_await operation.Read<QuotaAmount>(default_key));
  }
  operation.Write(key, QuotaAmount{request.byte_limit.value_or(limits.value.byte_count),
                                   request.file_limit.value_or(limits.value.file_count)});
  co_return EmptyReply();
}

Task<Result<QuotaManager::LimitTable>> QuotaManager::ReadLimits(const GetQuotaRequest& request) {
  Transaction read;
  if (request.listed_kind) read.reads.push_back(kQuotas.GetRange());
  for (const QuotaOwner owner : request.owners) {
    read.reads.push_back({GetLimitKey(owner)});
    read.reads.push_back({GetLimitKey({owner.kind, kDefaultQuotaId})});
  }
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await runner_.store().Execute(read));
  LimitTable limits;
  for (const RangeResult& range : result.ranges) {
    for (const KeyValue& entry : range.entries) {
      SF_CO_ASSIGN_OR_RETURN(limits[ParseLimitKey(entry.key)], DecodeValue<QuotaAmount>(entry));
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
