#pragma once

namespace storylog {

// Lets a member function detect that a callback has destroyed its object, which holds the Lifetime as a member.
// Unlike a weak pointer, it needs no allocation and no atomic operation.
class Lifetime {
 public:
  // Must be a local variable, because observers end in the reverse order of their creation.
  class Observer {
   public:
    explicit Observer(Lifetime& lifetime);
    Observer(const Observer&) = delete;
    Observer& operator=(const Observer&) = delete;
    ~Observer();

    bool has_ended() const { return lifetime_ == nullptr; }

   private:
    friend class Lifetime;

    Lifetime* lifetime_;
    Observer* const outer_;
  };

  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;
  ~Lifetime();

 private:
  Observer* innermost_ = nullptr;
};

}  // namespace storylog
