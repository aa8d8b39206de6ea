set(STRIPEFLOW_SANITIZE "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
# Line tables keep profiles and backtraces readable at a fraction of the size of full debug data.
# Position-independent code otherwise inlines no function that another library could replace.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -fno-semantic-interposition -fno-plt")
set(CMAKE_C_FLAGS_RELEASE "-O2 -g1")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
endif()
if(STRIPEFLOW_SANITIZE)
  add_compile_options(-fsanitize=${STRIPEFLOW_SANITIZE} -fno-sanitize-recover=all -O1)
  add_link_options(-fsanitize=${STRIPEFLOW_SANITIZE})
endif()
