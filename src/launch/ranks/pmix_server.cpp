#include "launch/ranks/pmix_server.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pmix.h>
#include <pmix_server.h>
#include <sys/socket.h>

#include <filesystem>
#include <mutex>
#include <set>
#include <thread>

#include "launch/ranks/pmix_port.hpp"
#include "sbx/error.hpp"

namespace sbx::launch::pmix {
namespace {

struct Server {
  std::string name;
  Handlers handlers;
  std::mutex mutex;
  std::set<int> began_mpi;
  std::set<int> inside_mpi;
  pmix_modex_cbfunc_t fence_done = nullptr;
  void* fence_tracker = nullptr;
};

/// Never destroyed, since the library's thread runs until the process ends.
Server& server() {
  static auto* const instance = new Server;
  return *instance;
}

void require(pmix_status_t status, const char* action) {
  if (status == PMIX_SUCCESS || status == PMIX_OPERATION_SUCCEEDED) return;
  throw Error(Exit::halted, fmt::format("PMIx cannot {}: {}", action, PMIx_Error_string(status)));
}

class InfoList {
 public:
  InfoList() = default;
  InfoList(const InfoList&) = delete;
  InfoList& operator=(const InfoList&) = delete;
  ~InfoList() {
    PMIx_Data_array_destruct(&array_);
    PMIx_Info_list_release(list_);
  }

  template <class T>
  void add(const char* key, T value, pmix_data_type_t type) {
    PMIx_Info_list_add(list_, key, &value, type);
  }
  void add(const char* key, int value) { add<std::uint32_t>(key, value, PMIX_UINT32); }
  void add(const char* key, const std::string& text) {
    PMIx_Info_list_add(list_, key, text.c_str(), PMIX_STRING);
  }
  void add(const char* key, InfoList& inner) { add(key, inner.finish(), PMIX_DATA_ARRAY); }

  const pmix_data_array_t& finish() {
    require(PMIx_Info_list_convert(list_, &array_), "build a list");
    return array_;
  }

 private:
  void* list_ = PMIx_Info_list_start();
  pmix_data_array_t array_{};
};

pmix_status_t on_connected(const pmix_proc_t* proc, void* /*object*/, pmix_op_cbfunc_t /*done*/,
                           void* /*tracker*/) {
  const std::scoped_lock lock(server().mutex);
  server().began_mpi.insert(static_cast<int>(proc->rank));
  server().inside_mpi.insert(static_cast<int>(proc->rank));
  return PMIX_OPERATION_SUCCEEDED;
}

pmix_status_t on_finalized(const pmix_proc_t* proc, void* /*object*/, pmix_op_cbfunc_t /*done*/,
                           void* /*tracker*/) {
  const std::scoped_lock lock(server().mutex);
  server().inside_mpi.erase(static_cast<int>(proc->rank));
  return PMIX_OPERATION_SUCCEEDED;
}

pmix_status_t on_abort(const pmix_proc_t* proc, void* /*object*/, int status, const char* /*text*/,
                       pmix_proc_t* /*procs*/, size_t /*count*/, pmix_op_cbfunc_t done,
                       void* tracker) {
  const bool may_exit = server().handlers.abort(static_cast<int>(proc->rank), status);
  if (may_exit && done != nullptr) done(PMIX_SUCCESS, tracker);
  return PMIX_SUCCESS;
}

/// Open MPI 5 sends its own error messages this way, and not to standard error.
void on_log(const pmix_proc_t* /*client*/, const pmix_info_t* entries, size_t count,
            const pmix_info_t* /*directives*/, size_t /*directive_count*/, pmix_op_cbfunc_t done,
            void* tracker) {
  for (const pmix_info_t& entry : std::span(entries, count)) {
    if (entry.value.type != PMIX_STRING || entry.value.data.string == nullptr) continue;
    server().handlers.log(entry.value.data.string);
  }
  // The library holds a lock during this call, which `done` takes too.
  if (done != nullptr) std::thread(done, PMIX_SUCCESS, tracker).detach();
}

/// Open MPI's fences take in the whole job, one at a time. Nothing else is supported.
pmix_status_t on_fence(const pmix_proc_t* procs, size_t count, const pmix_info_t* /*info*/,
                       size_t /*info_count*/, char* data, size_t size, pmix_modex_cbfunc_t done,
                       void* tracker) {
  {
    const std::scoped_lock lock(server().mutex);
    if (count != 1 || procs[0].rank != PMIX_RANK_WILDCARD || server().fence_done != nullptr) {
      return PMIX_ERR_NOT_SUPPORTED;
    }
    server().fence_done = done;
    server().fence_tracker = tracker;
  }
  const auto bytes = std::as_bytes(std::span(data, size));
  server().handlers.fence({bytes.begin(), bytes.end()});
  return PMIX_SUCCESS;
}

/// Each rank is described by itself, not by a map of host names. Machines that share a host then
/// share its name, which Open MPI needs on loopback, and still are not each other's local peers.
void describe_ranks(const Assignment& assignment, InfoList& job) {
  std::uint16_t local = 0;
  for (int rank = 0; rank < assignment.ranks(); ++rank) {
    const int seat = assignment.seat_of_rank[rank];
    InfoList one;
    one.add<pmix_rank_t>(PMIX_RANK, rank, PMIX_PROC_RANK);
    one.add(PMIX_HOSTNAME, assignment.hosts[seat]);
    one.add(PMIX_NODEID, seat);
    if (seat == assignment.seat) {
      one.add<std::uint16_t>(PMIX_LOCAL_RANK, local, PMIX_UINT16);
      one.add<std::uint16_t>(PMIX_NODE_RANK, local++, PMIX_UINT16);
      one.add(PMIX_APPNUM, 0);
    }
    job.add(PMIX_PROC_DATA, one);
  }
}

void register_job(const Assignment& assignment) {
  const std::vector<int> local = assignment.local_ranks();
  const int local_size = static_cast<int>(local.size());
  InfoList job;
  for (const char* key : {PMIX_UNIV_SIZE, PMIX_JOB_SIZE, PMIX_MAX_PROCS}) {
    job.add(key, assignment.ranks());
  }
  job.add(PMIX_NUM_NODES, static_cast<int>(assignment.hosts.size()));
  job.add(PMIX_LOCAL_SIZE, local_size);
  job.add(PMIX_LOCAL_PEERS, fmt::format("{}", fmt::join(local, ",")));
  job.add(PMIX_TMPDIR, assignment.folder);
  job.add(PMIX_NSDIR, assignment.folder);
  job.add(PMIX_TDIR_RMCLEAN, true, PMIX_BOOL);
  describe_ranks(assignment, job);
  const pmix_data_array_t& array = job.finish();
  require(PMIx_server_register_nspace(server().name.c_str(), local_size,
                                      static_cast<pmix_info_t*>(array.array), array.size, nullptr,
                                      nullptr),
          "register the job");
}

}  // namespace

void start(const Assignment& assignment, Handlers handlers) {
  server().name = assignment.name;
  server().handlers = std::move(handlers);
  static pmix_server_module_t module{};
  module.client_connected = on_connected;
  module.client_finalized = on_finalized;
  module.abort = on_abort;
  module.fence_nb = on_fence;
  module.log = on_log;

  InfoList options;
  options.add(PMIX_SERVER_TMPDIR, assignment.folder);
  options.add(PMIX_SYSTEM_TMPDIR, assignment.folder);
  // Open MPI 5 looks its local peers up under the server's own name, by default the host's.
  options.add(PMIX_HOSTNAME, assignment.hosts[assignment.seat]);
  options.add(PMIX_NODEID, assignment.seat);
  // Otherwise each rank surveys the machine again, and moves to every core in turn to do so.
  options.add(PMIX_SERVER_SHARE_TOPOLOGY, true, PMIX_BOOL);
  const pmix_data_array_t& array = options.finish();
  require(PMIx_server_init(&module, static_cast<pmix_info_t*>(array.array), array.size),
          "start its server");
  guard_port();
  register_job(assignment);
}

Environment admit(int rank) {
  pmix_proc_t proc{};
  server().name.copy(proc.nspace, PMIX_MAX_NSLEN);
  proc.rank = rank;
  require(PMIx_server_register_client(&proc, geteuid(), getegid(), nullptr, nullptr, nullptr),
          "register a rank");
  char** entries = nullptr;
  require(PMIx_server_setup_fork(&proc, &entries), "prepare a rank");
  Environment environment;
  add_entries(environment, entries);
  pmix_argv_free(entries);
  return environment;
}

void complete_fence(Blob all) {
  std::unique_lock lock(server().mutex);
  const pmix_modex_cbfunc_t done = std::exchange(server().fence_done, nullptr);
  void* tracker = server().fence_tracker;
  lock.unlock();
  if (done == nullptr) return;
  auto* lent = new Blob(std::move(all));
  done(
      PMIX_SUCCESS, reinterpret_cast<const char*>(lent->data()), lent->size(), tracker,
      [](void* blob) { delete static_cast<Blob*>(blob); }, lent);
}

bool inside_mpi(int rank) {
  const std::scoped_lock lock(server().mutex);
  return server().inside_mpi.contains(rank);
}

bool awaited_in_mpi_init(int rank) {
  const std::scoped_lock lock(server().mutex);
  return !server().inside_mpi.empty() && !server().began_mpi.contains(rank);
}

}  // namespace sbx::launch::pmix
