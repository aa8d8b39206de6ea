#include "protocol/domain_exposure.h"

#include "protocol/lost_domains.h"
#include "protocol/placement.h"

namespace stripeflow {

std::string FindDomainExposure(const ClusterView& view, const ServerInfo& info) {
  if (info.domain.name.empty() && !info.shard.is_retired)
    return fmt::format("server {} has not reported its failure domain", info.id);
  if (NeedsDomainChange(view, info.id)) {
    return fmt::format("server {} is moving to failure domain {}", info.id,
                       info.domain.configured_name);
  }
  if (view.CountDomains() > 1 && info.domain.regrouped_revision < view.domain_revision) {
    return fmt::format("server {} is regrouping its files by failure domain", info.id);
  }
  if (view.CountDomains() > 1 && info.has_single_domain_file) {
    return fmt::format(
        "server {} has a file within {}; its log names the file that needs a new "
        "copy",
        info.id, GetLossBudget(view) == 1 ? "one failure domain" : "too few failure domains");
  }
  return "";
}

}  // namespace stripeflow
