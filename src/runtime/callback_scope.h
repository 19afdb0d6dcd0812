#pragma once

#include <memory>
#include <type_traits>
#include <utility>

namespace storylog {

// Ties callbacks to the lifetime of their owner, which holds the scope as a member. Not thread-safe.
class CallbackScope {
 public:
  CallbackScope() = default;
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;

  // Returns a function that calls `callback` unless the scope was destroyed or cancelled in the meantime.
  template <typename Function>
  auto bind(Function callback) const {
    return BoundCallback<Function>{token_, std::move(callback)};
  }

  // Disables every callback bound so far.
  void cancel_callbacks() { token_ = std::make_shared<char>(); }

 private:
  template <typename Function>
  struct BoundCallback {
    std::weak_ptr<char> token;
    Function callback;

    template <typename... Arguments, typename = std::invoke_result_t<Function&, Arguments...>>
    void operator()(Arguments&&... arguments) {
      if (!token.expired()) callback(std::forward<Arguments>(arguments)...);
    }
  };

  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace storylog
