#include "merger/summary/statistics_writer.h"

#include "core/coverage.h"
#include "merger/summary/statistics_encoder.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kBuildConcurrency = 2;
constexpr size_t kMaxQueuedBuildCount = 1024;
constexpr size_t kChildConcurrency = 8;

}  // namespace

StatisticsWriter::StatisticsWriter(Tiers& tiers, StatisticsReader& reader)
    : tiers_(tiers),
      reader_(reader),
      builds_(kBuildConcurrency),
      pool_(tiers.runtime.create_worker_pool("statistics", kBuildConcurrency)) {
  pool_->lower_priority();
}

bool StatisticsWriter::review_pack(const ListedPack& pack, const CatalogRecordPointer& record) {
  const ObjectInfo* object = pack.find_object(kStatisticsSuffix);
  const bool has_expired_events = pack.name.start < record->expired_through;
  if (object != nullptr && (has_expired_events || object->size_bytes < kStatisticsPrefixBytes)) {
    tiers_.archive.delete_derived_object(object->key);
    return has_expired_events;
  }
  Extent listed = pack.name;
  if (const ObjectInfo* content = pack.find_object()) listed.bytes.size_bytes = content->size_bytes;
  if (object != nullptr || has_expired_events || !has_stored_statistics(listed)) return true;
  const auto start_build = [this, listed, record](const Callback<void>& callback) {
    const auto on_found = [this, callback](const Result<Extent>& extent) {
      if (!extent) return post_result(tiers_.runtime, callback, Result<void>(extent.error()));
      derive_statistics(*extent, std::bind_front(&StatisticsWriter::upload_statistics, this, *extent, callback));
    };
    tiers_.locator.find_pack(listed, record->extents, on_found);
  };
  if (builds_.get_requests().size() < kMaxQueuedBuildCount) builds_.join_request(listed.file, start_build, {});
  return false;
}

void StatisticsWriter::derive_statistics(const Extent& pack, const Callback<std::string>& callback) {
  if (pack.is_lost || (pack.level > 0 && !pack.excludes_loss) || !pack.is_pack())
    return post_result(tiers_.runtime, callback, encode_omitted_statistics(pack));
  if (pack.level > 0) {
    return tiers_.locator.load_manifest(
        pack.pack_story, pack, [this, pack, callback](const Result<SegmentLocator::ManifestPointer>& manifest) {
          manifest ? join_statistics(pack, (*manifest)->extents, callback) : callback(manifest.error());
        });
  }
  tiers_.fetcher.fetch_segment(pack.pack_story, pack, [this, pack, callback](Result<EncodedSegment> segment) {
    if (!segment) return callback(segment.error());
    pool_->compute_result([pack, segment = std::move(*segment)] { return encode_pack_statistics(pack, segment); },
                          callback);
  });
}

void StatisticsWriter::join_statistics(const Extent& manifest, std::vector<Extent> extents,
                                       const Callback<std::string>& callback) {
  std::erase_if(extents, [](const Extent& extent) { return !extent.file || extent.empty_through >= extent.end; });
  const auto objects = std::make_shared<std::vector<std::string>>(extents.size());
  const auto load_child = [this, extents, objects](size_t index, const Callback<void>& on_done) {
    const auto on_loaded = [objects, index, on_done](Result<std::string> object) {
      if (object) (*objects)[index] = std::move(*object);
      on_done(object ? Result<void>() : object.error());
    };
    const Extent& child = extents[index];
    has_stored_statistics(child) ? reader_.read_object(child, on_loaded) : derive_statistics(child, on_loaded);
  };
  run_operations(tiers_.runtime, extents.size(), kChildConcurrency, load_child, [=, this](const Result<void>& loaded) {
    if (!loaded) return callback(loaded.error());
    const auto on_joined = [this, extents, callback](Result<std::string> object) {
      // The error does not tell which of the children is damaged.
      for (const Extent& child : extents) {
        if (!object && has_stored_statistics(child)) reader_.report_failure(child, object.error());
      }
      callback(std::move(object));
    };
    pool_->compute_result([=] { return encode_manifest_statistics(manifest, extents, *objects); }, on_joined);
  });
}

void StatisticsWriter::upload_statistics(const Extent& pack, const Callback<void>& callback,
                                         Result<std::string> object) {
  if (!object) return callback(object.error());
  auto upload = [key = make_pack_key(pack, kStatisticsSuffix), object = std::move(*object)](ObjectStore& store) {
    return store.put_object(key, object);
  };
  tiers_.archive.run_maintenance_job<void>(std::move(upload), [this, pack, callback](const Result<void>& uploaded) {
    if (uploaded) STORYLOG_COVER("merger.statistics_written");
    reader_.forget_statistics(pack);
    callback(uploaded);
  });
}

}  // namespace storylog
