#include "merger/packs/rollup_writer.h"

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr size_t kMaxQueuedBuildCount = 1024;

}  // namespace

RollupWriter::RollupWriter(Tiers& tiers, ScanPool& scans) : tiers_(tiers), scans_(scans) {}

void RollupWriter::review_pack(const ListedPack& pack, const CatalogRecordPointer& record) {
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
  builds_.join_request(pack.name.file, start_build, {});
}

void RollupWriter::start_rollup(const Build& build) {
  const auto on_loaded = [this, build](const Result<SegmentLocator::ManifestPointer>& manifest) {
    if (!manifest) return build.callback(manifest.error());
    // A plan uses no rollup of a manifest without a run table, which has a lost range or very many runs.
    (*manifest)->run_table.empty() ? upload_rollup(build) : read_events(build, {build.manifest.start});
  };
  tiers_.locator.load_manifest(build.manifest.pack_story, build.manifest, on_loaded);
}

void RollupWriter::read_events(const Build& build, const StoryPosition& position) {
  if (position.timestamp >= build.manifest.end || build.encoder->is_oversized()) return upload_rollup(build);
  const ReadTierRequest request{.story = build.manifest.pack_story,
                                .position = position,
                                .end = build.manifest.end,
                                .selection = {SelectionMode::kLatest}};
  scans_.read_page(request, [this, build, position](const Result<TierPage>& page) {
    if (!page) return build.callback(page.error());
    if (page->next_position <= position) return build.callback(Error{ErrorCode::kUnavailable, "the scan has stalled"});
    build.encoder->add_records(page->records.view());
    read_events(build, page->next_position);
  });
}

void RollupWriter::upload_rollup(const Build& build) {
  const auto upload = [manifest = build.manifest, encoder = build.encoder](ObjectStore& store) {
    return store.put_object(make_pack_key(manifest, kRollupSuffix), encoder->encode_object(manifest));
  };
  tiers_.archive.run_maintenance_job<void>(upload, [this, build](const Result<void>& uploaded) {
    if (uploaded) STORYLOG_COVER("merger.rollup_written");
    scans_.get_rollups().forget_rollup(build.manifest);
    build.callback(uploaded);
  });
}

}  // namespace storylog
