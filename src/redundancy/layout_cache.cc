#include "redundancy/layout_cache.h"

#include <algorithm>

namespace stripeflow {
namespace {

constexpr std::size_t kMaxCachedLayoutCount = 8192;

}  // namespace

Task<Result<LayoutPtr>> LayoutCache::GetLayout(FileId file) {
  if (const auto found = layouts_.find(file); found != layouts_.end()) co_return found->second;
  const LookupRequest request{.path = {.base = file}};
  SF_CO_ASSIGN_OR_RETURN(FileInfo info,
                         co_await meta_.Call(request, meta_.loop().Now() + kMetaCallTimeout));
  if (info.layout.servers.empty()) co_return MakeError(ESTALE, "file={} has no layout", file);
  co_return Insert(file, std::move(info.layout));
}

Task<Result<FilePage>> LayoutCache::ListFiles(ServerId server, FileId first_id) {
  const ListFilesRequest request{.first_id = first_id, .server = server};
  SF_CO_ASSIGN_OR_RETURN(FilePage page,
                         co_await meta_.Call(request, meta_.loop().Now() + kMetaCallTimeout));
  for (const ListedFile& file : page.files) Insert(file.id, file.layout);
  co_return page;
}

LayoutPtr LayoutCache::Insert(FileId file, Layout layout) {
  if (layouts_.size() >= kMaxCachedLayoutCount) layouts_.erase(layouts_.begin());
  return layouts_[file] = std::make_shared<const Layout>(std::move(layout));
}

bool IsInServerSet(const Layout& layout, ServerId server) {
  return std::ranges::find(layout.servers, server) != layout.servers.end();
}

}  // namespace stripeflow
