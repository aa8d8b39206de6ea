# The tests in this directory run twice: through the mount alone, and with the preload library
# linked in, which interposes just as LD_PRELOAD does and also works under AddressSanitizer.
add_subdirectory(support)
add_subdirectory(programs)

stripeflow_add_test(mount sf_mount_test_support)

add_executable(without_ring_setup ../installation/without_io_uring.c)
set_target_properties(without_ring_setup PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                    ${PROJECT_BINARY_DIR}/tests/bin)
add_dependencies(sf_mount_test_support without_ring_setup)

# Without open_tree, a mount is like that of a user who may not create a user namespace.
add_executable(without_open_tree ../installation/without_io_uring.c)
target_compile_definitions(without_open_tree PRIVATE REFUSED_CALL=SYS_open_tree)
set_target_properties(without_open_tree PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                   ${PROJECT_BINARY_DIR}/tests/bin)
add_dependencies(sf_mount_test_support without_open_tree)
add_test(NAME WithoutOpenTree.LazyUnmounts
         COMMAND without_open_tree $<TARGET_FILE:mount_test>
                 --gtest_filter=*.AnAppendAfterALazyUnmount*:*.SendfileReadsTheLastPageWithoutThe*)
set_tests_properties(WithoutOpenTree.LazyUnmounts PROPERTIES LABELS mount TIMEOUT 900)

# Without fsopen, root's mounts have no backing files, like those of other users.
add_executable(without_fsopen ../installation/without_io_uring.c)
target_compile_definitions(without_fsopen PRIVATE REFUSED_CALL=SYS_fsopen)
add_test(NAME WithoutBackingFiles.Mappings
         COMMAND sh -c [[test "$(id -u)" = 0 || exit 77 && exec "$@"]] sh
                 $<TARGET_FILE:without_fsopen> $<TARGET_FILE:mount_test>
                 --gtest_filter=*Mapp*Test.*:SharedWriterTest.AnExtendingWrite*)
set_tests_properties(WithoutBackingFiles.Mappings PROPERTIES LABELS mount TIMEOUT 900
                                                             SKIP_RETURN_CODE 77)

# The tests that libaio and io_uring affect most also run on mounts with --async-io.
function(add_async_io_test name filter)
  add_test(NAME WithAsyncIo.${name} COMMAND mount_test --gtest_filter=${filter})
  set_tests_properties(WithAsyncIo.${name} PROPERTIES LABELS mount TIMEOUT 900 ENVIRONMENT
                                                      STRIPEFLOW_TEST_ASYNC_IO=1)
endfunction()
add_async_io_test(Appends */AppendTest.*/Libaio:*/AppendTest.*/IoUring)
add_async_io_test(LargeAppends *LargeAppendTest.*:AppendOrderTest.AWriteIs*)
add_async_io_test(Rings GuardedRingTest.*:*/DirectRingTest.*/2)
add_async_io_test(Reads */ReadIntoMappingTest.*/1:KernelCacheTest.Reads*)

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
