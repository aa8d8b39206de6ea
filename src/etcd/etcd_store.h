#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "etcd/key_value_store.h"

namespace stripeflow {

// Returns a store over the etcd members at `addresses` ("host:port"), authenticated with the files
// that CreateCertificates wrote. It connects in the background and fails over between the members.
// Cancel its tasks before destroying it, and destroy it before `loop`.
Result<std::unique_ptr<KeyValueDatabase>> CreateEtcdStore(EventLoop& loop,
                                                          const std::vector<std::string>& addresses,
                                                          const std::string& certificate_directory);

}  // namespace stripeflow
