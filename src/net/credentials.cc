#include "net/credentials.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/stat.h>

#include "base/durable_directory.h"
#include "base/file_descriptor.h"
#include "base/text_file.h"

namespace stripeflow {
namespace {

const unsigned char* AsUnsigned(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

// Keyed BLAKE2b of `purpose`, a zero byte and `message`.
Mac ComputeMac(const SecretKey& key, std::string_view purpose, ByteView message) {
  Mac digest;
  const unsigned char separator = 0;
  crypto_generichash_state state;
  ::crypto_generichash_init(&state, AsUnsigned(key), key.size(), digest.size());
  ::crypto_generichash_update(&state, AsUnsigned(AsBytes(purpose)), purpose.size());
  ::crypto_generichash_update(&state, &separator, 1);
  ::crypto_generichash_update(&state, AsUnsigned(message), message.size());
  ::crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(digest.data()),
                             digest.size());
  return digest;
}

bool AreMacsEqual(const Mac& left, const Mac& right) {
  return ::sodium_memcmp(left.data(), right.data(), left.size()) == 0;
}

Status CreateKeyFile(const std::string& path) {
  if (::sodium_init() < 0) return MakeError(EIO, "libsodium initialization failed");
  SecretKey key;
  ::randombytes_buf(key.data(), key.size());
  std::array<char, 2 * sizeof(key) + 1> text;
  ::sodium_bin2hex(text.data(), text.size(), AsUnsigned(key), key.size());
  text.back() = '\n';
  const std::string context = fmt::format("cannot create key file {}", path);
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_valid() || ::write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(file.get()) != 0) {
    return MakeSystemError(context);
  }
  return SyncParentDirectory(path);
}

Result<SecretKey> ReadKeyFile(const std::string& path) {
  const std::string context = fmt::format("cannot read key file {}", path);
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes {};
  if (!file.is_valid() || ::fstat(file.get(), &attributes) != 0) return MakeSystemError(context);
  std::array<char, 256> text;
  const ssize_t text_size = ::read(file.get(), text.data(), text.size());
  if (text_size < 0) return MakeSystemError(context);
  if ((attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return MakeError(EACCES, "key file {} has mode {:04o}, which admits other users; use mode 0600",
                     path, attributes.st_mode & ALLPERMS);
  }
  SecretKey key;
  std::size_t key_size = 0;
  if (::sodium_hex2bin(reinterpret_cast<unsigned char*>(key.data()), key.size(), text.data(),
                       text_size, " \t\r\n", &key_size, nullptr) != 0 ||
      key_size != key.size()) {
    return MakeError(EINVAL, "key file {} does not hold 64 hexadecimal digits", path);
  }
  return key;
}

}  // namespace stripeflow
