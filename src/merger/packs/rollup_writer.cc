#include "merger/packs/rollup_writer.h"

#include "core/coverage.h"
#include "merger/files/prefix_rollup.h"

namespace storylog {
namespace {

constexpr size_t kMaxQueuedBuildCount = 1024;

}  // namespace

RollupWriter::RollupWriter(Tiers& tiers, ScanPool& scans) : tiers_(tiers), scans_(scans) {}

void RollupWriter::review_pack(const ListedPack& pack, const CatalogRecordPointer& record) {
  review_prefix_rollup(pack, *record);
  if (pack.name.level == 0) return;
  const ObjectInfo* object = pack.find_object(kRollupSuffix);
  const bool has_expired_events = pack.name.start < record->expired_through;
  if (object != nullptr && (has_expired_events || object->size_bytes < kRollupHeaderBytes))
    return tiers_.archive.delete_derived_object(object->key);
  if (object != nullptr || has_expired_events || builds_.get_requests().size() >= kMaxQueuedBuildCount) return;
  const auto start_build = [this, name = pack.name, record](const Callback<void>& callback) {
    tiers_.runtime.post_task([=, this] {
      tiers_.locator.find_pack(name, record->extents, [this, callback](const Result<Extent>& manifest) {
        manifest ? start_rollup({*manifest, callback}) : callback(manifest.error());
      });
    });
  };
  builds_.join_request({pack.name.file, false}, start_build, {});
}

void RollupWriter::review_prefix_rollup(const ListedPack& pack, const CatalogRecord& record) {
  const Extent* extent = find_prefix_rollup_pack(record, tiers_.options.collect_interval);
  const bool needs_object = extent != nullptr && extent->file == pack.name.file;
  const ObjectInfo* object = pack.find_object(kPrefixRollupSuffix);
  if (object != nullptr && (!needs_object || object->size_bytes < kMinPrefixRollupBytes))
    return tiers_.archive.delete_derived_object(object->key);
  if (object != nullptr || !needs_object || builds_.get_requests().size() >= kMaxQueuedBuildCount) return;
  const auto start_build = [this, extent = *extent,
                            start = record.extents.front().start](const Callback<void>& callback) {
    read_events({extent, callback, /*is_prefix=*/true}, {start});
  };
  builds_.join_request({pack.name.file, true}, start_build, {});
}

void RollupWriter::start_rollup(const Build& build) {
  const auto on_loaded = [this, build](const Result<SegmentLocator::ManifestPointer>& manifest) {
    if (!manifest) return build.callback(manifest.error());
    // A plan uses no rollup of a manifest without a run table, which has a lost range or very many runs.
    (*manifest)->run_table.empty() ? upload_rollup(build) : read_events(build, {build.pack.start});
  };
  tiers_.locator.load_manifest(build.pack.pack_story, build.pack, on_loaded);
}

void RollupWriter::read_events(const Build& build, const StoryPosition& position) {
  const bool is_oversized =
      build.is_prefix ? build.encoder->get_record_bytes() > kMaxPrefixRollupRecordBytes : build.encoder->is_oversized();
  if (position.timestamp >= build.pack.end || is_oversized) return upload_rollup(build);
  const ReadTierRequest request{.story = build.pack.pack_story,
                                .position = position,
                                .end = build.pack.end,
                                .selection = {SelectionMode::kLatest}};
  scans_.read_page(request, [this, build, position](const Result<TierPage>& page) {
    if (!page) return build.callback(page.error());
    if (page->next_position <= position) return build.callback(Error{ErrorCode::kUnavailable, "the scan has stalled"});
    build.encoder->add_records(page->records.view());
    read_events(build, page->next_position);
  });
}

void RollupWriter::upload_rollup(const Build& build) {
  const auto upload = [pack = build.pack, encoder = build.encoder, is_prefix = build.is_prefix](ObjectStore& store) {
    if (is_prefix)
      return store.put_object(make_pack_key(pack, kPrefixRollupSuffix), encode_prefix_rollup(encoder->get_records()));
    return store.put_object(make_pack_key(pack, kRollupSuffix), encoder->encode_object(pack));
  };
  tiers_.archive.run_maintenance_job<void>(upload, [this, build](const Result<void>& uploaded) {
    if (uploaded) STORYLOG_COVER("merger.rollup_written");
    scans_.get_rollups().forget_rollup(build.pack);
    scans_.get_prefix_rollups().forget_rollup(build.pack);
    build.callback(uploaded);
  });
}

}  // namespace storylog
