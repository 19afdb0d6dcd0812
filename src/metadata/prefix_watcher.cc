#include "metadata/prefix_watcher.h"

#include <utility>

#include "core/logging.h"

namespace storylog {

PrefixWatcher::PrefixWatcher(Runtime& runtime, MetadataStore& store, std::string prefix, Handlers handlers)
    : runtime_(runtime),
      store_(store),
      prefix_(std::move(prefix)),
      handlers_(std::move(handlers)),
      restart_timer_(runtime.create_timer()) {
  list_keys();
}

void PrefixWatcher::list_keys() {
  store_.list_keys(prefix_, scope_.bind([this](const Result<KeyListing>& listing) {
    if (!listing) return schedule_restart(listing.error());
    watch_keys(listing->revision);
    handlers_.on_listing(*listing);
  }));
}

void PrefixWatcher::watch_keys(Revision revision) {
  watch_ = store_.watch_keys(prefix_, revision, [this](const Result<std::vector<KeyChange>>& changes) {
    changes ? handlers_.on_changes(*changes) : schedule_restart(changes.error());
  });
}

void PrefixWatcher::schedule_restart(const Error& error) {
  constexpr Duration kMinRestartDelay = 100ms;
  STORYLOG_LOG(kDebug, "listing prefix={:?} again after {}", prefix_, error);
  // The jitter keeps all nodes from listing at once after an outage of the store.
  const Duration jitter(runtime_.generate_random() % (2 * kMinRestartDelay).count());
  restart_timer_->start(kMinRestartDelay + jitter, [this] { list_keys(); });
  watch_.reset();
}

}  // namespace storylog
