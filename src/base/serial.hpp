// Turns structs into bytes and back, for files and messages alike. A struct lists its members once,
// in `fields`, and an enum that is a varint names its highest value `last`. A struct with another
// form in bytes gives that from `stored`, and is made of it again by `from_stored`.
#pragma once

#include <array>
#include <concepts>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/bytes.hpp"
#include "sbx/box.hpp"

namespace sbx::base {

/// How a format holds its integers and enums. Reals, and digests of 64 bits, are always fixed.
enum class Integers : std::uint8_t { varints, fixed };

template <class T, template <class...> class Template>
constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
constexpr bool kIs<Template<Arguments...>, Template> = true;

/// Reading allocates no more than a small multiple of the input's size, whatever that claims.
template <Integers kIntegers>
class Serial {
 public:
  using Buffer = std::vector<std::byte>;

  template <class T>
  static void write(ByteWriter& out, const T& value) {
    if constexpr (kFixed<T>) {
      out.put(value);
    } else if constexpr (std::integral<T> || std::is_enum_v<T>) {
      out.put_varint(static_cast<std::uint64_t>(value));
    } else if constexpr (std::same_as<T, std::string> || std::same_as<T, Buffer>) {
      out.put_varint(value.size());
      out.put_bytes(std::as_bytes(std::span(value)));
    } else if constexpr (kIs<T, std::vector> || kIs<T, std::map>) {
      out.put_varint(value.size());
      for (const auto& element : value) write(out, element);
    } else if constexpr (kIs<T, std::optional>) {
      write(out, value.has_value());
      if (value) write(out, *value);
    } else if constexpr (kIs<T, std::shared_ptr>) {
      write(out, *value);
    } else if constexpr (kIs<T, std::variant>) {
      out.put_varint(value.index());
      std::visit([&](const auto& alternative) { write(out, alternative); }, value);
    } else if constexpr (requires { T::from_stored; }) {
      write(out, value.stored());
    } else {
      std::apply([&](const auto&... member) { (write(out, member), ...); }, members(value));
    }
  }

  template <class T>
  static void read(ByteReader& in, T& value) {
    if constexpr (kFixed<T>) {
      value = in.get<T>();
    } else if constexpr (std::integral<T>) {
      value = static_cast<T>(read_count(in, std::numeric_limits<T>::max()));
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_count(in, static_cast<std::uint64_t>(T::last)));
    } else if constexpr (std::same_as<T, std::string>) {
      value = in.get_string();
    } else if constexpr (std::same_as<T, Buffer>) {
      const auto bytes = in.get_bytes(in.get_varint());
      value.assign(bytes.begin(), bytes.end());
    } else if constexpr (kIs<T, std::vector>) {
      value.clear();
      for (auto left = read_count(in, in.rest().size()); left > 0; --left) {
        read(in, value.emplace_back());
      }
    } else if constexpr (kIs<T, std::map>) {
      value.clear();
      for (auto left = read_count(in, in.rest().size()); left > 0; --left) {
        typename T::key_type key{};
        read(in, key);
        read(in, value[key]);
      }
    } else if constexpr (kIs<T, std::optional>) {
      if (read_count(in, 1) == 1) read(in, value.emplace());
    } else if constexpr (kIs<T, std::shared_ptr>) {
      auto pointee = std::make_shared<std::remove_const_t<typename T::element_type>>();
      read(in, *pointee);
      value = std::move(pointee);
    } else if constexpr (kIs<T, std::variant>) {
      read_alternative(in, value);
    } else if constexpr (requires { T::from_stored; }) {
      auto stored = value.stored();
      read(in, stored);
      value = T::from_stored(std::move(stored));
    } else {
      std::apply([&](auto&... member) { (read(in, member), ...); }, members(value));
    }
  }

  template <class T>
  static Buffer to_bytes(const T& value) {
    Buffer bytes;
    ByteWriter out(bytes);
    write(out, value);
    return bytes;
  }

  /// Throws `Exit::halted`, naming `what`, unless `bytes` is exactly one `T`.
  template <class T>
  static T from_bytes(std::span<const std::byte> bytes, std::string_view what) {
    ByteReader in(bytes, what);
    T value{};
    read(in, value);
    in.expect_end();
    return value;
  }

 private:
  template <class T>
  static constexpr bool kFixed = Number<T> &&
                                 (kIntegers == Integers::fixed || std::same_as<T, std::uint64_t> ||
                                  std::floating_point<T>);

  template <class T>
  static auto members(T& value) {
    using Plain = std::remove_const_t<T>;
    if constexpr (std::same_as<Plain, Box>) {
      return std::tie(value.origin, value.extent);
    } else if constexpr (requires { std::tuple_size<Plain>::value; }) {
      return std::apply([](auto&... member) { return std::tie(member...); }, value);
    } else if constexpr (std::is_empty_v<Plain>) {
      return std::tuple();
    } else {
      return Plain::fields(value);
    }
  }

  static std::uint64_t read_count(ByteReader& in, std::uint64_t limit) {
    const std::uint64_t count = in.get_varint();
    if (count > limit) in.fail("a number is out of range");
    return count;
  }

  template <class... Alternatives>
  static void read_alternative(ByteReader& in, std::variant<Alternatives...>& choice) {
    auto index = read_count(in, sizeof...(Alternatives) - 1);
    ((index-- == 0 ? read(in, choice.template emplace<Alternatives>()) : void()), ...);
  }
};

}  // namespace sbx::base
