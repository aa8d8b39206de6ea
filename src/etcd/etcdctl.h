#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace stripeflow {

// Runs etcdctl from $PATH with `arguments`, and returns its standard output. EIO if it fails.
Result<std::string> RunEtcdctl(std::vector<std::string> arguments);

}  // namespace stripeflow
