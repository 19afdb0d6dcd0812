#include "merger/read/record_refresher.h"

#include "core/coverage.h"
#include "schema/mirror_messages.h"

namespace storylog {
namespace {

constexpr Duration kMirrorDelay = 100ms;
constexpr Duration kMirrorTimeout = 2s;

// Ends with the first success, or with the failure of both sources.
class RecordRefresh : public std::enable_shared_from_this<RecordRefresh> {
 public:
  RecordRefresh(Tiers& tiers, StoryId story, Callback<CatalogRecordPointer> callback)
      : tiers_(tiers), story_(story), callback_(std::move(callback)) {}

  void read_store() {
    mirror_timer_->start(kMirrorDelay, [this] { read_mirror(); });
    tiers_.catalog.read_record(
        story_, Freshness::kCurrent,
        [self = shared_from_this()](const Result<CatalogRecordPointer>& record) { self->handle_store_result(record); });
  }

 private:
  void handle_store_result(const Result<CatalogRecordPointer>& record) {
    mirror_timer_->cancel();
    if (record || !is_retryable(record.error().code) || has_mirror_failed_) return finish_refresh(record);
    store_error_ = record.error();
    read_mirror();
  }

  void read_mirror() {
    if (std::exchange(has_asked_mirror_, true)) return;
    const ReadMirroredCatalogRequest request{tiers_.metadata_generation, story_, tiers_.self.name,
                                             tiers_.self.incarnation};
    tiers_.session.call_coordinator(request, kMirrorTimeout,
                                    std::bind_front(&RecordRefresh::handle_mirror_reply, shared_from_this()));
  }

  void handle_mirror_reply(const Result<ReadMirroredCatalogReply>& reply) {
    if (!callback_) return;
    if (reply) {
      KeyListing listing;
      for (const auto& [key, value] : reply->values) listing.entries.push_back({key, value});
      if (const Result<CatalogVersion> version = decode_catalog_listing(story_, listing)) {
        STORYLOG_COVER("merger.catalog_read_from_mirror");
        tiers_.catalog.cache_mirrored_record(story_, version->record, reply->revision);
        return finish_refresh(tiers_.catalog.find_newest_record(story_));
      }
    }
    has_mirror_failed_ = true;
    if (store_error_) finish_refresh(*store_error_);
  }

  void finish_refresh(const Result<CatalogRecordPointer>& record) {
    if (callback_) std::exchange(callback_, {})(record);
  }

  Tiers& tiers_;
  const StoryId story_;
  Callback<CatalogRecordPointer> callback_;
  const std::unique_ptr<Timer> mirror_timer_ = tiers_.runtime.create_timer();
  std::optional<Error> store_error_;
  bool has_asked_mirror_ = false;
  bool has_mirror_failed_ = false;
};

}  // namespace

void refresh_catalog_record(Tiers& tiers, StoryId story, Callback<CatalogRecordPointer> callback) {
  std::make_shared<RecordRefresh>(tiers, story, std::move(callback))->read_store();
}

}  // namespace storylog
