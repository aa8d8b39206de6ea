add_library(flush_recorder MODULE flush_recorder/flush_recorder.cc)
set_target_properties(flush_recorder PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                ${PROJECT_BINARY_DIR}/tests/lib)

# The same program with one more format version.
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
add_executable(stripeflow_next next_release/format_versions.cc
                               $<TARGET_OBJECTS:stripeflow_executable>)
set_target_properties(stripeflow_next PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                 ${PROJECT_BINARY_DIR}/tests/bin)
get_target_property(executable_libraries stripeflow_executable LINK_LIBRARIES)
target_link_libraries(stripeflow_next PRIVATE ${executable_libraries})

stripeflow_add_test(cluster sf_test_support)
target_compile_definitions(
  cluster_test PRIVATE STRIPEFLOW_SAMPLE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/sample"
                       FLUSH_RECORDER_LIBRARY="$<TARGET_FILE:flush_recorder>"
                       STRIPEFLOW_NEXT_EXECUTABLE="$<TARGET_FILE:stripeflow_next>")
add_dependencies(cluster_test flush_recorder stripeflow_next)
