#include "merger/ids/old_id_file_collector.h"

#include "merger/ids/id_notifier.h"
#include "runtime/concurrent_loop.h"
#include "storage/object_store/directory_object_store.h"

namespace storylog {
namespace {

// Followed by the story id, it names an empty object for each story that has id files.
constexpr std::string_view kStoryKeyPrefix = "ids-v1/stories/";

Result<void> delete_id_files(const std::string& story_key, ObjectStore& store) {
  const auto objects = store.list_objects(fmt::format("ids-v1/{}/", story_key.substr(kStoryKeyPrefix.size())));
  if (!objects) return objects.error();
  for (const ObjectInfo& object : *objects) {
    if (auto deleted = store.delete_object(object.key); !deleted) return deleted;
  }
  return store.delete_object(story_key);
}

}  // namespace

OldIdFileCollector::OldIdFileCollector(Tiers& tiers)
    : tiers_(tiers),
      local_store_(create_directory_object_store(tiers.runtime.get_file_system(), tiers.data_directory,
                                                 tiers.self.incarnation.value)),
      local_pool_(tiers.runtime.create_worker_pool("id-collect", 1)) {
  schedule_pass();
}

template <typename T>
void OldIdFileCollector::run_job(std::function<Result<T>(ObjectStore&)> job, Callback<T> callback) {
  if (tiers_.archive.is_configured()) return tiers_.archive.run_maintenance_job<T>(std::move(job), std::move(callback));
  local_pool_->compute_result([this, job = std::move(job)] { return job(*local_store_); }, std::move(callback));
}

// No merger writes such files any more, so the passes end with the first empty listing.
void OldIdFileCollector::schedule_pass() {
  const auto on_listed = [this](const Result<std::vector<ObjectInfo>>& stories) {
    if (!stories) return schedule_pass();
    if (stories->empty()) return;
    run_concurrent_loop(
        tiers_.runtime, stories->size(), 1,
        [this, stories](size_t index, const Task& on_done) { collect_story((*stories)[index].key, on_done); },
        [this] { schedule_pass(); });
  };
  tiers_.session.schedule_task(tiers_.options.collect_interval, [this, on_listed] {
    run_job<std::vector<ObjectInfo>>(
        [](ObjectStore& store) { return store.list_objects(std::string(kStoryKeyPrefix)); }, on_listed);
  });
}

void OldIdFileCollector::collect_story(const std::string& story_key, const Task& on_done) {
  const StoryId story = parse_story_id_suffix(story_key);
  if (story_key != fmt::format("{}{:016x}", kStoryKeyPrefix, story)) return on_done();
  if (tiers_.archive.is_configured() && !tiers_.directory.is_assigned_to_self(story.value)) return on_done();
  tiers_.catalog.read_record(story, Freshness::kCached, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return on_done();
    notify_id_holders(tiers_, list_id_slices(story, (*record)->id_slice_bits), {{story, *record}},
                      [=, this](const IndexIdsReply& reply) {
                        if (!reply.is_complete) return on_done();
                        run_job<void>(std::bind_front(delete_id_files, story_key),
                                      [on_done](const Result<void>& /*deleted*/) { on_done(); });
                      });
  });
}

}  // namespace storylog
