#include "check/isolation_probe.h"

#include "base/bytes.h"
#include "base/scope_exit.h"
#include "check/pattern.h"

namespace stripeflow::check {
namespace {

constexpr const char* kPath = "/isolation-probe";

}  // namespace

Result<IsolationProbe> IsolationProbe::Create(const CheckOptions& options, Duration timeout) {
  SF_ASSIGN_OR_RETURN(
      Client client,
      Client::Connect({.config_path = options.config_path,
                       .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)}));
  SF_ASSIGN_OR_RETURN(File file, client.Open(kPath, {.can_write = true, .creates = true}));
  SF_ASSIGN_OR_RETURN(FileAttributes attributes, client.Stat(kPath));
  return IsolationProbe(std::move(client), std::move(file), std::move(attributes),
                        options.MayFillDisks());
}

Status IsolationProbe::RemoveFile() const { return client_.Unlink(kPath); }

Status IsolationProbe::CallOtherServers(std::uint32_t unavailable_id) const {
  const std::vector<std::uint32_t>& servers = attributes_.servers;
  const std::uint64_t blocked_index = std::ranges::find(servers, unavailable_id) - servers.begin();
  const ByteVector data(attributes_.stripe_size);
  const Operation blocked_write = file_.WriteAsync({{blocked_index * data.size(), data}});
  const ScopeExit cancel_write([&] {
    blocked_write.Cancel();
    static_cast<void>(blocked_write.Wait());
  });
  for (std::uint32_t index = 0; index < attributes_.stripe_count; ++index) {
    if (index == blocked_index) continue;
    if (const Status status = WriteAndReadUnit(index); !status.ok()) {
      return status.WithContext(fmt::format("a call on server {} while server {} is unavailable",
                                            servers[index], unavailable_id));
    }
  }
  return {};
}

Status IsolationProbe::CallAllServers() const {
  for (std::uint32_t index = 0; index < attributes_.stripe_count; ++index) {
    if (const Status status = WriteAndReadUnit(index); !status.ok()) {
      return status.WithContext(fmt::format("a call on server {}", attributes_.servers[index]));
    }
  }
  return {};
}

Status IsolationProbe::WriteAndReadUnit(std::uint32_t unit_index) const {
  const std::uint64_t offset = std::uint64_t{unit_index} * attributes_.stripe_size;
  ByteVector expected(attributes_.stripe_size);
  ByteVector actual(expected.size());
  FillPattern(attributes_.id, offset, expected);
  if (const Status status = file_.Write(offset, expected); !status.ok()) {
    return status.code() == ENOSPC && may_fill_disks_ ? Status() : status;
  }
  SF_RETURN_IF_ERROR(file_.Read(offset, actual));
  return actual == expected ? Status() : Status(EIO, "the read differs from the write");
}

}  // namespace stripeflow::check
