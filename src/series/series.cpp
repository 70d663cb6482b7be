#include "sbx/series.hpp"

#include "base/arithmetic.hpp"
#include "run/access.hpp"
#include "series/open_series.hpp"

namespace sbx {

template <class T>
Series<T>::Series(Run& run, const SeriesOptions& options) {
  checkpoint::Kept* kept = run::checkpointer_of(run).kept();
  if (kept == nullptr) {
    throw Error(Exit::bad_input,
                "the series " + options.name + " needs a store: give the run a checkpoint folder");
  }
  const auto open =
      std::make_shared<series::OpenSeries>(run::comm_of(run), *kept, options, sizeof(T));
  kept->attach(options.name, open);
  open_ = open;
  require_no_nan_ = [&results = run::finite_results_of(run), name = options.name](auto values) {
    results.require_no_nan(name, values);
  };
}

template <class T>
series::OpenSeries& Series<T>::opened() const {
  if (const auto open = open_.lock()) return *open;
  throw Error(Exit::bad_input, "a series was used after its run was destroyed");
}

template <class T>
void Series<T>::append(std::int64_t step, std::span<const T> values) {
  const base::DefaultArithmetic arithmetic;
  series::OpenSeries& open = opened();
  require_no_nan_(values);
  open.append(step, values);
}

template <class T>
void Series<T>::read(std::int64_t step, const Box& box, std::span<T> values) {
  const base::DefaultArithmetic arithmetic;
  opened().read(step, box, values);
}

template <class T>
void Series<T>::read(std::int64_t step, std::span<T> values) {
  read(step, opened().box(), values);
}

template <class T>
void Series<T>::erase(std::int64_t first, std::int64_t last) {
  const base::DefaultArithmetic arithmetic;
  opened().erase(first, last);
}

template <class T>
std::vector<std::int64_t> Series<T>::steps() const {
  return opened().steps();
}

template class Series<float>;
template class Series<double>;

}  // namespace sbx
