#pragma once

#include <exception>
#include <functional>
#include <memory>

namespace sbx::base {

/// Tells an owner, for as long as that lives, of the exceptions that leave the calls of its parts.
class ErrorListener {
 public:
  using Callback = std::shared_ptr<std::function<void()>>;

  class Scope {
   public:
    explicit Scope(const ErrorListener& listener) : callback_(listener.callback_) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      if (std::uncaught_exceptions() == exceptions_) return;
      if (const Callback callback = callback_.lock()) (*callback)();
    }

   private:
    Callback::weak_type callback_;
    int exceptions_ = std::uncaught_exceptions();
  };

  ErrorListener() = default;
  /// The `callback` must not throw.
  explicit ErrorListener(const Callback& callback) : callback_(callback) {}

  [[nodiscard]] Scope listen() const { return Scope(*this); }

 private:
  Callback::weak_type callback_;
};

}  // namespace sbx::base
