add_library(flush_recorder MODULE flush_recorder/flush_recorder.cc)
set_target_properties(flush_recorder PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                ${PROJECT_BINARY_DIR}/tests/lib)

stripeflow_add_test(cluster sf_test_support)
target_compile_definitions(
  cluster_test PRIVATE STRIPEFLOW_SAMPLE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/sample"
                       FLUSH_RECORDER_LIBRARY="$<TARGET_FILE:flush_recorder>")
add_dependencies(cluster_test flush_recorder)
