#pragma once

#include <string>

#include "base/async.h"
#include "etcd/key_value_store.h"
#include "meta/key_value/snapshot_store.h"
#include "meta/quota/space_limiter.h"
#include "meta/schema.h"

namespace stripeflow::meta {

// A Marker, whose revision is the current RequestId::epoch.
inline constexpr const char* kRequestEpochKey = "/stripeflow/request_epoch";

// Without room for the outcome of a request that has changed nothing, its sequence is stored under
// one of this many keys, which follow the client's outcomes. That key then blocks each request that
// maps to it, up to this sequence.
inline constexpr std::uint64_t kSequenceFenceCount = 256;
inline constexpr std::uint64_t kFirstSequenceFenceId = UINT64_MAX - kSequenceFenceCount;

// What an operation has read is outdated. OperationRunner starts the operation again.
inline Status MakeConflictError() { return {ERESTART, "conflict with a concurrent operation"}; }
inline bool IsConflict(const Status& error) { return error.code() == ERESTART; }

// The value of a key, or the default value with `revision` 0 if the key is missing.
template <typename T>
struct Stored {
  T value{};
  Revision revision = 0;
  bool exists() const { return revision != 0; }
};

Task<Result<RangeResult>> ReadRange(KeyValueStore& store, KeyRange range);

// Runs `tasks` concurrently and returns the first error, if any.
Task<Status> WhenAllSucceed(std::vector<Task<Status>> tasks);

// `result` is from the read of one key. Any value can be read as a Marker.
template <typename T>
Result<Stored<T>> DecodeStored(const RangeResult& result) {
  Stored<T> stored;
  if (result.entries.empty()) return stored;
  if constexpr (!std::is_same_v<T, Marker>) {
    SF_ASSIGN_OR_RETURN(stored.value, DecodeValue<T>(result.entries[0]));
  }
  stored.revision = result.entries[0].revision;
  return stored;
}

template <typename T>
Task<Result<Stored<T>>> ReadValue(KeyValueStore& store, std::string key) {
  KeyRange range{std::move(key)};
  SF_CO_ASSIGN_OR_RETURN(const RangeResult result, co_await ReadRange(store, std::move(range)));
  co_return DecodeStored<T>(result);
}

template <typename T>
Task<Result<Stored<T>>> ReadValue(SnapshotStore& store, std::string key) {
  if (const RangeResult* found = store.FindInSnapshot(key)) co_return DecodeStored<T>(*found);
  co_return co_await ReadValue<T>(static_cast<KeyValueStore&>(store), std::move(key));
}

// One attempt at an optimistic transaction. It buffers writes, which are committed only if the
// watched keys are unchanged. Reads do not see the buffered writes.
class Operation {
 public:
  Operation(KeyValueStore& store, bool is_retry) : store_(store), is_retry_(is_retry) {}

  SnapshotStore& store() { return store_; }
  bool is_retry() const { return is_retry_; }
  Transaction& transaction() { return transaction_; }

  // Reads and watches `key`.
  template <typename T>
  Task<Result<Stored<T>>> Read(std::string key) {
    Result<Stored<T>> stored = co_await ReadValue<T>(store_, key);
    if (stored.ok()) Watch(std::move(key), stored->revision);
    co_return stored;
  }
  void Watch(std::string key, Revision revision) {
    transaction_.comparisons.push_back({std::move(key), revision});
  }
  // Replaces an earlier Write of `key`.
  template <typename T>
  void Write(std::string key, const T& value) {
    std::erase_if(transaction_.puts, [&](const Put& put) { return put.key == key; });
    transaction_.puts.push_back({std::move(key), EncodeValue(value)});
  }
  void Delete(std::string key) { transaction_.deletions.push_back({std::move(key)}); }
  void DiscardWatches() { transaction_.comparisons.clear(); }
  void DiscardWrites() {
    transaction_.puts.clear();
    transaction_.deletions.clear();
  }

  // Returns the revision of the writes, or a conflict error.
  Task<Result<Revision>> Commit();

 private:
  SnapshotStore store_;
  bool is_retry_;
  Transaction transaction_;
};

// Runs operations until they commit without a conflict.
class OperationRunner {
 public:
  template <typename Reply>
  using Body = Function<Task<Result<Reply>>(Operation&)>;

  OperationRunner(EventLoop& loop, KeyValueStore& store) : loop_(loop), store_(store) {}

  EventLoop& loop() const { return loop_; }
  KeyValueStore& store() const { return store_; }

  // For reads, and for writes that may be applied twice. After an error nothing is written.
  template <typename Reply>
  Task<Result<Reply>> Run(Body<Reply> body) {
    return Repeat<Reply>(std::move(body), std::nullopt, nullptr, 0);
  }
  // Stores the outcome with the writes. Every copy of the request gets that outcome, even an error.
  // With `space`, the writes of `uid` may be refused, and further copies of a request without
  // writes may get kOutdatedEpochError instead.
  template <typename Reply>
  Task<Result<Reply>> RunOnce(RequestId id, Body<Reply> body, SpaceLimiter* space = nullptr,
                              std::uint32_t uid = 0) {
    return Repeat<Reply>(std::move(body), id, space, uid);
  }

 private:
  static std::string GetOutcomeKey(RequestId id) {
    return kRequests.GetKey(id.client_id, id.sequence);
  }
  // If no outcome is stored, it returns kOutdatedEpochError or a conflict error.
  Task<Result<Stored<RequestRecord>>> ReadRequestRecord(RequestId id);

  template <typename Reply>
  Task<Result<Reply>> ReadOutcome(RequestId id) {
    SF_CO_ASSIGN_OR_RETURN(const auto record, co_await ReadRequestRecord(id));
    if (record.value.error_code != 0)
      co_return Status(record.value.error_code, record.value.content);
    co_return DecodeValue<Reply>({GetOutcomeKey(id), record.value.content, record.revision});
  }

  template <typename Reply>
  Task<Result<Reply>> Repeat(Body<Reply> body, std::optional<RequestId> request_id,
                             SpaceLimiter* space, std::uint32_t uid) {
    const TimePoint start_time = loop_.Now();
    for (std::size_t conflict_count = 0;; ++conflict_count) {
      Operation operation(store_, conflict_count > 0);
      Result<Reply> reply = co_await body(operation);
      if (request_id && IsFinal(reply.status())) {
        reply = co_await CommitOnce(operation, *request_id, std::move(reply), space, uid);
      } else if (reply.ok() && operation.transaction().has_writes()) {
        reply = co_await Commit(operation, std::move(reply));
      }
      if (!IsConflict(reply.status())) co_return reply;
      SF_CO_RETURN_IF_ERROR(co_await BackOff(start_time, conflict_count));
    }
  }

  template <typename Reply>
  static Task<Result<Reply>> Commit(Operation& operation, Result<Reply> reply) {
    SF_CO_ASSIGN_OR_RETURN(const Revision revision, co_await operation.Commit());
    if (reply.ok()) ResolveRevision(*reply, revision);
    co_return reply;
  }

  template <typename Reply>
  Task<Result<Reply>> CommitOnce(Operation& operation, RequestId id, Result<Reply> reply,
                                 SpaceLimiter* space, std::uint32_t uid) {
    if (!reply.ok()) operation.DiscardWrites();
    if (space != nullptr && operation.transaction().has_writes()) {
      Status room = space->CheckFreeSpace(ClassifyWrites(operation.transaction()), uid);
      if (!IsFinal(room)) co_return room;
      if (!room.ok()) {
        reply = std::move(room);
        operation.DiscardWrites();
      }
    }
    const RequestRecord outcome{reply.status().code(),
                                reply.ok() ? EncodeValue(*reply) : reply.status().message()};
    const Result<Revision> revision =
        co_await CommitWithOutcome(operation, id, outcome, space, uid);
    if (!revision.ok()) {
      const Status& error = revision.status();
      if (!IsConflict(error) && error.code() != kOutdatedEpochError) co_return error;
      reply = co_await ReadOutcome<Reply>(id);
      if (IsConflict(reply.status())) co_return error;
    } else if (reply.ok()) {
      ResolveRevision(*reply, *revision);
    }
    co_return reply;
  }
  static Task<Result<Revision>> CommitWithOutcome(Operation& operation, RequestId id,
                                                  const RequestRecord& outcome, SpaceLimiter* space,
                                                  std::uint32_t uid);

  // Whether `status` is an outcome that the client gets, rather than a reason to try again.
  static bool IsFinal(const Status& status) {
    return !IsConflict(status) && status.code() != kMetaUnavailableError;
  }
  Task<Status> BackOff(TimePoint start_time, std::size_t conflict_count);

  EventLoop& loop_;
  KeyValueStore& store_;
};

}  // namespace stripeflow::meta
