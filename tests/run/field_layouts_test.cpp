// A field of a spectrum's size comes back to other wavenumbers only if it is known to be in space.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <complex>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "membrane.hpp"
#include "sbx/complex.hpp"
#include "sbx/fft.hpp"
#include "starts.hpp"

namespace sbx::test {
namespace {

using Complex = std::complex<double>;
using Values = std::vector<Complex>;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::int64_t kSide = 12;
constexpr Index3 kCube{kSide, kSide, kSide};
constexpr std::size_t kShare = kSide * kSide * kSide / 3;

enum class Form : std::uint8_t { box, flat, two_components };

/// A complex FFT on slabs across one axis, which decides the ranks' wavenumbers, and a field `psi`.
struct Start {
  Start(const Folder& folder, std::size_t axis, Form form = Form::box, bool in_space = false)
      : run(MPI_COMM_WORLD, {.steps = 9,
                             .checkpoint = {.folder = folder.path, .fingerprint = "one"},
                             .progress = nullptr}),
        box(slab(axis)),
        fft(run, {kCube, {1, 1, 1}, box}),
        psi(form == Form::two_components ? 2 * kShare : kShare) {
    Field<double> field{.name = "psi",
                        .values = as_reals(psi),
                        .grid = as_reals(kCube),
                        .box = as_reals(box),
                        .in_space = in_space};
    if (form != Form::box) {
      const std::int64_t size = 2 * std::ssize(psi);
      field.grid = {1, 1, 3 * size};
      field.box = {{0, 0, world_rank() * size}, {1, 1, size}};
    }
    run.protect(field);
  }

  static Box slab(std::size_t axis) {
    Box box{{}, kCube};
    box.extent.at(axis) = kSide / 3;
    box.origin.at(axis) = kSide / 3 * world_rank();
    return box;
  }

  /// Takes one more step. Returns what rank 0 was told.
  std::string go_on(const std::function<void(Start&)>& step) {
    Solver solver = untested(run, [&](std::int64_t) { step(*this); });
    solver.after_step = [](std::int64_t) { testing::internal::CaptureStderr(); };
    steps_done = solve_to(0, run, solver);
    return testing::internal::GetCapturedStderr();
  }

  sbx::Run run;
  Box box;
  Fft<Complex> fft;
  Values psi;
  Values spectrum = Values(kShare);
  std::int64_t steps_done = -1;
};

void transform_a_copy(Start& start) {
  const Values copy = start.psi;
  start.fft.forward(copy, start.spectrum);
}
void transform_itself(Start& start) { start.fft.forward(start.psi, start.spectrum); }
void do_nothing(Start& /*start*/) {}

void expect_warning(const std::string& said, bool is_due) {
  if (world_rank() != 0) return;
  EXPECT_EQ(testing::Value(said, AllOf(HasSubstr("psi may be a spectrum"), HasSubstr("in_space"))),
            is_due)
      << said;
}

void expect_refusal(const Folder& folder, Form form = Form::box) {
  Start moved(folder, 1, form);
  EXPECT_THAT([&] { restore_only(moved.run, untested(moved.run)); },
              ThrowsMessage<Error>(
                  AllOf(HasSubstr("psi has the size of a spectrum"), HasSubstr("set in_space"))));
}

TEST(UnknownField, IsWarnedOfAndRefusedAtTheRestoreUntilItIsSaidToBeInSpace) {
  for (const Form form : {Form::box, Form::flat}) {
    const Folder folder;
    expect_warning(Start(folder, 0, form).go_on(transform_a_copy), true);
    expect_refusal(folder, form);
    expect_warning(Start(folder, 0, form).go_on(transform_a_copy), true);
    Start declared(folder, 1, form, true);
    expect_warning(declared.go_on(transform_a_copy), false);
    EXPECT_EQ(declared.steps_done, 2);
  }
}

TEST(UnknownField, MayBeASpectrumOnceAnyRankHasAskedForItsWavenumbers) {
  const Folder folder;
  const auto sum_modes = [](Start& start) {
    if (world_rank() == 2) start.psi[0] += static_cast<double>(start.fft.indices(1)[0]);
  };
  expect_warning(Start(folder, 0).go_on(sum_modes), true);
  Start(folder, 0).go_on(do_nothing);
  expect_refusal(folder);
}

TEST(UnknownField, MovesFreelyWhileOnlyOperatorsAreUsed) {
  const Folder folder;
  const auto apply = [](Start& start) {
    start.fft.plan(symbols::laplacian()).apply(start.psi, start.spectrum);
  };
  for (const std::size_t axis : {0, 1, 0}) expect_warning(Start(folder, axis).go_on(apply), false);
  // From here on it may be a spectrum, of the layout that the last start had.
  Start(folder, 1).go_on(transform_a_copy);
  Start same(folder, 1);
  same.go_on(transform_a_copy);
  EXPECT_EQ(same.steps_done, 4);
}

TEST(TransformedField, StaysKnownInStartsThatDoNotTransformIt) {
  const Folder folder;
  expect_warning(Start(folder, 0).go_on(transform_itself), false);
  for (const std::size_t axis : {1, 0, 1})
    expect_warning(Start(folder, axis).go_on(transform_a_copy), false);
}

TEST(TransformedField, IsUnknownIfItIsAlsoASpectrumOrWasTransformedBeforeTheRestore) {
  const Folder both;
  Start(both, 0).go_on([](Start& start) {
    transform_itself(start);
    start.fft.forward(start.spectrum, start.psi);
  });
  expect_refusal(both);

  const Folder early;
  {
    Start start(early, 0);
    transform_itself(start);
    start.go_on(do_nothing);
  }
  expect_refusal(early);
}

TEST(TransformedField, IsKnownOnlyOnceAllItsComponentsAre) {
  const Folder folder;
  const auto transform = [](std::size_t components) {
    return [=](Start& start) {
      for (std::size_t i = 0; i < components; ++i)
        start.fft.forward(std::span(start.psi).subspan(i * kShare, kShare), start.spectrum);
    };
  };
  expect_warning(Start(folder, 0, Form::two_components).go_on(transform(1)), true);
  expect_refusal(folder, Form::two_components);
  expect_warning(Start(folder, 0, Form::two_components).go_on(transform(2)), false);
  EXPECT_NO_THROW(Start(folder, 1, Form::two_components).go_on(transform(2)));
}

TEST(DeclaredField, IsUnknownAgainWithoutTheLine) {
  const Folder folder;
  Start(folder, 1, Form::box, true).go_on(transform_a_copy);
  Start(folder, 0, Form::box, true).go_on(transform_a_copy);
  expect_refusal(folder);
  EXPECT_NO_THROW(Start(folder, 0).go_on(transform_a_copy));
}

}  // namespace
}  // namespace sbx::test
