#include "simulation/cluster/checked_client.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "base/scope_exit.h"

namespace stripeflow::simulation {
namespace {

// No pattern has this byte, and it is not a hole.
constexpr std::byte kUnsetByte{0x55};

// The memory of one call. It is overwritten when the call returns, so that a later use of it shows.
class CallBuffer {
 public:
  explicit CallBuffer(const std::vector<Extent>& extents) : extents_(extents) {
    std::size_t size = 0;
    for (const Extent& extent : extents) size += extent.size;
    bytes_.assign(size, kUnsetByte);
  }
  ~CallBuffer() {
    if (!bytes_.empty()) explicit_bzero(bytes_.data(), bytes_.size());
  }

  ByteView bytes() const { return bytes_; }
  std::vector<ReadExtent> ListInRandomOrder(simulator::Random& random) {
    std::vector<ReadExtent> parts;
    MutableByteView rest = bytes_;
    for (const Extent& extent : extents_) {
      parts.push_back({extent.offset, rest.first(extent.size)});
      std::swap(parts.back(), random.Choose(parts));
      rest = rest.subspan(extent.size);
    }
    return parts;
  }

 private:
  const std::vector<Extent>& extents_;
  ByteVector bytes_;
};

std::string DescribeExtents(const TrackedFile& file, const std::vector<Extent>& extents) {
  std::string text = fmt::format("file={}", file.id());
  for (const Extent& extent : extents) text += fmt::format(" [{},{})", extent.offset, extent.end());
  return text;
}

}  // namespace

CheckedClient::CheckedClient(Environment& environment, simulator::Process& process)
    : environment_(environment),
      history_(environment.history),
      loop_(process.loop()),
      host_(process.host()),
      id_(history_.NextTick()),
      meta_(loop_, process.network(), {.secret = environment.cluster_key},
            environment.meta_addresses),
      executor_(loop_, environment.config.batches_transfers),
      engine_(loop_, process.network(), meta_, {.secret = environment.cluster_key},
              environment.config.engine, &executor_) {
  meta_.clock().UsePrivateOffset();
}

CheckedClient::~CheckedClient() { environment_.coverage.AddClient(engine_.statistics()); }

BufferAccess CheckedClient::GetAccess(const Call& call) {
  return call.start % 2 == 0 ? BufferAccess::kShared : BufferAccess::kExclusive;
}

Task<Status> CheckedClient::Write(TrackedFile& file, std::vector<Extent> extents,
                                  Duration timeout) {
  const Call call = StartCall("write", DescribeExtents(file, extents), timeout);
  CallBuffer buffer(extents);
  std::vector<WriteExtent> parts;
  Mutation mutation = {.type = Mutation::Type::kWrite, .extents = extents};
  for (const ReadExtent& part : buffer.ListInRandomOrder(environment_.simulator.random())) {
    FillPattern(call.start, part.offset, part.data);
    parts.push_back({part.offset, part.data});
    if (!part.data.empty()) mutation.size = std::max(mutation.size, part.offset + part.data.size());
  }
  co_return co_await RunMutation(
      file, call, mutation, engine_.Write(OpenFile(file), parts, call.deadline, GetAccess(call)));
}

Task<Status> CheckedClient::Truncate(TrackedFile& file, std::uint64_t size, Duration timeout) {
  const Call call = StartCall("truncate", fmt::format("file={} size={}", file.id(), size), timeout);
  const Mutation mutation = {.type = Mutation::Type::kTruncate, .size = size};
  co_return co_await RunMutation(file, call, mutation,
                                 engine_.Truncate(OpenFile(file), size, call.deadline));
}

Task<Status> CheckedClient::Extend(TrackedFile& file, std::uint64_t size, Duration timeout) {
  const Call call = StartCall("extend", fmt::format("file={} size={}", file.id(), size), timeout);
  const Mutation mutation = {.type = Mutation::Type::kExtend, .size = size};
  co_return co_await RunMutation(file, call, mutation,
                                 engine_.Extend(OpenFile(file), size, call.deadline));
}

Task<Status> CheckedClient::RunMutation(TrackedFile& file, Call call, Mutation mutation,
                                        Task<Status> task) {
  mutation.client_id = id_;
  mutation.start = call.start;
  Mutation& record = file.oracle.AddMutation(std::move(mutation));
  const ScopeExit record_end([&] { record.end = history_.NextTick(); });
  const Status status = co_await task;
  record.is_acknowledged = status.ok();
  const bool is_full = status.code() == ENOSPC && history_.allowances().is_disk_full;
  FinishCall(call, status, is_full || IsPermitted(file, status));
  co_return status;
}

Task<Result<ByteVector>> CheckedClient::Read(TrackedFile& file, std::vector<Extent> extents,
                                             Duration timeout) {
  const Call call = StartCall("read", DescribeExtents(file, extents), timeout);
  CallBuffer buffer(extents);
  const Result<std::uint64_t> size = co_await engine_.Read(
      OpenFile(file), buffer.ListInRandomOrder(environment_.simulator.random()), call.deadline,
      GetAccess(call));
  const bool is_unrepairable = size.status().code() == EIO &&
                               history_.allowances().has_flipped_bits &&
                               file.oracle.HasUnacknowledgedWrite(extents, call.start);
  FinishCall(call, size.status(), is_unrepairable || IsPermitted(file, size.status()));
  if (!size.ok()) co_return size.status();
  SF_CHECK(*size <= buffer.bytes().size());
  const ByteView bytes = buffer.bytes().first(*size);
  CheckRead(file, call, extents, bytes);
  co_return ByteVector(bytes.begin(), bytes.end());
}

void CheckedClient::CheckRead(TrackedFile& file, const Call& call,
                              const std::vector<Extent>& extents, ByteView bytes) {
  const Query query = FinishQuery(file, call);
  std::uint64_t minimum_size = 0;
  std::uint64_t maximum_size = kMaxFileSize;
  for (const Extent& extent : extents) {
    const ByteView part = bytes.first(std::min(extent.size, bytes.size()));
    bytes = bytes.subspan(part.size());
    history_.Expect(file.oracle.CheckBytes(query, extent.offset, part), call.description);
    if (!part.empty()) minimum_size = extent.offset + part.size();
    if (part.size() < extent.size) {
      maximum_size = extent.offset + part.size();
      break;
    }
  }
  spdlog::debug("#{}: size from {} to {}", call.start, minimum_size, maximum_size);
  history_.Expect(file.oracle.CheckSize(query, minimum_size, maximum_size), call.description);
}

Task<Result<std::uint64_t>> CheckedClient::GetSize(TrackedFile& file, Duration timeout,
                                                   bool requests_lease) {
  const Call call = StartCall("size", fmt::format("file={}", file.id()), timeout);
  const Result<std::uint64_t> size =
      co_await engine_.WatchSize(OpenFile(file), call.deadline, requests_lease);
  FinishCall(call, size.status(), IsPermitted(file, size.status()));
  if (size.ok()) {
    spdlog::debug("#{}: size {}", call.start, *size);
    history_.Expect(file.oracle.CheckSize(FinishQuery(file, call), *size, *size), call.description);
  }
  co_return size;
}

Task<Result<TrackedFile*>> CheckedClient::Create(std::string name, std::uint32_t stripe_size,
                                                 std::uint32_t stripe_count, Duration timeout) {
  const Call call = StartCall("create", name, timeout);
  const CreateRequest request = {
      .path = {.path = name}, .stripe_size = stripe_size, .stripe_count = stripe_count};
  const Result<CreateReply> reply = co_await meta_.Call(request, call.deadline);
  FinishCall(call, reply.status(), reply.status().code() == EEXIST);
  if (!reply.ok()) co_return reply.status();
  const Layout& layout = reply->file.layout;
  spdlog::debug("#{}: file={} stripe_size={} stripe_count={} servers={}", call.start,
                reply->file.id, layout.stripe_size, layout.stripe_count,
                fmt::join(layout.servers, ","));
  co_return &history_.AddFile(name, {.id = reply->file.id, .layout = layout});
}

Task<Status> CheckedClient::Move(std::string source, std::string target, Duration timeout) {
  const bool is_unlink = target == kNoName;
  const Call call = StartCall(is_unlink ? "unlink" : "rename", source + " " + target, timeout);
  const RemoveRequest unlink = {.path = {.path = source}};
  const RenameRequest rename = {.source = {.path = source}, .target = {.path = target}};
  Task<Result<RemoveReply>> task =
      is_unlink ? meta_.Remove(unlink, call.deadline) : meta_.Rename(rename, call.deadline);
  history_.StartMove(source, target);
  int error_code = ECANCELED;
  const ScopeExit finish_move([&] { history_.FinishMove(source, target, error_code); });
  const Result<RemoveReply> reply = co_await task;
  error_code = reply.status().code();
  FinishCall(call, reply.status(), error_code == ENOENT);
  co_return reply.status();
}

Task<Status> CheckedClient::Lookup(std::string name, Duration timeout) {
  const Call call = StartCall("lookup", name, timeout);
  const LookupRequest request = {.path = {.path = name}};
  const auto file = co_await meta_.Call(request, call.deadline);
  const bool is_missing = file.status().code() == ENOENT;
  FinishCall(call, file.status(), is_missing);
  if (file.ok() || is_missing) history_.CheckLookup(name, is_missing ? 0 : file->id);
  co_return file.status();
}

EngineFilePtr CheckedClient::OpenFile(const TrackedFile& file) {
  EngineFilePtr& open_file = open_files_[file.id()];
  if (!open_file) open_file = *engine_.OpenFile(file.handle);
  return open_file;
}

CheckedClient::Call CheckedClient::StartCall(std::string type, const std::string& arguments,
                                             Duration timeout) {
  const Tick start = history_.NextTick();
  std::string description = fmt::format("#{} {} {} {}", start, host_, type, arguments);
  spdlog::debug("{} timeout_ms={}", description, timeout / 1ms);
  return {std::move(type), start, loop_.Now() + timeout, std::move(description)};
}

void CheckedClient::FinishCall(const Call& call, const Status& status, bool is_permitted) {
  spdlog::debug("{} -> {} {}", call.description, status.code(), status.message());
  environment_.simulator.AddToTrace(status.code());
  environment_.coverage.Add(
      fmt::format("call.{}.{}", call.type, status.ok() ? "ok" : strerrorname_np(status.code())));
  if (status.code() != ETIMEDOUT && !is_permitted) history_.Expect(status, call.description);
}

bool CheckedClient::IsPermitted(const TrackedFile& file, const Status& error) const {
  const Allowances& allowances = history_.allowances();
  return (error.code() == ESTALE && file.MayBeDeleted()) ||
         (error.code() == EIO && (allowances.has_io_errors || allowances.has_lost_data));
}

Query CheckedClient::FinishQuery(const TrackedFile& file, const Call& call) {
  const Allowances& allowances = history_.allowances();
  // Where no group can be stored, reads return unacknowledged data without one.
  const auto may_lack_holder = [&](const std::set<ServerId>& acting_shards) {
    const std::uint32_t domain_count = environment_.config.domain_count;
    std::set<ServerId> domains;
    for (const ServerId server : file.handle.layout.servers) {
      if (!acting_shards.contains(server))
        domains.insert(domain_count == 0 ? server : server % domain_count);
    }
    return !acting_shards.empty() && (domains.size() < 2 || allowances.is_disk_full);
  };
  return {call.start, history_.NextTick(),
          !allowances.is_disk_damaged &&
              std::ranges::none_of(allowances.acting_shard_sets, may_lack_holder)};
}

}  // namespace stripeflow::simulation
