// The calls with a path. They only observe the result: see unserved_calls.h and stream_buffer.h.

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "preload/next_function.h"
#include "preload/size_limit.h"
#include "preload/stream_buffer.h"
#include "preload/unserved_calls.h"

namespace {

int GetError(long result) { return result < 0 ? errno : 0; }
int GetError(const void* result) { return result == nullptr ? errno : 0; }

template <typename T>
T CheckCall(int directory, const char* path, T result) {
  stripeflow::preload::ReportIfUnserved(directory, path, GetError(result));
  return result;
}

// A program may inspect an unmounted mount point, for example while it waits for the mount.
template <typename T>
T CheckQuery(int directory, const char* path, T result) {
  return result < 0 ? CheckCall(directory, path, result) : result;
}

mode_t ReadMode(int flags, std::va_list arguments) {
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  return has_mode ? va_arg(arguments, mode_t) : 0;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the C library's names.
extern "C" {

int open(const char* path, int flags, ...) {
  std::va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = ReadMode(flags, arguments);
  va_end(arguments);
  return CheckCall(AT_FDCWD, path, SF_NEXT(open)(path, flags, mode));
}

int openat(int directory, const char* path, int flags, ...) {
  std::va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = ReadMode(flags, arguments);
  va_end(arguments);
  return CheckCall(directory, path, SF_NEXT(openat)(directory, path, flags, mode));
}

FILE* freopen(const char* path, const char* mode, FILE* stream) {
  stripeflow::preload::CheckStream(stream);
  return CheckCall(AT_FDCWD, path, SF_NEXT(freopen)(path, mode, stream));
}

int truncate(const char* path, off_t size) noexcept {
  const int result = SF_NEXT(truncate)(path, size);
  if (GetError(result) == EFBIG) stripeflow::preload::ReportRefusedTruncate(path);
  return CheckCall(AT_FDCWD, path, result);
}

int creat(const char* path, mode_t mode) {
  return CheckCall(AT_FDCWD, path, SF_NEXT(creat)(path, mode));
}

int __open_2(const char* path, int flags) {
  return CheckCall(AT_FDCWD, path, SF_NEXT(__open_2)(path, flags));
}

int __openat_2(int directory, const char* path, int flags) {
  return CheckCall(directory, path, SF_NEXT(__openat_2)(directory, path, flags));
}

FILE* fopen(const char* path, const char* mode) {
  return stripeflow::preload::SetStreamBuffer(CheckCall(AT_FDCWD, path, SF_NEXT(fopen)(path, mode)),
                                              mode);
}

DIR* opendir(const char* path) { return CheckCall(AT_FDCWD, path, SF_NEXT(opendir)(path)); }

int mkstemp(char* path) { return CheckCall(AT_FDCWD, path, SF_NEXT(mkstemp)(path)); }

int mkostemp(char* path, int flags) {
  return CheckCall(AT_FDCWD, path, SF_NEXT(mkostemp)(path, flags));
}

int mkstemps(char* path, int suffix_size) {
  return CheckCall(AT_FDCWD, path, SF_NEXT(mkstemps)(path, suffix_size));
}

int mkostemps(char* path, int suffix_size, int flags) {
  return CheckCall(AT_FDCWD, path, SF_NEXT(mkostemps)(path, suffix_size, flags));
}

char* mkdtemp(char* path) noexcept { return CheckCall(AT_FDCWD, path, SF_NEXT(mkdtemp)(path)); }

int mkdir(const char* path, mode_t mode) noexcept {
  return CheckCall(AT_FDCWD, path, SF_NEXT(mkdir)(path, mode));
}

int mkdirat(int directory, const char* path, mode_t mode) noexcept {
  return CheckCall(directory, path, SF_NEXT(mkdirat)(directory, path, mode));
}

int chdir(const char* path) noexcept { return CheckCall(AT_FDCWD, path, SF_NEXT(chdir)(path)); }

int unlink(const char* path) noexcept { return CheckCall(AT_FDCWD, path, SF_NEXT(unlink)(path)); }

int unlinkat(int directory, const char* path, int flags) noexcept {
  return CheckCall(directory, path, SF_NEXT(unlinkat)(directory, path, flags));
}

int remove(const char* path) noexcept { return CheckCall(AT_FDCWD, path, SF_NEXT(remove)(path)); }

int rmdir(const char* path) noexcept { return CheckCall(AT_FDCWD, path, SF_NEXT(rmdir)(path)); }

int symlink(const char* target, const char* path) noexcept {
  return CheckCall(AT_FDCWD, path, SF_NEXT(symlink)(target, path));
}

int symlinkat(const char* target, int directory, const char* path) noexcept {
  return CheckCall(directory, path, SF_NEXT(symlinkat)(target, directory, path));
}

int rename(const char* source, const char* target) noexcept {
  const int result = SF_NEXT(rename)(source, target);
  return CheckCall(AT_FDCWD, target, CheckCall(AT_FDCWD, source, result));
}

int renameat(int source_directory, const char* source, int target_directory,
             const char* target) noexcept {
  const int result = SF_NEXT(renameat)(source_directory, source, target_directory, target);
  return CheckCall(target_directory, target, CheckCall(source_directory, source, result));
}

int renameat2(int source_directory, const char* source, int target_directory, const char* target,
              unsigned flags) noexcept {
  const int result = SF_NEXT(renameat2)(source_directory, source, target_directory, target, flags);
  return CheckCall(target_directory, target, CheckCall(source_directory, source, result));
}

int link(const char* source, const char* target) noexcept {
  const int result = SF_NEXT(link)(source, target);
  return CheckCall(AT_FDCWD, target, CheckCall(AT_FDCWD, source, result));
}

int linkat(int source_directory, const char* source, int target_directory, const char* target,
           int flags) noexcept {
  const int result = SF_NEXT(linkat)(source_directory, source, target_directory, target, flags);
  return CheckCall(target_directory, target, CheckCall(source_directory, source, result));
}

int chmod(const char* path, mode_t mode) noexcept {
  return CheckCall(AT_FDCWD, path, SF_NEXT(chmod)(path, mode));
}

int fchmodat(int directory, const char* path, mode_t mode, int flags) noexcept {
  return CheckCall(directory, path, SF_NEXT(fchmodat)(directory, path, mode, flags));
}

int chown(const char* path, uid_t uid, gid_t gid) noexcept {
  return CheckCall(AT_FDCWD, path, SF_NEXT(chown)(path, uid, gid));
}

int fchownat(int directory, const char* path, uid_t uid, gid_t gid, int flags) noexcept {
  return CheckCall(directory, path, SF_NEXT(fchownat)(directory, path, uid, gid, flags));
}

int utimensat(int directory, const char* path, const timespec times[2], int flags) noexcept {
  return CheckCall(directory, path, SF_NEXT(utimensat)(directory, path, times, flags));
}

int stat(const char* path, struct stat* attributes) noexcept {
  return CheckQuery(AT_FDCWD, path, SF_NEXT(stat)(path, attributes));
}

int lstat(const char* path, struct stat* attributes) noexcept {
  return CheckQuery(AT_FDCWD, path, SF_NEXT(lstat)(path, attributes));
}

int fstatat(int directory, const char* path, struct stat* attributes, int flags) noexcept {
  return CheckQuery(directory, path, SF_NEXT(fstatat)(directory, path, attributes, flags));
}

int statx(int directory, const char* path, int flags, unsigned mask,
          struct statx* attributes) noexcept {
  return CheckQuery(directory, path, SF_NEXT(statx)(directory, path, flags, mask, attributes));
}

int access(const char* path, int mode) noexcept {
  return CheckQuery(AT_FDCWD, path, SF_NEXT(access)(path, mode));
}

int faccessat(int directory, const char* path, int mode, int flags) noexcept {
  return CheckQuery(directory, path, SF_NEXT(faccessat)(directory, path, mode, flags));
}

ssize_t readlink(const char* path, char* target, size_t size) noexcept {
  return CheckQuery(AT_FDCWD, path, SF_NEXT(readlink)(path, target, size));
}

int stat64(const char* path, struct stat64* attributes) noexcept {
  return stat(path, reinterpret_cast<struct stat*>(attributes));
}

int lstat64(const char* path, struct stat64* attributes) noexcept {
  return lstat(path, reinterpret_cast<struct stat*>(attributes));
}

int fstatat64(int directory, const char* path, struct stat64* attributes, int flags) noexcept {
  return fstatat(directory, path, reinterpret_cast<struct stat*>(attributes), flags);
}

[[gnu::alias("open")]] int open64(const char*, int, ...);
[[gnu::alias("openat")]] int openat64(int, const char*, int, ...);
[[gnu::alias("__open_2")]] int __open64_2(const char*, int);
[[gnu::alias("__openat_2")]] int __openat64_2(int, const char*, int);
[[gnu::alias("creat")]] int creat64(const char*, mode_t);
[[gnu::alias("fopen")]] FILE* fopen64(const char*, const char*);
[[gnu::alias("freopen")]] FILE* freopen64(const char*, const char*, FILE*);
[[gnu::alias("mkstemp")]] int mkstemp64(char*);
[[gnu::alias("mkostemp")]] int mkostemp64(char*, int);
[[gnu::alias("mkstemps")]] int mkstemps64(char*, int);
[[gnu::alias("mkostemps")]] int mkostemps64(char*, int, int);
[[gnu::alias("truncate")]] int truncate64(const char*, off64_t) noexcept;

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
