#pragma once

#include <memory>
#include <string>
#include <vector>

#include "check/call_generator.h"
#include "check/checked_caller.h"

namespace stripeflow::check {

// One worker's namespace calls, in a cycle: create and write two files, rename one over the other,
// read it, unlink it, and look up each removed name. The names are reused, so a rename or unlink
// that is applied twice removes a later file. After a failure, whose effect is unknown, the cycle
// restarts with new names.
class NamespaceCycle {
 public:
  NamespaceCycle(std::string path_prefix, CallGenerator& generator, CheckedCaller& caller,
                 bool splits_calls);

  // Makes one call.
  void RunStep();
  // Every name that may exist.
  std::vector<std::string> ListPaths() const;

 private:
  std::string GetPath(const char* name, std::size_t generation) const;
  Call CreateCall(CallKind kind, const char* name, std::vector<Range> ranges = {});
  // Return whether the call had a known effect.
  bool RunStep(std::size_t step_index);
  bool ExpectAbsence(const char* name);

  const std::string path_prefix_;
  CallGenerator& generator_;
  CheckedCaller& caller_;
  const bool splits_calls_;
  std::size_t generation_ = 0;
  std::size_t step_index_ = 0;
  std::unique_ptr<FileHistory> source_history_;
};

}  // namespace stripeflow::check
