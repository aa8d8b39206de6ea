#include "preload/repeated_write.h"

#include <link.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>

#include "mount_protocol/shim_protocol.h"
#include "preload/descriptor.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// The code of libgfortran. The size is 0 unless the program is linked with it.
std::uintptr_t fortran_code_address = 0;
std::size_t fortran_code_size = 0;

[[gnu::constructor]] void FindFortranCode() {
  const auto inspect_object = [](dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
    if (std::strstr(object->dlpi_name, "/libgfortran.so") == nullptr) return 0;
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
      fortran_code_address = object->dlpi_addr + segment.p_vaddr;
      fortran_code_size = segment.p_memsz;
    }
    return 1;
  };
  ::dl_iterate_phdr(inspect_object, nullptr);
}

}  // namespace

void AnnounceRepetition(const void* caller_address, int descriptor, std::size_t size,
                        ssize_t result) {
  const auto address = reinterpret_cast<std::uintptr_t>(caller_address);
  // It does not repeat its own error messages.
  if (address - fortran_code_address >= fortran_code_size || descriptor == STDERR_FILENO) return;
  const bool is_incomplete = result < 0 ? errno == EINTR : std::cmp_less(result, size);
  const ErrnoGuard errno_guard;
  if (is_incomplete && IdentifyFile(descriptor, SIZE_MAX))
    SendIoctl(descriptor, kAnnounceRepetitionIoctl);
}

}  // namespace stripeflow::preload
