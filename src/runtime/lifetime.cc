#include "runtime/lifetime.h"

#include <utility>

namespace storylog {

Lifetime::Observer::Observer(Lifetime& lifetime)
    : lifetime_(&lifetime), outer_(std::exchange(lifetime.innermost_, this)) {}

Lifetime::Observer::~Observer() {
  if (lifetime_ != nullptr) lifetime_->innermost_ = outer_;
}

Lifetime::~Lifetime() {
  for (Observer* observer = innermost_; observer != nullptr; observer = observer->outer_) observer->lifetime_ = nullptr;
}

}  // namespace storylog
