# Adds each child of `directory` that has a CMakeLists.txt.
function(stripeflow_add_subdirectories directory)
  file(GLOB lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${directory}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH child)
    add_subdirectory(${child})
  endforeach()
endfunction()

# Builds the current directory's sources as the static library `sf_<name>`.
# The remaining arguments are its dependencies.
function(stripeflow_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(sf_${name} STATIC ${sources})
  target_include_directories(sf_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                               ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(sf_${name} PUBLIC ${ARGN})
endfunction()

# Builds the current directory's sources as the GoogleTest executable `<name>_test`, whose tests
# have the CTest label `<name>`. The remaining arguments are its dependencies.
# The caller may set `test_properties` to further CTest properties.
function(stripeflow_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                ${PROJECT_BINARY_DIR}/tests/bin)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name} TIMEOUT 900 ${test_properties})
endfunction()
