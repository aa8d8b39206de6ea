#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.h"
#include "check/pattern.h"

namespace stripeflow::check {

struct Range {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  SF_FIELDS(offset, size)

  std::uint64_t end() const { return offset + size; }
};

std::uint64_t GetTotalSize(const std::vector<Range>& ranges);

enum class CallKind : std::uint8_t {
  kWrite,
  kRead,
  kGetSize,
  kTruncate,
  kExtend,
  kCreate,  // Succeeds if the file exists.
  kRename,
  kUnlink,
  kMakeDirectory,
  kRemoveDirectory,
};

const char* GetCallName(CallKind kind);

// One call that a worker process makes.
struct Call {
  CallKind kind = CallKind::kRead;
  std::string path;           // Absolute, within the cluster.
  std::string target_path;    // kRename.
  std::vector<Range> ranges;  // kWrite, kRead. Those of a read are ascending and disjoint.
  WriteId write_id = kHoleId;
  std::uint64_t size = 0;          // kTruncate, kExtend.
  std::uint32_t stripe_size = 0;   // kCreate. 0 selects the default.
  std::uint32_t stripe_count = 0;  // kCreate. 0 selects the default.
  std::uint64_t timeout_ms = 0;
  // If not 0, a write is started asynchronously and cancelled after this time.
  std::uint64_t cancel_delay_us = 0;
  // If set, another thread keeps changing the first byte of the call's buffer, between its initial
  // value and the one that a write with this id would have.
  WriteId toggled_id = kHoleId;
  // Whether to resolve `path` again instead of using the worker's open file.
  bool reopens = false;
  SF_FIELDS(kind, path, target_path, ranges, write_id, size, stripe_size, stripe_count, timeout_ms,
            cancel_delay_us, toggled_id, reopens)
};

// The error of a call whose worker was killed by the fault injector.
inline constexpr int kWorkerKilledError = EOWNERDEAD;

// Whether `error_code` tells a program to open a file again because a drain replaces it.
inline bool IsMigrationError(int error_code) { return error_code == EROFS || error_code == ESTALE; }

struct Outcome {
  int error_code = 0;
  std::string error_message;
  std::uint64_t value = 0;  // The byte count of kRead; the size of kGetSize.
  std::string data;         // kRead: the first `value` bytes of the ranges, concatenated.
  SF_FIELDS(error_code, error_message, value, data)

  bool ok() const { return error_code == 0; }
};

// Such as "ETIMEDOUT".
const char* GetErrorName(int error_code);

// Return one line each.
std::string DescribeCall(const Call& call);
std::string DescribeOutcome(const Outcome& outcome);

}  // namespace stripeflow::check
