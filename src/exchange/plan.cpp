#include "sbx/plan.hpp"

#include "base/arithmetic.hpp"
#include "base/clients_exchange.hpp"
#include "exchange/pipeline.hpp"

namespace sbx {

template <class T>
Plan<T>::Plan(std::unique_ptr<sbx::exchange::Pipeline> pipeline) : pipeline_(std::move(pipeline)) {}

template <class T>
Plan<T>::Plan(Plan&&) noexcept = default;

template <class T>
Plan<T>& Plan<T>::operator=(Plan&&) noexcept = default;

template <class T>
Plan<T>::~Plan() = default;

template <class T>
void Plan<T>::exchange(std::span<const T> from, std::span<T> to) {
  start(from, to);
  finish();
}

template <class T>
void Plan<T>::start(std::span<const T> from, std::span<T> to) {
  const ClientsExchange repeatable(this);
  const base::DefaultArithmetic arithmetic;
  const auto listening = pipeline_->errors().listen();
  pipeline_->start(std::as_bytes(from), std::as_writable_bytes(to));
}

template <class T>
void Plan<T>::finish() {
  const ClientsExchange repeatable(this);
  const base::DefaultArithmetic arithmetic;
  const auto listening = pipeline_->errors().listen();
  pipeline_->finish();
}

template class Plan<float>;
template class Plan<double>;

}  // namespace sbx
