#include "runtime/health_checks.h"

#include <memory>

namespace storylog {

void HealthChecks::add_check(std::function<void(Problems&)> check) {
  add_asynchronous_check([check = std::move(check)](const ProblemsCallback& callback) {
    Problems problems;
    check(problems);
    callback(std::move(problems));
  });
}

void HealthChecks::run_checks(const ProblemsCallback& callback) const {
  const auto all_problems = std::make_shared<Problems>();
  const auto pending_count = std::make_shared<size_t>(concurrent_checks_.size() + 1);
  const ProblemsCallback add_problems = [all_problems, pending_count, callback](const Problems& problems) {
    all_problems->insert(all_problems->end(), problems.begin(), problems.end());
    if (--*pending_count == 0) callback(std::move(*all_problems));
  };
  for (const auto& check : concurrent_checks_) check(add_problems);
  run_checks_from(0, {}, add_problems);
}

void HealthChecks::run_checks_from(size_t index, const Problems& earlier_problems,
                                   const ProblemsCallback& callback) const {
  if (index == checks_.size()) return callback(earlier_problems);
  checks_[index]([=, this](Problems problems) {
    problems.insert(problems.begin(), earlier_problems.begin(), earlier_problems.end());
    run_checks_from(index + 1, problems, callback);
  });
}

}  // namespace storylog
