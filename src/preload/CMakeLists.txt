# The library is loaded into arbitrary programs, so it depends on nothing but libc: no C++ runtime,
# and no sanitizer's runtime in any build.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(stripeflow_preload SHARED ${sources})
target_include_directories(stripeflow_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
# The fortified headers define inline functions with the names that this library defines.
target_compile_options(stripeflow_preload PRIVATE -U_FORTIFY_SOURCE -fno-exceptions -fno-rtti
                                                  -fno-sanitize=all)
# Binding at load time keeps the dynamic linker out of signal handlers.
target_link_options(stripeflow_preload PRIVATE -fno-sanitize=all -nodefaultlibs LINKER:-z,defs,-z,now
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_libraries(stripeflow_preload PRIVATE c gcc)
set_property(TARGET stripeflow_preload PROPERTY LINK_DEPENDS
                                                ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
