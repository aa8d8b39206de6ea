stripeflow_add_module(mount_protocol sf_base)
# Where `stripeflow run` looks for the installed preload library, relative to the prefix.
target_compile_definitions(sf_mount_protocol
                           INTERFACE STRIPEFLOW_LIBRARY_DIRECTORY="${CMAKE_INSTALL_LIBDIR}")
