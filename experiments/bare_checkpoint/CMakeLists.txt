# A standalone project: cmake -S experiments/bare_checkpoint -B build/bare
cmake_minimum_required(VERSION 3.25)
project(bare_checkpoint LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(LIBRARIES REQUIRED IMPORTED_TARGET libisal)

set(sources ${PROJECT_SOURCE_DIR}/../../src)
add_executable(bare_checkpoint main.cc ${sources}/base/crc32c.cc ${sources}/bench/data_generator.cc)
target_include_directories(bare_checkpoint PRIVATE ${sources} ${sources}/../include)
target_compile_options(bare_checkpoint PRIVATE -O2 -g1 -Wall -Wextra)
target_link_libraries(bare_checkpoint PRIVATE CLI11::CLI11 PkgConfig::LIBRARIES)
