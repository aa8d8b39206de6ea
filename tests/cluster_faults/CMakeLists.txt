add_library(failing_flush MODULE failing_flush/failing_flush.cc)
set_target_properties(failing_flush PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                               ${PROJECT_BINARY_DIR}/tests/lib)

stripeflow_add_test(cluster_faults sf_test_support sf_check sf_net)
target_compile_definitions(cluster_faults_test
                           PRIVATE FAILING_FLUSH_LIBRARY="$<TARGET_FILE:failing_flush>")
add_dependencies(cluster_faults_test stripeflow_preload failing_flush)
