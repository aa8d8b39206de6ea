#include "config/host_list.h"

#include <arpa/inet.h>

#include <algorithm>
#include <optional>

#include "config/units.h"

namespace stripeflow {
namespace {

using Hosts = std::vector<std::string>;

constexpr std::size_t kMaxNameSize = 253;

// Splits at commas and white space outside brackets, and leaves out empty items.
Hosts SplitList(std::string_view text) {
  Hosts items(1);
  bool is_in_brackets = false;
  for (const unsigned char character : text) {
    if (character == '[' || character == ']') is_in_brackets = character == '[';
    if (is_in_brackets || (character != ',' && std::isspace(character) == 0)) {
      items.back() += static_cast<char>(std::tolower(character));
    } else {
      items.emplace_back();
    }
  }
  std::erase(items, "");
  return items;
}

std::optional<in6_addr> ParseIpv6(std::string host) {
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  in6_addr address{};
  if (::inet_pton(AF_INET6, host.c_str(), &address) != 1) return std::nullopt;
  return address;
}

Status AppendHost(const std::string& host, Hosts& hosts) {
  const std::optional<in6_addr> address = ParseIpv6(host);
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (!address && !std::ranges::all_of(host, is_name_character))
    return MakeError(EINVAL, "\"{}\" is not a host name or an IP address", host);
  if (host == "0.0.0.0" || (address && IN6_IS_ADDR_UNSPECIFIED(&*address)))
    return MakeError(EINVAL, "other hosts cannot connect to {}", host);
  if (hosts.size() == kMaxHostListSize)
    return MakeError(EINVAL, "the list has more than {} hosts", kMaxHostListSize);
  hosts.push_back(AddBracketsIfIpv6(host));
  return {};
}

Status ExpandPattern(const std::string& pattern, Hosts& hosts) {
  const std::size_t open = pattern.find('[');
  const std::size_t close = pattern.find(']', open);
  if (close == std::string::npos || pattern.find(':') != std::string::npos)
    return AppendHost(pattern, hosts);
  const Hosts ranges = SplitList(std::string_view(pattern).substr(open + 1, close - open - 1));
  if (ranges.empty()) return MakeError(EINVAL, "the brackets are empty");
  for (const std::string& range : ranges) {
    const std::size_t dash = range.find('-');
    const std::string first_text = range.substr(0, dash);
    SF_ASSIGN_OR_RETURN(const std::uint64_t first, ParseUnsigned(first_text));
    SF_ASSIGN_OR_RETURN(const std::uint64_t last, ParseUnsigned(range.substr(dash + 1)));
    if (last < first) return MakeError(EINVAL, "the range {} is descending", range);
    for (std::uint64_t offset = 0; offset <= last - first; ++offset) {
      SF_RETURN_IF_ERROR(
          ExpandPattern(fmt::format("{}{:0{}}{}", pattern.substr(0, open), first + offset,
                                    first_text.size(), pattern.substr(close + 1)),
                        hosts));
    }
  }
  return {};
}

}  // namespace

Result<Hosts> ParseHostList(std::string_view text) {
  Hosts hosts;
  for (const std::string& pattern : SplitList(text)) {
    if (pattern.size() > kMaxNameSize)
      return MakeError(EINVAL, "a host has {} characters, above {}", pattern.size(), kMaxNameSize);
    const Status status = ExpandPattern(pattern, hosts);
    if (!status.ok()) return pattern.ends_with(']') ? status.WithContext(pattern) : status;
  }
  if (hosts.empty()) return MakeError(EINVAL, "the list has no host");
  return hosts;
}

std::string AddBracketsIfIpv6(const std::string& host) {
  return !host.starts_with('[') && ParseIpv6(host) ? '[' + host + ']' : host;
}

}  // namespace stripeflow
