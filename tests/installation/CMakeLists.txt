# A sanitized library cannot be linked by an ordinary project.
if(STRIPEFLOW_SANITIZE)
  return()
endif()

add_executable(without_io_uring without_io_uring.c)
set_target_properties(without_io_uring PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                  ${PROJECT_BINARY_DIR}/tests/bin)
add_test(NAME InstallationTest.RunsTheMainJobUnprivilegedWithoutIoUring
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-installation ${PROJECT_BINARY_DIR}
                 $<TARGET_FILE:without_io_uring>)
set_tests_properties(InstallationTest.RunsTheMainJobUnprivilegedWithoutIoUring
                     PROPERTIES LABELS installation TIMEOUT 900)
