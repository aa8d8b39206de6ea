stripeflow_add_test(mount_programs sf_mount_test_support)
add_dependencies(mount_programs_test applications)
target_compile_definitions(mount_programs_test
                           PRIVATE APPLICATION_DIRECTORY="${PROJECT_BINARY_DIR}/tests/bin")
