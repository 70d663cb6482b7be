# Install rules, the files that let other projects find sbx, and the Debian package.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(module_dir ${CMAKE_INSTALL_LIBDIR}/sbx/fortran)

# Relative search paths keep an installed tree working wherever it is put.
function(sbx_install target folder)
  file(RELATIVE_PATH to_libraries /${folder} /${CMAKE_INSTALL_LIBDIR})
  set_target_properties(${target} PROPERTIES
    INSTALL_RPATH "$ORIGIN;$ORIGIN/${to_libraries}" INSTALL_RPATH_USE_LINK_PATH ON)
  install(TARGETS ${target} DESTINATION ${folder})
endfunction()

function(sbx_install_pkg_config name libraries flags)
  file(RELATIVE_PATH to_prefix /${CMAKE_INSTALL_LIBDIR}/pkgconfig /)
  configure_file(sbx.pc.in ${name}.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()

sbx_install(sbx ${CMAKE_INSTALL_LIBDIR})
sbx_install(sbx_preload ${CMAKE_INSTALL_LIBDIR})
if(NOT SBX_LIBRARY_ONLY)
  sbx_install(sbx_cli ${CMAKE_INSTALL_BINDIR})
  sbx_install(sbx-wave ${CMAKE_INSTALL_BINDIR})
endif()
install(DIRECTORY ../include/sbx TYPE INCLUDE)
install(DIRECTORY ../docs ../examples TYPE DOC)
install(FILES ../LICENSE TYPE DOC RENAME copyright)
sbx_install_pkg_config(sbx -lsbx "-I\${prefix}/${CMAKE_INSTALL_INCLUDEDIR}")

if(SBX_FORTRAN)
  sbx_install(sbx_fortran ${CMAKE_INSTALL_LIBDIR})
  install(FILES ${PROJECT_BINARY_DIR}/fortran/sbx.mod DESTINATION ${module_dir})
  sbx_install_pkg_config(sbx-fortran "-lsbx_fortran -lsbx -Wl,--wrap=free,--wrap=realloc"
    "-I\${prefix}/${module_dir}")
endif()

if(SBX_PYTHON)
  sbx_install(sbx_python ${SBX_PYTHON_INSTALL_DIR}/sbx)
  sbx_install(sbx_python_reader ${SBX_PYTHON_INSTALL_DIR}/sbx)
  install(DIRECTORY ../bindings/python/sbx DESTINATION ${SBX_PYTHON_INSTALL_DIR}
    PATTERN __pycache__ EXCLUDE)
  # What bindings/python/setup.py adds to the wheel.
  install(TARGETS sbx_python sbx_python_reader DESTINATION sbx COMPONENT wheel EXCLUDE_FROM_ALL)
  install(FILES $<TARGET_FILE:sbx> RENAME $<TARGET_SONAME_FILE_NAME:sbx>
    DESTINATION sbx COMPONENT wheel EXCLUDE_FROM_ALL)
endif()

set(config_dir ${CMAKE_INSTALL_LIBDIR}/cmake/sbx)
configure_package_config_file(sbxConfig.cmake.in sbxConfig.cmake INSTALL_DESTINATION ${config_dir}
  PATH_VARS CMAKE_INSTALL_LIBDIR CMAKE_INSTALL_INCLUDEDIR module_dir)
write_basic_package_version_file(sbxConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/sbxConfig.cmake
  ${CMAKE_CURRENT_BINARY_DIR}/sbxConfigVersion.cmake DESTINATION ${config_dir})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The sbx project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Compressed all-to-all exchanges and checkpoints for MPI")
set(CPACK_PACKAGE_DESCRIPTION "Keeps the answer of a whole parallel simulation within one tolerance.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
if(MPI_EXECUTABLE_SUFFIX STREQUAL .mpich)
  set(CPACK_DEBIAN_PACKAGE_DEPENDS "mpich, libmpich-dev")
else()
  set(CPACK_DEBIAN_PACKAGE_DEPENDS "openmpi-bin, libopenmpi-dev")
endif()
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "python3-mpi4py, python3-numpy")
include(CPack)
