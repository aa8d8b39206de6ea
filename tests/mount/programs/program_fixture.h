#pragma once

#include <string>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {

inline constexpr int kIoFailureStatus = 74;

enum class Interface : std::uint8_t { kMount, kPreload, kWriteBehind };

inline const auto kMountAndPreload = ::testing::Values(Interface::kMount, Interface::kPreload);

inline void PrintTo(Interface interface, std::ostream* stream) {
  constexpr std::array kNames = {"Mount", "Preload", "WriteBehind"};
  *stream << kNames.at(static_cast<std::size_t>(interface));
}

// Runs unmodified programs on the mounts, through the interface that is the test's parameter.
class ProgramFixture : public MountFixture, public ::testing::WithParamInterface<Interface> {
 protected:
  // In `script`, $FIRST and $SECOND are the mounts, $LOCAL is a local directory, and $RUN is
  // `stripeflow run` for the interface. The script stops at the first failed command.
  CommandResult RunScript(const std::string& script) {
    constexpr std::array kRunOptions = {"--no-preload", "", "--write-behind"};
    return RunCommand(
        {"bash", "-euo", "pipefail", "-c", script},
        {"FIRST=" + GetPath(""), "SECOND=" + GetSecondPath(""), "LOCAL=" + local_.path(),
         fmt::format("RUN={} run {}", STRIPEFLOW_EXECUTABLE,
                     kRunOptions.at(static_cast<std::size_t>(GetParam()))),
         fmt::format("PATH={}:{}", APPLICATION_DIRECTORY, std::getenv("PATH")),
         // Open MPI on few cores, without a network, and as root in a container.
         "OMPI_MCA_rmaps_base_oversubscribe=1", "OMPI_MCA_mpi_yield_when_idle=1",
         "OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,vader",
         "OMPI_MCA_orte_tmpdir_base=" + local_.path(), "OMPI_ALLOW_RUN_AS_ROOT=1",
         "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1"});
  }

 private:
  TemporaryDirectory local_;
};

}  // namespace stripeflow::test
