// Decodes arbitrary bytes as each message, reply and log record. Whatever decodes must encode to
// the same bytes.

#include "fuzz/input_reader.h"
#include "fuzz/request_types.h"
#include "store/record.h"

namespace stripeflow::fuzz {
namespace {

using OtherTypes = std::tuple<Busy, Bypass, Ready, WriteAck, ReadData, ErrorMessage, Record>;
using AllTypes = decltype(std::tuple_cat(ServerRequests(), MetaRequests(), OtherTypes()));

template <typename T>
void CheckRoundTrip(ByteView bytes) {
  const Result<T> value = Decode<T>(bytes);
  SF_CHECK(!value.ok() || AsString(Encode(*value)) == AsString(bytes));
  if constexpr (requires { typename T::Reply; }) CheckRoundTrip<typename T::Reply>(bytes);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  InputReader input(data, size);
  VisitType<AllTypes>(input.TakeByte(),
                      [&]<typename T>(const T&) { CheckRoundTrip<T>(input.TakeBytes(size)); });
  return 0;
}

}  // namespace stripeflow::fuzz
