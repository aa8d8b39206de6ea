# A separate project that uses an installed Stripeflow.
cmake_minimum_required(VERSION 3.25)
project(stripeflow_c_example LANGUAGES C)

find_package(stripeflow REQUIRED)
add_executable(checkpoint checkpoint.c)
target_link_libraries(checkpoint PRIVATE stripeflow::stripeflow)
