# Install rules, and the Debian package that CPack makes from them.
include(GNUInstallDirs)

set(data_directory ${CMAKE_INSTALL_DATADIR}/ftnat)
set(man_page ${PROJECT_BINARY_DIR}/ftnat.1.gz)
add_custom_command(
  OUTPUT ${man_page}
  COMMAND gzip -9 --no-name --stdout ${PROJECT_SOURCE_DIR}/packaging/ftnat.1 > ${man_page}
  DEPENDS packaging/ftnat.1)
add_custom_target(man_page DEPENDS ${man_page})
add_dependencies(ftnat man_page)

install(TARGETS ftnat ftnat-bench ftnat-dpdk)
install(FILES ${man_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${man_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1 RENAME ftnat-bench.1.gz)
install(FILES ${man_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1 RENAME ftnat-dpdk.1.gz)
install(PROGRAMS packaging/ftnat-interfaces TYPE SBIN)
install(FILES packaging/ftnat@.service packaging/ftnat-interfaces.service DESTINATION lib/systemd/system)
install(FILES packaging/ftnat.sysusers DESTINATION lib/sysusers.d RENAME ftnat.conf)
install(FILES packaging/ftnat.toml packaging/alerts.yml packaging/dashboard.json packaging/vfio.conf
              packaging/openapi.json
        DESTINATION ${data_directory})
install(DIRECTORY workloads packaging/routed DESTINATION ${data_directory})
install(FILES README.md CHANGELOG.md CONTRIBUTING.md LICENSE TYPE DOC)
# The tools' pages keep their paths, so that the manual's links to them work.
file(GLOB_RECURSE pages CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} bench/*.md src/*.md tests/*.md)
list(FILTER pages EXCLUDE REGEX "/\\.")  # pytest's cache has a README.md.
foreach(page ${pages})
  cmake_path(GET page PARENT_PATH directory)
  install(FILES ${page} DESTINATION ${CMAKE_INSTALL_DOCDIR}/${directory})
endforeach()
install(DIRECTORY docs journal TYPE DOC)
install(FILES packaging/debian/copyright TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The ftnat project <ftnat@example.invalid>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "carrier-grade NAT and firewall that survives a machine crash")
set(CPACK_PACKAGE_DESCRIPTION
    "Three nodes replicate the NAT's state before a packet that depends on it\n"
    "leaves, so a takeover breaks no connection. Includes a traffic generator\n"
    "that checks this.")
string(JOIN "" CPACK_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# DPDK loads its drivers at run time, so dpkg-shlibdeps does not find them. The package dpdk recommends those of NICs.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers, librte-mempool-stack23")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "librte-net-memif23, librte-net-vhost23, librte-net-virtio23")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "dpdk, etcd-server, ethtool")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${PROJECT_SOURCE_DIR}/packaging/debian/postinst ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
include(CPack)
