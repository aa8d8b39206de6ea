# Each model in specs/ must hold, and must fail with each macro named by a "// weakened:" line.
file(GLOB models CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/specs/*.pml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${models})

function(stripeflow_add_model_test name)
  add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/specs/check_model.sh ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS models TIMEOUT 900)
endfunction()

foreach(model IN LISTS models)
  cmake_path(GET model STEM name)
  stripeflow_add_model_test(Model.${name}.Holds ${model})
  file(READ ${model} text)
  string(REGEX MATCHALL "// weakened: [A-Z0-9_]+" declarations "${text}")
  foreach(declaration IN LISTS declarations)
    string(REPLACE "// weakened: " "" macro ${declaration})
    stripeflow_add_model_test(Model.${name}.FailsWith.${macro} ${model} ${macro})
  endforeach()
endforeach()
