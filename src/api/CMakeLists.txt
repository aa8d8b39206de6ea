stripeflow_add_module(api sf_client sf_config)

# libstripeflow.so. `nodelete` keeps the code of running I/O threads mapped after dlclose.
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
add_library(stripeflow_shared SHARED $<TARGET_OBJECTS:sf_api>)
set_target_properties(
  stripeflow_shared PROPERTIES OUTPUT_NAME stripeflow VERSION ${PROJECT_VERSION}
                               SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${exports})
target_include_directories(
  stripeflow_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(stripeflow_shared PRIVATE sf_client sf_config)
target_link_options(stripeflow_shared PRIVATE LINKER:--version-script=${exports}
                    LINKER:--gc-sections LINKER:-z,nodelete)
