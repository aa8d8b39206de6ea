file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(stripeflow_preload SHARED ${sources})
target_link_libraries(stripeflow_preload PRIVATE sf_mount_protocol ${CMAKE_DL_LIBS})
# The fortified headers define inline functions with the names that this library defines.
target_compile_options(stripeflow_preload PRIVATE -U_FORTIFY_SOURCE -ftls-model=initial-exec)
target_link_options(stripeflow_preload PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:-z,defs)
set_property(TARGET stripeflow_preload PROPERTY LINK_DEPENDS
                                                ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
