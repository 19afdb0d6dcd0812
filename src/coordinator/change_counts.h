// Keeps a delayed attempt of an administrative call from undoing a later call. See GetChangeCountRequest.
#pragma once

#include <memory>
#include <optional>

#include "metadata/records.h"
#include "role/node_context.h"

namespace storylog {

// Serves GetChangeCountRequest.
void register_change_count_handler(const NodeContext& node);

// Applies one request's change to a record with a `change_count`. Copies share the outcome.
class ChangeGuard {
 public:
  explicit ChangeGuard(std::optional<uint64_t> expected_count) : expected_count_(expected_count) {}

  bool is_outdated(uint64_t stored_count) const { return expected_count_ && *expected_count_ != stored_count; }

  // Returns whether `record` must be written. `change` returns whether it has changed its argument. A current request
  // raises the count even if it changes nothing else, because an earlier call that timed out may still be executed.
  template <typename Record, typename Function>
  bool apply_change(Record& record, const Function& change) const {
    Record changed = record;
    const bool is_changed = change(changed);
    *is_refused_ = is_changed && is_outdated(record.change_count);
    if (!is_changed && expected_count_ != record.change_count) return false;
    if (*is_refused_) return false;
    changed.change_count = record.change_count + 1;
    record = std::move(changed);
    return true;
  }

  // Returns a callback that replaces a success by the error of an outdated request, if the change was refused.
  template <typename Value>
  Callback<Value> guard_callback(Callback<Value> callback) const {
    return [is_refused = is_refused_, callback = std::move(callback)](Result<Value> result) {
      result&&* is_refused ? callback(make_outdated_error()) : callback(std::move(result));
    };
  }

  static Error make_outdated_error() {
    return {ErrorCode::kOperationIdConflict,
            "another administrative call has changed the record since this one read it"};
  }

 private:
  std::optional<uint64_t> expected_count_;
  std::shared_ptr<bool> is_refused_ = std::make_shared<bool>(false);
};

}  // namespace storylog
