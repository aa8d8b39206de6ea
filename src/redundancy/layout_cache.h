#pragma once

#include <map>
#include <memory>

#include "meta_client/meta_client.h"

namespace stripeflow {

inline constexpr Duration kMetaCallTimeout = 10s;

using LayoutPtr = std::shared_ptr<const Layout>;

// A bounded cache of layouts, which never change, in front of the metadata service.
class LayoutCache {
 public:
  explicit LayoutCache(MetaClient& meta) : meta_(meta) {}

  // ESTALE if the file is deleted and its layout is not cached.
  Task<Result<LayoutPtr>> GetLayout(FileId file);
  // One page of the files that have `server` in their server set.
  Task<Result<FilePage>> ListFiles(ServerId server, FileId first_id);

 private:
  LayoutPtr Insert(FileId file, Layout layout);

  MetaClient& meta_;
  std::map<FileId, LayoutPtr> layouts_;
};

bool IsInServerSet(const Layout& layout, ServerId server);

}  // namespace stripeflow
