#include "check/saved_queries.h"

#include "stripeflow/client.h"

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kMaxFileSize = 1024 * kMiB;
constexpr std::uint64_t kMaxReadSize = 16 * kMiB;

std::string GetPath(const CheckOptions& options) { return options.directory + "/expected"; }

Result<File> OpenFile(const CheckOptions& options, const OpenOptions& open_options) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(options.recovery_timeout);
  SF_ASSIGN_OR_RETURN(const Client client,
                      Client::Connect({.config_path = options.config_path, .timeout = timeout}));
  return client.Open(GetPath(options), open_options);
}

bool IsValid(const ExpectedQuery& query) {
  const Call& call = query.call;
  const bool is_read = call.kind == CallKind::kRead && call.ranges.size() == 1 &&
                       call.ranges[0].size <= kMaxReadSize;
  const bool is_size_query = call.kind == CallKind::kGetSize && call.ranges.empty();
  return (is_read || is_size_query) && !query.expectation.sizes.empty();
}

}  // namespace

Status SaveQueries(const CheckOptions& options, const std::vector<ExpectedQuery>& queries) {
  SF_ASSIGN_OR_RETURN(const File file, OpenFile(options, {.can_write = true, .creates = true}));
  return file.Write(0, Encode(queries));
}

Result<std::vector<ExpectedQuery>> LoadQueries(const CheckOptions& options) {
  SF_ASSIGN_OR_RETURN(const File file, OpenFile(options, {}));
  SF_ASSIGN_OR_RETURN(const std::uint64_t size, file.GetSize());
  ByteVector bytes(std::min(size, kMaxFileSize));
  SF_RETURN_IF_ERROR(file.Read(0, bytes));
  auto queries = Decode<std::vector<ExpectedQuery>>(bytes);
  if (queries.ok() && std::ranges::all_of(*queries, IsValid)) return queries;
  return MakeError(EINVAL, "{} is damaged, or was not written by \"check --keep\"",
                   GetPath(options));
}

}  // namespace stripeflow::check
