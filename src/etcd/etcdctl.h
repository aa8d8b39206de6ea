#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace stripeflow {

// Runs etcdctl from $PATH with `arguments`, and returns its standard output. EIO if it fails.
Result<std::string> RunEtcdctl(const std::vector<std::string>& arguments);
// The same for a command on local files, which etcd 3.6 has only in etcdutl, and 3.4 only in
// etcdctl.
Result<std::string> RunEtcdutl(const std::vector<std::string>& arguments);

}  // namespace stripeflow
