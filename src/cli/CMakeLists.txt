find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(stripeflow_executable ${sources})
set_target_properties(stripeflow_executable PROPERTIES OUTPUT_NAME stripeflow)
target_compile_definitions(stripeflow_executable PRIVATE STRIPEFLOW_VERSION="${PROJECT_VERSION}")
target_link_libraries(
  stripeflow_executable
  PRIVATE sf_bench sf_check sf_cluster sf_config sf_fuse sf_meta sf_server sf_tools CLI11::CLI11
          nlohmann_json::nlohmann_json spdlog::spdlog)
# The services allocate many small objects, and free them on other threads. Only the executable
# replaces malloc, so programs that use the libraries keep their own. A sanitizer has its own too.
if(NOT STRIPEFLOW_SANITIZE)
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
  target_link_libraries(stripeflow_executable PRIVATE ${MIMALLOC_LIBRARY})
  set_source_files_properties(allocator.cc PROPERTIES COMPILE_DEFINITIONS STRIPEFLOW_USES_MIMALLOC)
endif()
