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
  explicit LayoutCache(MetaClient& meta) : meta_(meta), lookup_ended_(meta.loop()) {}

  // ESTALE if the file is deleted and its layout is not cached. Concurrent misses share a call.
  Task<Result<LayoutPtr>> GetLayout(FileId file);
  // Caches the layouts of the page.
  Task<Result<FilePage>> ListFiles(ListFilesRequest request);

 private:
  using Lookup = std::shared_ptr<std::optional<Result<LayoutPtr>>>;

  Task<> RunLookups();
  Result<LayoutPtr> TakeLayout(const Result<FilePage>& page, FileId file);
  LayoutPtr Insert(FileId file, Layout layout);

  MetaClient& meta_;
  std::map<FileId, LayoutPtr> layouts_;
  std::map<FileId, Lookup> lookups_;
  Condition lookup_ended_;
  TaskScope tasks_;
};

bool IsInServerSet(const Layout& layout, ServerId server);

// The server that reconciles the part of a file that `home` has.
ServerId GetCoordinator(const Layout& layout, ServerId home);

}  // namespace stripeflow
