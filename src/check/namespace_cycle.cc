#include "check/namespace_cycle.h"

namespace stripeflow::check {
namespace {

constexpr const char* kSource = "source";
constexpr const char* kTarget = "target";
constexpr Range kFileRange{0, 200'000};

enum Step : std::uint8_t {
  kCreateSource,
  kQueryNewSource,
  kWriteSource,
  kCreateTarget,
  kWriteTarget,
  kRenameSource,
  kLookUpSource,
  kReadTarget,
  kUnlinkTarget,
  kLookUpTarget,
  kStepCount,
};

}  // namespace

NamespaceCycle::NamespaceCycle(std::string path_prefix, CallGenerator& generator,
                               CheckedCaller& caller, bool splits_calls)
    : path_prefix_(std::move(path_prefix)),
      generator_(generator),
      caller_(caller),
      splits_calls_(splits_calls) {}

void NamespaceCycle::RunStep() {
  if (RunStep(step_index_)) {
    step_index_ = (step_index_ + 1) % kStepCount;
  } else {
    step_index_ = 0;
    ++generation_;
  }
}

std::vector<std::string> NamespaceCycle::ListPaths() const {
  std::vector<std::string> paths;
  for (std::size_t generation = 0; generation <= generation_; ++generation) {
    for (const char* name : {kSource, kTarget}) paths.push_back(GetPath(name, generation));
  }
  return paths;
}

std::string NamespaceCycle::GetPath(const char* name, std::size_t generation) const {
  return fmt::format("{}-{}-{}", path_prefix_, name, generation);
}

Call NamespaceCycle::CreateCall(CallKind kind, const char* name, std::vector<Range> ranges) {
  Call call = generator_.CreateCall(kind, GetPath(name, generation_), std::move(ranges));
  call.target_path = GetPath(kTarget, generation_);
  call.reopens = true;
  return call;
}

bool NamespaceCycle::RunStep(std::size_t step_index) {
  const auto call_source_file = [&](CallKind kind, const char* name, std::vector<Range> ranges) {
    caller_.MakeFileCall(CreateCall(kind, name, std::move(ranges)), *source_history_);
    return true;
  };
  switch (step_index) {
    case kCreateSource:
      source_history_ = std::make_unique<FileHistory>(splits_calls_);
      return caller_.MakeCall(CreateCall(CallKind::kCreate, kSource)).ok();
    case kQueryNewSource:
      return call_source_file(CallKind::kGetSize, kSource, {});
    case kWriteSource:
      return call_source_file(CallKind::kWrite, kSource,
                              {{0, generator_.random().DrawLogUniform(1, kFileRange.size)}});
    case kCreateTarget:
      return caller_.MakeCall(CreateCall(CallKind::kCreate, kTarget)).ok();
    case kWriteTarget:
      caller_.MakeCall(CreateCall(CallKind::kWrite, kTarget, {kFileRange}));
      return true;
    case kRenameSource:
      return caller_.MakeCall(CreateCall(CallKind::kRename, kSource)).ok();
    case kLookUpSource:
      return ExpectAbsence(kSource);
    case kReadTarget:
      return call_source_file(CallKind::kRead, kTarget, {kFileRange});
    case kUnlinkTarget:
      return caller_.MakeCall(CreateCall(CallKind::kUnlink, kTarget)).ok();
    case kLookUpTarget:
      return ExpectAbsence(kTarget);
    default:
      return false;
  }
}

bool NamespaceCycle::ExpectAbsence(const char* name) {
  const Call call = CreateCall(CallKind::kGetSize, name);
  if (!caller_.MakeCall(call, ENOENT).ok()) return true;
  caller_.ReportViolation(call, "the name exists after its acknowledged rename or unlink");
  return false;
}

}  // namespace stripeflow::check
