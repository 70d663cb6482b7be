#include "comm/tree_pass.hpp"

#include <algorithm>
#include <utility>

#include "comm/abandon.hpp"
#include "comm/wait.hpp"

namespace sbx::comm {
namespace {

/// It takes 25 MB/s about as long as a hop does.
constexpr std::size_t kLeastChunkBytes = 32 << 10;
constexpr std::size_t kManyChunks = 64;

}  // namespace

TreePass::~TreePass() {
  if (awaited() >= 0) abandon(std::move(buffers_));
}

TreePass::Bytes TreePass::reduce(Bytes own, Combine combine) && {
  combine_ = std::move(combine);
  buffers_.resize(kFirstChild + tree_->children().size());
  for (std::size_t i = 0; i < buffers_.size(); ++i) {
    if (i != kSubtotal) buffers_[i].resize(own.size());
  }
  buffers_[kSubtotal] = std::move(own);
  return run(0);
}

TreePass::Bytes TreePass::spread(Bytes bytes, int root) && {
  buffers_.push_back(std::move(bytes));
  return run(root);
}

std::span<std::byte> TreePass::chunk(std::size_t buffer, std::size_t index) {
  const auto rest = std::span(buffers_[buffer]).subspan(index * chunk_bytes_);
  return rest.first(std::min(rest.size(), chunk_bytes_));
}

TreePass::Bytes TreePass::run(int root) {
  const std::size_t bytes = buffers_[kResult].size();
  chunk_bytes_ = kLeastChunkBytes * (1 + bytes / (kManyChunks * kLeastChunkBytes));
  chunks_ = std::max<std::size_t>(1, (bytes + chunk_bytes_ - 1) / chunk_bytes_);
  gathered_ = combine_ ? 0 : chunks_;
  const std::vector<int>& children = tree_->children();
  source_ = tree_->toward(root);
  // Those on other machines come first, since they have the longer way.
  if (const auto parent = tree_->parent()) sinks_.push_back(*parent);
  sinks_.insert(sinks_.end(), children.rbegin(), children.rend());
  std::erase(sinks_, source_);
  for (std::size_t index = 0; index < chunks_; ++index) {
    for (std::size_t i = 0; combine_ && i < children.size(); ++i)
      from_children_.push_back(comm_->receive(chunk(kFirstChild + i, index), children[i], tag_));
    if (source_) from_source_.push_back(comm_->receive(chunk(kResult, index), *source_, tag_));
  }
  // It also moves while another hook waits.
  const Hook hook([this] { return advance(); });
  const auto peer = [this] { return Peer{comm_->get(), awaited()}.world_rank(); };
  {
    const NoYields no_yields;
    advance();
  }
  wait_until([this] { return is_done(); }, peer, base::Stage::sum_wait);
  return std::move(buffers_[kResult]);
}

bool TreePass::advance() {
  const std::size_t before = gathered_ + spread_;
  const std::size_t children = tree_->children().size();
  for (; gathered_ < chunks_; ++gathered_) {
    const auto due = std::span(from_children_).subspan(gathered_ * children, children);
    if (!std::ranges::all_of(due, &Request::test)) break;
    const auto subtotal = chunk(kSubtotal, gathered_);
    for (std::size_t i = 0; i < children; ++i)
      combine_(gathered_ * chunk_bytes_, chunk(kFirstChild + i, gathered_), subtotal);
    if (source_) {
      sends_.push_back(comm_->send(subtotal, *source_, tag_));
    } else {
      std::ranges::copy(subtotal, chunk(kResult, gathered_).begin());
    }
  }
  for (; spread_ < gathered_ && (!source_ || from_source_[spread_].test()); ++spread_) {
    auto result = chunk(kResult, spread_);
    if (source_) result = result.first(from_source_[spread_].received_bytes());
    for (const int sink : sinks_) sends_.push_back(comm_->send(result, sink, tag_));
  }
  return gathered_ + spread_ > before;
}

bool TreePass::is_done() {
  return spread_ == chunks_ && std::ranges::all_of(sends_, &Request::test);
}

int TreePass::awaited() const {
  for (const auto* requests : {&from_children_, &from_source_, &sends_}) {
    const auto first = std::ranges::find_if(*requests, &Request::pending);
    if (first != requests->end()) return first->peer().rank;
  }
  return -1;
}

}  // namespace sbx::comm
