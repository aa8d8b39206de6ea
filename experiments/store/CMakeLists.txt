# A standalone project: cmake -S experiments/store -B build/store-experiments
# Each executable is tests/store_benchmark with one factory of src/store replaced at link time.
cmake_minimum_required(VERSION 3.25)
project(store_experiments LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(STRIPEFLOW_BUILD_TESTS OFF)
add_subdirectory(../.. stripeflow EXCLUDE_FROM_ALL)
find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(LIBRARIES REQUIRED IMPORTED_TARGET liburing lmdb)

foreach(variant lmdb_index uring_disk)
  add_executable(${variant} ${variant}.cc ../../tests/store_benchmark/store_benchmark.cc)
  target_compile_options(${variant} PRIVATE -O2 -g1 -Wall -Wextra -Wno-missing-field-initializers)
  target_include_directories(${variant} PRIVATE ../../tests)
  target_link_libraries(${variant} PRIVATE sf_store CLI11::CLI11 PkgConfig::LIBRARIES)
endforeach()
