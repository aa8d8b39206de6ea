find_package(CLI11 REQUIRED)
add_executable(delay_line delay_line.cc)
set_target_properties(delay_line PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(delay_line PRIVATE sf_base CLI11::CLI11)
