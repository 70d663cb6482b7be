#include "sbx/reader.hpp"

#include "base/arithmetic.hpp"
#include "series/arrays.hpp"
#include "series/steps.hpp"
#include "series/stored_traces.hpp"

namespace sbx {
namespace {

const checkpoint::Manifest& first_of(const checkpoint::Catalog& catalog,
                                     std::optional<std::int64_t> step) {
  for (const auto* checkpoint : series::select_results(catalog, step)) {
    if (catalog.is_usable(*checkpoint, step.has_value())) return checkpoint->manifest.value();
    series::say_passed_over(*checkpoint);
  }
  throw Error(Exit::bad_input, checkpoint::kNothingWhole);
}

}  // namespace

struct Reader::Impl {
  Impl(const std::vector<std::filesystem::path>& stores, const ReaderOptions& options)
      : catalog(stores, options.folder),
        manifest(first_of(catalog, options.step)),
        arrays(catalog, manifest) {}

  checkpoint::Catalog catalog;
  const checkpoint::Manifest& manifest;
  series::Arrays arrays;
};

Reader::Reader(const std::vector<std::filesystem::path>& stores, const ReaderOptions& options)
    : impl_(std::make_unique<Impl>(stores, options)) {
  series::say_if_unbounded(impl_->manifest);
}
Reader::Reader(Reader&&) noexcept = default;
Reader& Reader::operator=(Reader&&) noexcept = default;
Reader::~Reader() = default;

std::int64_t Reader::step() const { return series::step_of(impl_->manifest); }
const std::vector<StoredArray>& Reader::arrays() const { return impl_->arrays.all(); }
TraceTable Reader::traces() const { return series::read_traces(impl_->catalog, impl_->manifest); }

template <class T>
void Reader::read(const std::string& name, std::int64_t frame, const Box& box,
                  std::span<T> values) {
  const base::DefaultArithmetic arithmetic;
  impl_->arrays.read(name, frame, box, values);
}

template void Reader::read(const std::string&, std::int64_t, const Box&, std::span<float>);
template void Reader::read(const std::string&, std::int64_t, const Box&, std::span<double>);
template void Reader::read(const std::string&, std::int64_t, const Box&,
                           std::span<std::complex<float>>);
template void Reader::read(const std::string&, std::int64_t, const Box&,
                           std::span<std::complex<double>>);

}  // namespace sbx
