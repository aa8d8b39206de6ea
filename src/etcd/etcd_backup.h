#pragma once

#include <string>

#include "etcd/etcd_member.h"
#include "etcd/key_value_store.h"

namespace stripeflow {

// Saves a snapshot of the running `member` in `output_directory` under a name with the UTC time.
// Only once that is verified does it remove the snapshots before the last `keep_count`.
// It fails unless the member has every change that was committed before the call, and a key in
// `server_keys`.
// ENOSPC if the snapshot would leave too little room for the database to double.
Status BackUpEtcdMember(const EtcdMember& member, const std::string& output_directory,
                        std::size_t keep_count, const KeyRange& server_keys);

}  // namespace stripeflow
