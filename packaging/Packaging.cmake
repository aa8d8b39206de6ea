# Installation rules, and the Debian packages `stripeflow` and `stripeflow-dev`.
include(CMakePackageConfigHelpers)

set(packaging ${CMAKE_CURRENT_LIST_DIR})
set(generated ${PROJECT_BINARY_DIR}/packaging)
set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/stripeflow)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME runtime)

set_target_properties(stripeflow_shared PROPERTIES EXPORT_NAME stripeflow)
install(TARGETS stripeflow_executable stripeflow_preload)
install(TARGETS stripeflow_shared EXPORT stripeflow_targets LIBRARY NAMELINK_COMPONENT dev)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/journal TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC OPTIONAL)

install(CODE "
  file(REMOVE_RECURSE \"${generated}/man1\")
  execute_process(COMMAND \"$<TARGET_FILE:stripeflow_executable>\" manual --dir \"${generated}/man1\"
                  COMMAND_ERROR_IS_FATAL ANY)
  execute_process(COMMAND gzip --best --no-name --recursive \"${generated}/man1\"
                  COMMAND_ERROR_IS_FATAL ANY)")
install(DIRECTORY ${generated}/man1 TYPE MAN)
install(DIRECTORY ${packaging}/systemd/ DESTINATION lib/systemd/system
        FILES_MATCHING PATTERN "*.service" PATTERN "*.timer")
install(DIRECTORY ${packaging}/monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/stripeflow)
install(PROGRAMS ${packaging}/mount.fuse.stripeflow TYPE SBIN)
install(FILES ${packaging}/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME stripeflow.conf)
install(FILES ${packaging}/systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-stripeflow.conf)
install(FILES ${packaging}/systemd/modules-load.conf DESTINATION lib/modules-load.d
        RENAME stripeflow.conf)

install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/stripeflow TYPE INCLUDE COMPONENT dev)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION share/doc/stripeflow-dev COMPONENT dev)
install(EXPORT stripeflow_targets NAMESPACE stripeflow:: FILE stripeflow-config.cmake
        DESTINATION ${cmake_package_directory} COMPONENT dev)
write_basic_package_version_file(${generated}/stripeflow-config-version.cmake
                                 COMPATIBILITY SameMajorVersion)
install(FILES ${generated}/stripeflow-config-version.cmake DESTINATION ${cmake_package_directory}
        COMPONENT dev)
file(RELATIVE_PATH PKG_CONFIG_PREFIX /${CMAKE_INSTALL_LIBDIR}/pkgconfig /)
configure_file(${packaging}/stripeflow.pc.in ${generated}/stripeflow.pc @ONLY)
install(FILES ${generated}/stripeflow.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig
        COMPONENT dev)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Stripeflow authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "striped parallel file system for checkpoints")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME stripeflow)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION
    "Storage server, metadata service, mount, tools and client libraries.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS "etcd-client, etcd-server (>= 3.4.23), fuse3")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SUGGESTS "jq")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA ${packaging}/debian/postinst)
set(CPACK_DEBIAN_DEV_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEV_DESCRIPTION "Headers, pkg-config file and CMake package of libstripeflow.")
set(CPACK_DEBIAN_DEV_PACKAGE_DEPENDS "stripeflow (= ${PROJECT_VERSION})")
include(CPack)
