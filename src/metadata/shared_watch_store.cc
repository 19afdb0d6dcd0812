#include "metadata/shared_watch_store.h"

#include "core/logging.h"

namespace storylog {

struct SharedWatchStore::PrefixWatch final : MetadataWatch {
  PrefixWatch(SharedWatchStore& owner, Revision revision, Callback<std::vector<KeyChange>> callback)
      : owner(owner), revision(revision), callback(std::move(callback)) {
    STORYLOG_CHECK(owner.prefix_watch_ == nullptr, "prefix={:?} is already watched", owner.shared_prefix_);
    owner.prefix_watch_ = this;
  }
  ~PrefixWatch() override {
    if (owner.prefix_watch_ == this) owner.prefix_watch_ = nullptr;
  }

  void deliver_changes(Result<std::vector<KeyChange>> changes) {
    if (changes) {
      revision = changes->back().revision;
    } else {
      owner.prefix_watch_ = nullptr;
    }
    const auto on_changes = callback;  // The call may destroy the watch.
    on_changes(std::move(changes));
  }

  SharedWatchStore& owner;
  Revision revision;  // Every change through it has been delivered.
  const Callback<std::vector<KeyChange>> callback;
  std::unique_ptr<MetadataWatch> own_stream;  // Null once the watch of all keys feeds this one.
};

std::unique_ptr<MetadataWatch> SharedWatchStore::watch_keys(const std::string& prefix, Revision revision,
                                                            Callback<std::vector<KeyChange>> callback) {
  if (prefix == shared_prefix_) {
    auto watch = std::make_unique<PrefixWatch>(*this, revision, std::move(callback));
    watch->own_stream =
        store_.watch_keys(prefix, revision, std::bind_front(&SharedWatchStore::handle_own_changes, this));
    return watch;
  }
  if (!prefix.empty()) return store_.watch_keys(prefix, revision, std::move(callback));
  STORYLOG_CHECK(!shared_revision_.has_value(), "all keys are already watched");
  shared_revision_ = revision;
  return store_.watch_keys(prefix, revision,
                           [this, callback = std::move(callback)](Result<std::vector<KeyChange>> changes) {
                             share_changes(changes);
                             callback(std::move(changes));
                           });
}

void SharedWatchStore::handle_own_changes(Result<std::vector<KeyChange>> changes) {
  if (changes && shared_revision_ && changes->back().revision >= *shared_revision_) prefix_watch_->own_stream.reset();
  prefix_watch_->deliver_changes(std::move(changes));
}

void SharedWatchStore::share_changes(const Result<std::vector<KeyChange>>& changes) {
  // Whichever stream is faster ends the own one.
  const bool has_caught_up = prefix_watch_ != nullptr && prefix_watch_->revision >= shared_revision_.value();
  if (has_caught_up) prefix_watch_->own_stream.reset();
  if (!changes) {
    shared_revision_.reset();
    if (has_caught_up) prefix_watch_->deliver_changes(Error{ErrorCode::kUnavailable, changes.error().message});
    return;
  }
  std::vector<KeyChange> new_changes;
  for (const KeyChange& change : *changes) {
    if (!change.key.starts_with(shared_prefix_)) continue;
    shared_revision_ = change.revision;
    if (has_caught_up && change.revision > prefix_watch_->revision) new_changes.push_back(change);
  }
  if (has_caught_up && !new_changes.empty()) prefix_watch_->deliver_changes(std::move(new_changes));
}

}  // namespace storylog
