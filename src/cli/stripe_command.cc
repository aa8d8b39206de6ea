#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "mount_protocol/user_ioctls.h"
#include "protocol/striping.h"

namespace stripeflow {
namespace {

class StripeCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("PATH", path_, "Directory or file on a mount").MakeOperand().Require();
    options.AddSize("stripe-size", stripe_size_, "Stripe size of new files; 0 for the default");
    options.AddInteger("stripe-count", stripe_count_,
                       "Servers for each new file; 0 for the default");
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    SF_RETURN_IF_ERROR(ValidateStriping({stripe_size_.value_or(0), stripe_count_.value_or(0)}));
    StripingMessage message;
    SF_RETURN_IF_ERROR(CallMountIoctl(path_, kGetStripingIoctl, &message, "read the striping of"));
    if (stripe_size_ || stripe_count_) {
      message = {stripe_size_.value_or(message.stripe_size),
                 stripe_count_.value_or(message.stripe_count)};
      SF_RETURN_IF_ERROR(CallMountIoctl(path_, kSetStripingIoctl, &message, "set the striping of"));
    }
    const auto [size, count] = message;
    if (is_json_) {
      PrintJson({{"stripe_size", size == 0 ? Json() : Json(size)},
                 {"stripe_count", count == 0 ? Json() : Json(count)}});
    } else {
      fmt::print("stripe_size: {}\nstripe_count: {}\n", size == 0 ? "default" : FormatSize(size),
                 count == 0 ? "default" : std::to_string(count));
    }
    return {};
  }

 private:
  std::string path_;
  std::optional<std::uint32_t> stripe_size_;
  std::optional<std::uint32_t> stripe_count_;
  bool is_json_ = false;
};

const CommandRegistration<StripeCommand> kRegistration({
    .name = "stripe",
    .summary = "Show or set the striping of a directory, without the cluster key",
    .details =
        "New files and directories inherit it, and existing ones keep theirs. Only the owner "
        "of the directory and root can set it. For a file, the command shows its layout.",
    .examples = {"stripeflow stripe /scratch/run7",
                 "stripeflow stripe --stripe-size 1MiB --stripe-count 4 /scratch/run7"},
});

}  // namespace
}  // namespace stripeflow
