#include "metadata/prefix_watcher.h"

#include <utility>

#include "core/logging.h"

namespace storylog {

PrefixWatcher::PrefixWatcher(Runtime& runtime, MetadataStore& store, std::string prefix, Handlers handlers,
                             Revision known_revision)
    : runtime_(runtime),
      store_(store),
      prefix_(std::move(prefix)),
      handlers_(std::move(handlers)),
      revision_(known_revision),
      restart_timer_(runtime.create_timer()) {
  revision_ ? resume_watch() : list_keys();
}

void PrefixWatcher::list_keys() {
  store_.list_keys(prefix_, scope_.bind([this](Result<KeyListing> listing) {
    if (!listing) return schedule_restart(listing.error());
    revision_ = listing->revision;
    watch_keys();
    handlers_.on_listing(std::move(*listing));
  }));
}

void PrefixWatcher::watch_keys() {
  watch_ = store_.watch_keys(prefix_, revision_, [this](const Result<std::vector<KeyChange>>& changes) {
    if (!changes) return schedule_restart(changes.error());
    revision_ = changes->back().revision;
    handlers_.on_changes(*changes);
  });
}

// Unlike a watch, a read checks the store's guard, finds a working member and renews the authentication token.
void PrefixWatcher::resume_watch() {
  store_.get_key(prefix_, scope_.bind([this](const Result<std::optional<KeyValue>>& entry) {
    entry ? watch_keys() : schedule_restart(entry.error());
  }));
}

void PrefixWatcher::schedule_restart(const Error& error) {
  constexpr Duration kMinRestartDelay = 100ms;
  constexpr Duration kBackoffDuration = 5s;
  STORYLOG_LOG(kDebug, "watching prefix={:?} again after {}", prefix_, error);
  if (error.code == ErrorCode::kExpired) revision_ = {};
  // The jitter keeps all nodes from listing at once after an outage of the store.
  const Duration jitter(runtime_.generate_random() % (2 * kMinRestartDelay).count());
  const MonotonicTime now = runtime_.get_monotonic_time();
  const bool is_first_failure = now >= std::exchange(backoff_end_time_, now + kBackoffDuration);
  restart_timer_->start(
      is_first_failure && (revision_ || error.code == ErrorCode::kExpired) ? 0ms : kMinRestartDelay + jitter,
      [this] { revision_ ? resume_watch() : list_keys(); });
  watch_.reset();
}

}  // namespace storylog
