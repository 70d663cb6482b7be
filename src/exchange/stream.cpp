#include "exchange/stream.hpp"

#include "base/arithmetic.hpp"
#include "exchange/pipeline.hpp"

namespace sbx::exchange {

template <class T>
Stream::Stream(Plan<T>& plan, std::span<const T> from, std::span<T> to)
    : pipeline_(plan.pipeline_.get()) {
  const base::DefaultArithmetic arithmetic;
  pipeline_->open(std::as_bytes(from), std::as_writable_bytes(to));
}

template Stream::Stream(Plan<float>&, std::span<const float>, std::span<float>);
template Stream::Stream(Plan<double>&, std::span<const double>, std::span<double>);

void Stream::release(std::size_t sent_block) {
  const base::DefaultArithmetic arithmetic;
  pipeline_->release(sent_block);
}

bool Stream::arrived(std::size_t received_block) const {
  const base::DefaultArithmetic arithmetic;
  return pipeline_->arrived(received_block);
}

void Stream::wait_for(std::size_t received_block) { pipeline_->wait_for(received_block); }

}  // namespace sbx::exchange
