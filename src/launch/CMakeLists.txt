pkg_check_modules(pmix REQUIRED IMPORTED_TARGET pmix)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)

# The protocols, with no I/O.
sbx_part(membership
  SOURCES membership/choice.cpp membership/pmix_exchange.cpp membership/knowledge.cpp
          membership/membership.cpp membership/voting.cpp membership/watching.cpp membership/seating.cpp
          membership/decision.cpp membership/succession.cpp membership/watch.cpp
  LINK sbx_base fmt::fmt)
sbx_part(mender SOURCES mending/mender.cpp LINK sbx_membership sbx_store)

sbx_part(launch
  SOURCES applicant.cpp capped_links.cpp net/address.cpp net/network.cpp net/seal.cpp
          os/files.cpp os/process.cpp os/scratch.cpp os/stuck_connections.cpp
          os/mpi_segments.cpp os/touched_pages.cpp
          ranks/forwarding.cpp ranks/pmix_port.cpp ranks/open_mpi_files.cpp ranks/pages.cpp
          ranks/crew.cpp ranks/error_relay.cpp ranks/shepherd.cpp ranks/pmix_server.cpp
          ranks/input_replay.cpp ranks/other_hosts.cpp ranks/process_watch.cpp ranks/pulse_reader.cpp
          local_job.cpp node.cpp store_service.cpp stores_before.cpp supervisor.cpp vintage.cpp vote_file.cpp
          mending/mending_service.cpp
  LINK sbx_membership sbx_mender sbx_base PkgConfig::pmix PkgConfig::sodium Threads::Threads)
# Asio 1.22 picks its allocator by whether a standard header came before it, so that one file would
# free what another made with new.
target_compile_definitions(sbx_launch PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
cmake_path(GET MPIEXEC_EXECUTABLE PARENT_PATH mpi_programs)
set_source_files_properties(ranks/open_mpi_files.cpp PROPERTIES
  COMPILE_DEFINITIONS SBX_OMPI_INFO="${mpi_programs}/ompi_info")
