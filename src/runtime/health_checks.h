#pragma once

#include <functional>
#include <string>
#include <vector>

namespace storylog {

// Each text completes the sentence "node NAME ...", as in "has 3 files that lack a second copy".
using Problems = std::vector<std::string>;

// The checks that a node runs for every status request. The cluster is healthy only if none reports a problem.
// A check cannot be removed, so whatever it refers to must live as long as the node's role. Not thread-safe.
class HealthChecks {
 public:
  using ProblemsCallback = std::function<void(Problems)>;

  // `check` appends its problems. It must be cheap, and must not block.
  void add_check(std::function<void(Problems&)> check);
  // `check` calls its argument once, possibly before it returns. The node counts as not answering until then.
  void add_asynchronous_check(std::function<void(ProblemsCallback)> check) { checks_.push_back(std::move(check)); }
  // Like add_asynchronous_check, for a slow `check` whose order relative to the others does not matter.
  void add_concurrent_check(std::function<void(ProblemsCallback)> check) {
    concurrent_checks_.push_back(std::move(check));
  }

  // Starts all concurrent checks at once, and meanwhile runs the others one after another.
  void run_checks(const ProblemsCallback& callback) const;

 private:
  void run_checks_from(size_t index, const Problems& earlier_problems, const ProblemsCallback& callback) const;

  std::vector<std::function<void(ProblemsCallback)>> checks_;
  std::vector<std::function<void(ProblemsCallback)>> concurrent_checks_;
};

}  // namespace storylog
