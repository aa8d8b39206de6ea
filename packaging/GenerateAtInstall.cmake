# Runs during installation. Packaging.cmake sets the variables.
execute_process(COMMAND ${executable} manual --dir ${generated}/man1 COMMAND_ERROR_IS_FATAL ANY)
file(GLOB pages ${generated}/man1/*.1)
execute_process(COMMAND gzip --best --no-name --force ${pages} COMMAND_ERROR_IS_FATAL ANY)

file(GLOB units ${packaging}/systemd/*.service.in)
foreach(unit IN LISTS units)
  cmake_path(GET unit STEM LAST_ONLY name)
  configure_file(${unit} ${generated}/system/${name} @ONLY)
endforeach()
