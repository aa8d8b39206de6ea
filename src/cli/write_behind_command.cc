#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "mount_protocol/user_ioctls.h"

namespace stripeflow {
namespace {

class WriteBehindCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("PATH", path_, "Directory or file on a mount").MakeOperand().Require();
    options.AddFlag("enable", enables_, "Buffer writes; fsync and close acknowledge them");
    options.AddFlag("disable", disables_, "Make each write durable before it returns");
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    if (enables_ && disables_)
      return MakeError(EINVAL, "--enable and --disable exclude each other");
    WriteBehindMessage message{.is_enabled = enables_ ? 1U : 0U};
    SF_RETURN_IF_ERROR(
        enables_ || disables_
            ? CallMountIoctl(path_, kSetWriteBehindIoctl, &message, "set the write-behind of")
            : CallMountIoctl(path_, kGetWriteBehindIoctl, &message, "read the write-behind of"));
    if (is_json_) {
      PrintJson({{"write_behind", message.is_enabled != 0}});
    } else {
      fmt::print("write_behind: {}\n", message.is_enabled != 0 ? "enabled" : "disabled");
    }
    return {};
  }

 private:
  std::string path_;
  bool enables_ = false;
  bool disables_ = false;
  bool is_json_ = false;
};

const CommandRegistration<WriteBehindCommand> kRegistration({
    .name = "write-behind",
    .summary = "Show or set write-behind for a directory or file, without the cluster key",
    .details =
        "Mounts then buffer the writes to the file, which are durable only after fsync or close. "
        "New files and directories inherit it, and existing ones keep theirs. Only the owner and "
        "root can set it. Open descriptors are not affected.",
    .examples = {"stripeflow write-behind /scratch/run7",
                 "stripeflow write-behind --enable /scratch/run7"},
});

}  // namespace
}  // namespace stripeflow
