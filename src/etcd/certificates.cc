#include "etcd/certificates.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/durable_directory.h"
#include "base/text_file.h"

namespace stripeflow {
namespace {

constexpr int kValidityDayCount = 30 * 365;

template <auto kFree>
struct Deleter {
  void operator()(auto* object) const { kFree(object); }
};
using KeyPointer = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using CertificatePointer = std::unique_ptr<X509, Deleter<X509_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

struct Identity {
  KeyPointer key;
  CertificatePointer certificate;
};

Status MakeOpenSslError(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return MakeError(EIO, "{}: {}", operation, reason != nullptr ? reason : "OpenSSL error");
}

bool AddExtension(X509* certificate, X509* issuer, int name, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
      X509V3_EXT_nconf_nid(nullptr, &context, name, value.c_str()));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

// Self-signed if `issuer` is null.
Result<Identity> CreateIdentity(const char* common_name, const Extensions& extensions,
                                const Identity* issuer) {
  Identity identity{KeyPointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")),
                    CertificatePointer(X509_new())};
  X509* certificate = identity.certificate.get();
  const Identity& signer = issuer != nullptr ? *issuer : identity;
  const bool is_created =
      identity.key && certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) &&
      ASN1_INTEGER_set(X509_get_serialNumber(certificate), issuer != nullptr ? 2 : 1) &&
      ASN1_TIME_set(X509_getm_notBefore(certificate), 0) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDayCount, 0, nullptr) &&
      X509_set_pubkey(certificate, identity.key.get()) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(common_name), -1, -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) &&
      std::ranges::all_of(extensions,
                          [&](const auto& extension) {
                            return AddExtension(certificate, signer.certificate.get(),
                                                extension.first, extension.second);
                          }) &&
      X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0;
  if (!is_created) return MakeOpenSslError(fmt::format("create the certificate {}", common_name));
  return identity;
}

bool IsIpAddress(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

Result<std::string> FormatAlternativeNames(const std::vector<std::string>& hosts) {
  std::string names = fmt::format("DNS:{},DNS:localhost,IP:127.0.0.1,IP:::1", kEtcdServerName);
  for (const std::string& host : hosts) {
    const bool is_address = IsIpAddress(host);
    const bool is_name = !host.empty() && std::ranges::all_of(host, [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '-' || character == '_' ||
             character == '.';
    });
    if (!is_address && !is_name) {
      return MakeError(EINVAL, "host='{}' is neither a host name nor an IP address", host);
    }
    names += fmt::format(",{}:{}", is_address ? "IP" : "DNS", host);
  }
  return names;
}

template <typename Writer>
Status WritePemFile(const std::string& path, Writer write) {
  const std::unique_ptr<BIO, Deleter<BIO_free>> buffer(BIO_new(BIO_s_mem()));
  if (!buffer || write(buffer.get()) != 1) return MakeOpenSslError("encode " + path);
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  return WriteTextFile(path, {data, size}, 0600);
}

Status WriteCertificate(const std::string& path, const Identity& identity) {
  return WritePemFile(
      path, [&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); });
}

Status WritePrivateKey(const std::string& path, const Identity& identity) {
  return WritePemFile(path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
}

template <typename Pointer, typename Reader>
Result<Pointer> ReadPemFile(const std::string& path, Reader read) {
  SF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  const std::unique_ptr<BIO, Deleter<BIO_free>> input(BIO_new_mem_buf(text.c_str(), -1));
  Pointer object(input ? read(input.get(), nullptr, nullptr, nullptr) : nullptr);
  if (!object) return MakeOpenSslError("decode " + path);
  return object;
}

bool AddAlternativeName(X509* certificate, const std::string& host) {
  const std::unique_ptr<GENERAL_NAMES, Deleter<GENERAL_NAMES_free>> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  if (!names) return false;
  GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr,
                                        IsIpAddress(host) ? GEN_IPADD : GEN_DNS, host.c_str(), 0);
  return name != nullptr && sk_GENERAL_NAME_push(names.get(), name) > 0 &&
         X509_add1_ext_i2d(certificate, NID_subject_alt_name, names.get(), 0, X509V3_ADD_REPLACE) ==
             1;
}

}  // namespace

Status CreateCertificates(const std::string& directory, const std::vector<std::string>& hosts) {
  SF_ASSIGN_OR_RETURN(const std::string names, FormatAlternativeNames(hosts));
  const CertificatePaths paths(directory);
  if (access(paths.authority.c_str(), F_OK) == 0) return MakeSystemError(paths.authority, EEXIST);
  SF_RETURN_IF_ERROR(EnsureDirectory(directory, 0700));
  const Extensions authority_extensions = {{NID_basic_constraints, "critical,CA:TRUE"},
                                           {NID_key_usage, "critical,keyCertSign"},
                                           {NID_subject_key_identifier, "hash"}};
  const Extensions member_extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                        {NID_key_usage, "critical,digitalSignature"},
                                        {NID_ext_key_usage, "serverAuth,clientAuth"},
                                        {NID_authority_key_identifier, "keyid"},
                                        {NID_subject_alt_name, names}};
  SF_ASSIGN_OR_RETURN(const Identity authority,
                      CreateIdentity("stripeflow-authority", authority_extensions, nullptr));
  SF_ASSIGN_OR_RETURN(const Identity member,
                      CreateIdentity(kEtcdServerName, member_extensions, &authority));
  SF_RETURN_IF_ERROR(WritePrivateKey(paths.authority_key, authority));
  SF_RETURN_IF_ERROR(WritePrivateKey(paths.private_key, member));
  SF_RETURN_IF_ERROR(WriteCertificate(paths.certificate, member));
  // Written last, so that an interrupted call can be repeated.
  return WriteCertificate(paths.authority, authority);
}

Status AddHostToCertificate(const std::string& directory, const std::string& host) {
  const CertificatePaths paths(directory);
  Identity member;
  SF_ASSIGN_OR_RETURN(member.certificate,
                      ReadPemFile<CertificatePointer>(paths.certificate, PEM_read_bio_X509));
  X509* certificate = member.certificate.get();
  const int match = IsIpAddress(host) ? X509_check_ip_asc(certificate, host.c_str(), 0)
                                      : X509_check_host(certificate, host.c_str(), 0, 0, nullptr);
  if (match == 1) return {};
  const auto key = ReadPemFile<KeyPointer>(paths.authority_key, PEM_read_bio_PrivateKey);
  if (!key.ok()) {
    return key.status().WithContext(
        fmt::format("{} does not name host={}, so replace the keys (see \"Keys\" in operations.md)",
                    paths.certificate, host));
  }
  if (!AddAlternativeName(certificate, host) ||
      X509_sign(certificate, key->get(), EVP_sha256()) <= 0)
    return MakeOpenSslError(fmt::format("add host={} to {}", host, paths.certificate));
  return WriteCertificate(paths.certificate, member);
}

}  // namespace stripeflow
