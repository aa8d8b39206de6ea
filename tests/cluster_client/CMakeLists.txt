add_executable(c_api_example ${PROJECT_SOURCE_DIR}/examples/c_api/checkpoint.c)
set_target_properties(c_api_example PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                               ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(c_api_example PRIVATE stripeflow_shared)

stripeflow_add_test(cluster_client sf_test_support)
target_compile_definitions(cluster_client_test
                           PRIVATE C_API_EXAMPLE_PATH="$<TARGET_FILE:c_api_example>")
add_dependencies(cluster_client_test c_api_example)
