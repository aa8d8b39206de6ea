#include "meta_client/mount_registry.h"

namespace stripeflow {

Task<Result<std::vector<RegisteredMount>>> ListRunningMounts(MetaClient& meta,
                                                             std::optional<std::string> host,
                                                             TimePoint deadline) {
  std::vector<RegisteredMount> mounts;
  for (ListMountsRequest request{.host = std::move(host)};;) {
    SF_CO_ASSIGN_OR_RETURN(const MountPage page, co_await meta.Call(request, deadline));
    if (page.mounts.empty()) co_return mounts;
    for (const RegisteredMount& registered : page.mounts) {
      const ForgetMountRequest removal{registered.mount};
      if (HasExited(registered.mount.process)) {
        SF_CO_RETURN_IF_ERROR(co_await meta.Call(removal, deadline));
      } else {
        mounts.push_back(registered);
      }
    }
    request.after = page.mounts.back().mount;
  }
}

}  // namespace stripeflow
