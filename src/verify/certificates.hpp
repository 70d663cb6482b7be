// What a start has found of a solver and its model, for later shots, processes and jobs. It is only
// a cache: without it, the checks run. See docs/formats/certificate.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "base/checksum.hpp"
#include "base/serial.hpp"
#include "comm/communicator.hpp"
#include "sbx/options.hpp"
#include "verify/certificate_cache.hpp"

namespace sbx::run {

/// A certificate is a struct with `fields`, a `kName` and a `kScope`. Its `key` is all that it
/// depends on, and may differ by rank. `find` and `issue` are collective.
class Certificates {
 public:
  Certificates(const comm::Communicator& comm, const Options& options)
      : comm_(&comm),
        cache_(options.checkpoint.folder),
        settings_(key_of(options.block_bound, options.memory_bytes)) {}

  [[nodiscard]] static std::uint64_t key_of(const auto&... values) {
    std::vector<std::byte> bytes;
    base::ByteWriter out(bytes);
    (Serial::write(out, values), ...);
    return base::checksum(bytes);
  }

  /// With every rank's key and build. Collective.
  [[nodiscard]] std::uint64_t whole_key(const std::string& name, std::uint64_t key) const;

  /// A key that is the same on any number of ranks, if their `share`s have the same exclusive or,
  /// and they have the same few builds and `common` keys among them. Collective.
  [[nodiscard]] std::uint64_t key_on_any_ranks(std::uint64_t share,
                                               std::initializer_list<std::uint64_t> common) const;

  /// All ranks get one, or none does.
  template <class Certificate>
  [[nodiscard]] std::optional<Certificate> find(std::uint64_t key) {
    const auto bytes = read(Certificate::kScope, whole_key(Certificate::kName, key));
    if (!bytes) return {};
    return Serial::from_bytes<Certificate>(*bytes, "certificate");
  }

  template <class Certificate>
  void issue(std::uint64_t key, const Certificate& certificate) {
    write(Certificate::kScope, whole_key(Certificate::kName, key), Serial::to_bytes(certificate));
  }

  /// These two take a `whole_key`, and are collective.
  std::optional<std::vector<std::byte>> read(Scope scope, std::uint64_t key);
  void write(Scope scope, std::uint64_t key, std::vector<std::byte> bytes);

 private:
  using Serial = base::Serial<base::Integers::fixed>;

  std::optional<std::vector<std::byte>> read_parts(std::uint64_t key);
  void copy_to_another_machine(std::uint64_t key, const std::vector<std::byte>& part);
  /// Of each rank. The first call of either is collective.
  const std::vector<int>& machines();
  bool is_first_on_machine();

  const comm::Communicator* comm_;
  CertificateCache cache_;
  std::vector<int> machines_;
  std::uint64_t settings_;  ///< Those that change the noise of test steps.
};

}  // namespace sbx::run
