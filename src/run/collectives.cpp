#include "sbx/collectives.hpp"

#include "base/clients_exchange.hpp"
#include "comm/communicator.hpp"

namespace sbx {

struct Collectives::Impl {
  comm::Communicator comm;

  template <class T>
  void all_reduce(std::span<T> values, MPI_Op op) const {
    if (op != MPI_SUM && op != MPI_MAX && op != MPI_MIN)
      throw Error(Exit::bad_input, "all_reduce takes only MPI_SUM, MPI_MAX or MPI_MIN");
    const ClientsExchange repeatable(this);
    comm.start_all_reduce(values, op).wait();
  }
};

Collectives::Collectives(MPI_Comm comm)
    : impl_(std::make_unique<Impl>(Impl{comm::Communicator::borrow(comm)})) {}
Collectives::Collectives(Collectives&&) noexcept = default;
Collectives& Collectives::operator=(Collectives&&) noexcept = default;
Collectives::~Collectives() = default;

void Collectives::all_reduce(std::span<double> values, MPI_Op op) const {
  impl_->all_reduce(values, op);
}

void Collectives::all_reduce(std::span<std::uint64_t> values, MPI_Op op) const {
  impl_->all_reduce(values, op);
}

void Collectives::broadcast(std::vector<std::byte>& bytes, int root) const {
  if (root < 0 || root >= impl_->comm.size())
    throw Error(Exit::bad_input, "a broadcast's root must be a rank of its communicator");
  const ClientsExchange repeatable(this);
  impl_->comm.broadcast(bytes, root);
}

}  // namespace sbx
