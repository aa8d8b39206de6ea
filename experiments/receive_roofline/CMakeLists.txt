# A standalone project: cmake -S experiments/receive_roofline -B build/roofline
cmake_minimum_required(VERSION 3.25)
project(receive_roofline LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(LIBRARIES REQUIRED IMPORTED_TARGET libisal liburing)

add_executable(receive_roofline main.cc epoll_receiver.cc receiver.cc uring_receiver.cc)
target_compile_options(receive_roofline PRIVATE -O2 -g1 -Wall -Wextra)
target_link_libraries(receive_roofline PRIVATE CLI11::CLI11 PkgConfig::LIBRARIES Threads::Threads)
