find_package(nlohmann_json REQUIRED)
stripeflow_add_module(test_support sf_api sf_bench sf_cluster nlohmann_json::nlohmann_json
                      GTest::gmock)
target_include_directories(sf_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(sf_test_support
                           PUBLIC STRIPEFLOW_EXECUTABLE="$<TARGET_FILE:stripeflow_executable>"
                           PRIVATE STRIPEFLOW_REAPER="${CMAKE_CURRENT_SOURCE_DIR}/reap")
add_dependencies(sf_test_support stripeflow_executable)
