stripeflow_add_test(cluster sf_test_support)
target_compile_definitions(cluster_test
                           PRIVATE STRIPEFLOW_SAMPLE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/sample")
