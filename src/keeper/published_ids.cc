#include "keeper/published_ids.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/callback_scope.h"

namespace storylog {
namespace {

class ShardPublishedIds final : public PublishedIds {
 public:
  explicit ShardPublishedIds(Runtime& runtime) : runtime_(runtime) {}

  void add_trimmed_id(IdFingerprint fingerprint, Timestamp /*timestamp*/) override {
    recent_ids_.insert(fingerprint.low);
  }
  void advance_trim_point(Timestamp published_through) override {
    trim_point_ = std::max(trim_point_, published_through);
  }
  void skip_trim_point(Timestamp published_through) override {
    has_gap_ = has_gap_ || published_through > Timestamp();
    advance_trim_point(published_through);
  }

  bool may_contain(std::string_view operation_id, IdFingerprint fingerprint) override {
    const std::optional<GeneratedId> id = parse_generated_id(operation_id);
    return has_gap_ || (id && id->time < trim_point_ + kMaxIdLead) || recent_ids_.contains(fingerprint.low);
  }

  void find_ids(std::vector<std::string> /*operation_ids*/,
                Callback<std::vector<std::optional<IdRecord>>> callback) override {
    runtime_.post_task(scope_.bind([callback] {
      callback(Error{ErrorCode::kUnavailable, "no merger serves id runs"});
    }));
  }

 private:
  Runtime& runtime_;
  Timestamp trim_point_;
  bool has_gap_ = false;
  boost::unordered_flat_set<uint64_t> recent_ids_;
  CallbackScope scope_;
};

}  // namespace

struct PublishedIdService::Implementation {
  Runtime& runtime;
};

PublishedIdService::PublishedIdService(const NodeContext& node, Session& /*session*/, uint64_t /*memory_quota_bytes*/)
    : implementation_(new Implementation{node.runtime}) {}

PublishedIdService::~PublishedIdService() = default;

std::unique_ptr<PublishedIds> PublishedIdService::create_published_ids(StoryId /*story*/, HashRange /*hash_range*/) {
  return std::make_unique<ShardPublishedIds>(implementation_->runtime);
}

}  // namespace storylog
