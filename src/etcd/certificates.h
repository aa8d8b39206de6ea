#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace stripeflow {

// The name in the certificate of every etcd member, whatever its address.
inline constexpr const char* kEtcdServerName = "stripeflow-etcd";

// The PEM files with which etcd members and metadata services authenticate each other.
struct CertificatePaths {
  explicit CertificatePaths(const std::string& directory)
      : authority(directory + "/ca.crt"),
        authority_key(directory + "/ca.key"),
        certificate(directory + "/etcd.crt"),
        private_key(directory + "/etcd.key") {}

  std::string authority;
  std::string authority_key;  // It grants no more than `private_key`, which all members share.
  std::string certificate;    // For etcd's client and peer ports, and for the metadata services.
  std::string private_key;
};

// Creates `directory` (mode 0700) with a new authority and one certificate that it has signed.
// `hosts` are the names or IP addresses of the etcd
// members, which etcd checks between peers; loopback addresses are always included. Fails with
// EEXIST if `directory` has certificates.
Status CreateCertificates(const std::string& directory, const std::vector<std::string>& hosts);

// Replaces the certificate in `directory` with one that also names `host`, unless it does already.
Status AddHostToCertificate(const std::string& directory, const std::string& host);

}  // namespace stripeflow
