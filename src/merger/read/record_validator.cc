#include "merger/read/record_validator.h"

#include "merger/read/record_refresher.h"

namespace storylog {
namespace {

constexpr Duration kAttemptTimeout = 1s;
constexpr Duration kMaxCatalogRecordAge = 2s;  // Less than the lease of LossMonitor.

}  // namespace

void RecordValidator::validate_record(StoryId story, std::function<void(bool)> callback) {
  const Attempt* attempt = last_attempts_.find(story);
  if (attempt != nullptr && tiers_.get_monotonic_time() - attempt->start_time < kMaxCatalogRecordAge)
    return callback(attempt->has_succeeded);
  running_attempts_.join_request(story, std::bind_front(&RecordValidator::start_attempt, this, story),
                                 [callback = std::move(callback)](const Result<bool>& valid) { callback(*valid); });
}

void RecordValidator::start_attempt(StoryId story, const Callback<bool>& callback) {
  const MonotonicTime start_time = tiers_.get_monotonic_time();
  const auto pending_callback = std::make_shared<Callback<bool>>(callback);
  const auto finish_attempt = [=, this](bool has_succeeded) {
    if (!*pending_callback) return;
    last_attempts_.insert(story, {start_time, has_succeeded});
    // After a pause of this process, the reply may be too old for the calls that have joined since.
    const bool is_recent = tiers_.get_monotonic_time() - start_time < kMaxCatalogRecordAge;
    std::exchange(*pending_callback, {})(has_succeeded && is_recent);
  };
  const std::shared_ptr<Timer> timer = tiers_.runtime.create_timer();
  timer->start(kAttemptTimeout, [finish_attempt] { finish_attempt(false); });
  refresh_catalog_record(tiers_, story, [finish_attempt, timer](const Result<CatalogRecordPointer>& record) {
    timer->cancel();
    finish_attempt(record.has_value());
  });
}

}  // namespace storylog
