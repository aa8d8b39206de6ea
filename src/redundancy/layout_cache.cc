#include "redundancy/layout_cache.h"

#include <algorithm>

namespace stripeflow {
namespace {

constexpr std::size_t kMaxCachedLayoutCount = 8192;

}  // namespace

Task<Result<LayoutPtr>> LayoutCache::GetLayout(FileId file) {
  if (const auto found = layouts_.find(file); found != layouts_.end()) co_return found->second;
  Lookup& slot = lookups_[file];
  if (!slot) slot = std::make_shared<Lookup::element_type>();
  const Lookup lookup = slot;
  if (tasks_.size() == 0) tasks_.Spawn(RunLookups());
  while (!lookup->has_value()) co_await lookup_ended_.Wait();
  co_return **lookup;
}

// One call at a time: servers that all restart at once must leave capacity for their heartbeats.
Task<> LayoutCache::RunLookups() {
  co_await SleepFor(meta_.loop(), 0s);
  while (!lookups_.empty()) {
    GetLayoutsRequest request;
    for (const auto& [file, lookup] : lookups_) {
      if (request.files.size() == kMaxLayoutRequestCount) break;
      request.files.push_back(file);
    }
    const Result<FilePage> page =
        co_await meta_.Call(request, meta_.loop().Now() + kMetaCallTimeout);
    for (const FileId file : request.files) {
      lookups_.extract(file).mapped()->emplace(TakeLayout(page, file));
    }
    lookup_ended_.NotifyAll();
  }
}

Result<LayoutPtr> LayoutCache::TakeLayout(const Result<FilePage>& page, FileId file) {
  SF_RETURN_IF_ERROR(page);
  const auto found = std::ranges::find(page->files, file, &ListedFile::id);
  if (found == page->files.end()) return MakeError(ESTALE, "file={} is deleted", file);
  return Insert(file, found->layout);
}

Task<Result<FilePage>> LayoutCache::ListFiles(ListFilesRequest request) {
  SF_CO_ASSIGN_OR_RETURN(FilePage page,
                         co_await meta_.Call(request, meta_.loop().Now() + kMetaCallTimeout));
  for (const ListedFile& file : page.files) Insert(file.id, file.layout);
  co_return page;
}

LayoutPtr LayoutCache::Insert(FileId file, Layout layout) {
  if (layouts_.size() >= kMaxCachedLayoutCount) layouts_.erase(layouts_.begin());
  return layouts_[file] = std::make_shared<const Layout>(std::move(layout));
}

ServerId GetCoordinator(const Layout& layout, ServerId home) {
  return layout.redundancy == Redundancy::kParity ? layout.servers.front() : home;
}

bool IsInServerSet(const Layout& layout, ServerId server) {
  return std::ranges::find(layout.servers, server) != layout.servers.end();
}

}  // namespace stripeflow
