// A run's geometry is only saved. No start compares it, so one may add it or correct it.
#include "store/format/geometry.hpp"

#include "run/impl.hpp"

namespace sbx {

void Run::describe(const Geometry& geometry) { impl_->set_geometry(geometry); }

void Run::Impl::set_geometry(const Geometry& geometry) {
  require_no_start("describe must come before solve or the first task");
  if (const auto complaint = checkpoint::complaint_of(geometry); !complaint.empty())
    throw Error(Exit::bad_input, "describe: " + complaint);
  geometry_ = comm_.rank() == 0 ? checkpoint::pack_geometry(geometry) : checkpoint::Buffer();
}

Bytes Run::Impl::geometry_item() const {
  Bytes item{checkpoint::kGeometryItem, nullptr, [](std::span<const std::byte>) {}};
  if (geometry_) item.save = [this] { return *geometry_; };
  return item;
}

}  // namespace sbx
