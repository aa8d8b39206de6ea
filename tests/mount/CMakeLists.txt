# The tests in this directory run twice: through the mount alone, and with the preload library
# linked in, which interposes just as LD_PRELOAD does and also works under AddressSanitizer.
add_subdirectory(support)
add_subdirectory(programs)

stripeflow_add_test(mount sf_mount_test_support)

# ThreadSanitizer assumes one descriptor table for each process, and allows no thread after a fork.
if(STRIPEFLOW_SANITIZE MATCHES thread)
  return()
endif()
add_subdirectory(preload)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(mount_preloaded_test ${sources})
set_target_properties(mount_preloaded_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                      ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(mount_preloaded_test PRIVATE stripeflow_preload sf_mount_test_support
                                                   GTest::gtest_main)
gtest_discover_tests(mount_preloaded_test TEST_PREFIX Preloaded. DISCOVERY_MODE PRE_TEST
                     DISCOVERY_TIMEOUT 60 PROPERTIES LABELS mount TIMEOUT 900)
