#include "meta/active_format.h"

namespace stripeflow::meta {
namespace {

// Of a cluster without that key, which a release before 0.5.0 has created.
constexpr std::uint32_t kFirstActiveVersion = 8;

Task<Result<ActiveFormat>> ReadActiveFormat(Operation& operation) {
  SF_CO_ASSIGN_OR_RETURN(const auto format,
                         co_await operation.Read<ActiveFormat>(kActiveFormatKey));
  co_return format.exists() ? format.value : ActiveFormat{kFirstActiveVersion};
}

}  // namespace

void WriteInitialFormat(Operation& operation) {
  operation.Write(kActiveFormatKey, ActiveFormat{GetSupportedFormatVersions().max});
}

Task<Status> CheckFormatIsSupported(Operation& operation, FormatVersions supported,
                                    std::string process) {
  SF_CO_ASSIGN_OR_RETURN(const ActiveFormat active, co_await ReadActiveFormat(operation));
  if (supported.Contains(active.version)) co_return Status();
  co_return MakeError(EPROTONOSUPPORT,
                      "the cluster has active_format_version={}, but {} supports only {}; {}",
                      active.version, process, supported.ToString(),
                      active.version > supported.max
                          ? "install the cluster's release"
                          : "first run \"stripeflow upgrade-format\" with the release before");
}

Task<Status> CheckFormatIsActive(Operation& operation, std::uint32_t version) {
  SF_CO_ASSIGN_OR_RETURN(const ActiveFormat active, co_await ReadActiveFormat(operation));
  if (version <= active.version) co_return Status();
  co_return MakeError(EPROTONOSUPPORT,
                      "the call needs format version {}, but active_format_version={}", version,
                      active.version);
}

Task<Result<ActiveFormat>> GetActiveFormat(Operation& operation,
                                           const GetActiveFormatRequest& /*request*/) {
  return ReadActiveFormat(operation);
}

Task<Result<EmptyReply>> ActivateFormat(Operation& operation,
                                        const ActivateFormatRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const ActiveFormat active, co_await ReadActiveFormat(operation));
  if (request.version <= active.version) co_return EmptyReply();
  const FormatVersions supported = GetSupportedFormatVersions();
  if (!supported.Contains(request.version)) {
    co_return MakeError(EPROTONOSUPPORT, "the metadata service supports format version {}, not {}",
                        supported.ToString(), request.version);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await operation.Read<Marker>(kMembershipKey));
  if (view.revision != request.expected_view_revision) {
    co_return MakeError(kPreconditionError, "the cluster view has changed since revision={}",
                        request.expected_view_revision);
  }
  operation.Write(kActiveFormatKey, ActiveFormat{request.version});
  operation.Write(kLastMutationKey, Marker());
  co_return EmptyReply();
}

}  // namespace stripeflow::meta
