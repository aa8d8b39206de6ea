#include "config/host_list.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

using Hosts = std::vector<std::string>;

TEST(HostListTest, ExpandsRangesInOrderWithTheirPadding) {
  EXPECT_EQ(*ParseHostList("s[8-10]"), (Hosts{"s8", "s9", "s10"}));
  EXPECT_EQ(*ParseHostList("s[08-10, 15].lab"),
            (Hosts{"s08.lab", "s09.lab", "s10.lab", "s15.lab"}));
  EXPECT_EQ(*ParseHostList("r[0-1]n[1-2]"), (Hosts{"r0n1", "r0n2", "r1n1", "r1n2"}));
  EXPECT_EQ(*ParseHostList("10.0.0.[1-2]"), (Hosts{"10.0.0.1", "10.0.0.2"}));
}

TEST(HostListTest, IgnoresWhiteSpaceAndCaseAndKeepsRepetitions) {
  EXPECT_EQ(*ParseHostList(" s0, S0\r\ns1 s2,"), (Hosts{"s0", "s0", "s1", "s2"}));
}

TEST(HostListTest, PutsIpv6AddressesInBrackets) {
  EXPECT_EQ(*ParseHostList("fd00::1,[FD00::2]"), (Hosts{"[fd00::1]", "[fd00::2]"}));
}

TEST(HostListTest, RefusesMalformedAndOversizedLists) {
  for (const char* text : {"", " , ", "s[", "s]", "s[]", "s[3-1]", "s[a-c]", "s[1-]", "s[[1]]",
                           "s0:7300", "0.0.0.0", "::", "$(s)", "s[0-18446744073709551615]"}) {
    EXPECT_EQ(ParseHostList(text).status().code(), EINVAL) << text;
  }
  EXPECT_FALSE(ParseHostList(std::string(254, 's')).ok());
}

}  // namespace
}  // namespace stripeflow
