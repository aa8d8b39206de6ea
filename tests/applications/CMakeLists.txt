# Ordinary MPI and Fortran programs that know nothing of Stripeflow. The mount tests run them.
# They load system libraries that are not instrumented, so they are built without sanitizers.
set_directory_properties(PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra" LINK_OPTIONS "")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

pkg_check_modules(MPI REQUIRED IMPORTED_TARGET ompi-c)
pkg_check_modules(FORMATS REQUIRED IMPORTED_TARGET hdf5-openmpi netcdf-mpi pnetcdf)

add_executable(field_io field_io.cc field.cc hdf5_format.cc mpi_io_format.cc netcdf_format.cc
                        pnetcdf_format.cc)
# netcdf-mpi.pc names the serial headers; the parallel ones are under its prefix.
pkg_get_variable(netcdf_prefix netcdf-mpi prefix)
target_include_directories(field_io SYSTEM PRIVATE ${netcdf_prefix}/include)
target_compile_definitions(field_io PRIVATE OMPI_SKIP_MPICXX)
target_link_libraries(field_io PRIVATE PkgConfig::FORMATS PkgConfig::MPI)

add_executable(climate_model ${PROJECT_SOURCE_DIR}/examples/climate_model/climate_model.c)
target_link_libraries(climate_model PRIVATE PkgConfig::MPI)

find_program(GFORTRAN gfortran REQUIRED)
set(fortran_io ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/fortran_io)
add_custom_command(OUTPUT ${fortran_io} DEPENDS fortran_io.f90
                   COMMAND ${GFORTRAN} -O2 -Wall -o ${fortran_io}
                           ${CMAKE_CURRENT_SOURCE_DIR}/fortran_io.f90)
add_custom_target(applications ALL DEPENDS ${fortran_io} field_io climate_model)
