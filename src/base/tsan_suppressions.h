#pragma once

// ThreadSanitizer cannot see the atomics of the system's libraries, which are not instrumented.
// Each source file that calls one of them includes this header.
#if defined(__SANITIZE_THREAD__)
// NOLINTNEXTLINE(bugprone-reserved-identifier): the sanitizer's runtime looks up this name.
extern "C" [[gnu::used]] inline const char* __tsan_default_suppressions() {
  return "called_from_lib:libgrpc.so\n"
         "called_from_lib:libgpr.so\n"
         "called_from_lib:libssl.so\n"
         "called_from_lib:libcrypto.so\n"
         "race:libgrpc\n"
         "race:libabsl\n"
         "race:grpc::\n"
         "called_from_lib:libcpp-httplib.so\n"
         "race:libcpp-httplib.so\n"
         "called_from_lib:libmicrohttpd.so\n"
         "called_from_lib:librocksdb.so\n"
         "race:librocksdb.so\n"
         "called_from_lib:liblz4.so\n"  // It fills the block cache of RocksDB.
         // These threads have their own descriptor tables, and ThreadSanitizer assumes one table.
         "race:IsolateDescriptors\n"
         "race:KeepOnlyDescriptors\n"
         "race:HiddenMount::Run\n"
         "race:WalkPath\n"
         "race:KernelInode::RunOnFile\n"
         "race:BackingConnection::RunRegistrations\n";
}
#endif
