#include "support/reaper.h"

#include <sys/stat.h>

#include <filesystem>

#include "support/test_helpers.h"

namespace stripeflow::test {

void StartReaper() {
  std::string root =
      std::filesystem::canonical(std::filesystem::temp_directory_path()) / "stripeflow-test-XXXXXX";
  // Some tests run commands as another user.
  SF_CHECK(::mkdtemp(root.data()) != nullptr && ::chmod(root.c_str(), 01733) == 0);
  // On a timeout CTest kills the test's children too, so the reaper must not be one of them.
  SF_CHECK(RunCommand({"env", "-u", "STRIPEFLOW_TEST_ROOT", "setsid", "--fork", STRIPEFLOW_REAPER,
                       std::to_string(::getpid()), root})
               .ok());
  ::setenv("TMPDIR", root.c_str(), 1);
  ::setenv("STRIPEFLOW_TEST_ROOT", root.c_str(), 1);
}

}  // namespace stripeflow::test
