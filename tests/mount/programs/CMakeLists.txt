stripeflow_add_test(mount_programs sf_mount_test_support)
add_dependencies(mount_programs_test applications)
# A generator expression would take the commas of the whole list as separators.
string(REGEX REPLACE ",.*" "" first_sanitizer "${STRIPEFLOW_SANITIZE}")
target_compile_definitions(
  mount_programs_test PRIVATE APPLICATION_DIRECTORY="${PROJECT_BINARY_DIR}/tests/bin"
                              IS_SANITIZED=$<BOOL:${first_sanitizer}>)
