#include "merger/summary/statistics_writer.h"

#include "core/coverage.h"
#include "merger/summary/statistics_encoder.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kBuildConcurrency = 2;
constexpr size_t kMaxQueuedBuildCount = 1024;
constexpr uint64_t kMaxAddedBytes = 256 * kMiB;
constexpr size_t kChildConcurrency = 4;

// With thousands of active runs, the statistics of a pack have a fifth of its size, and those of its manifest not much
// more.
bool is_worth_keeping(const Extent& child, const std::string& object) {
  return child.level > 0 || object.size() <= std::max(child.bytes.size_bytes / 20, kStatisticsPrefixBytes);
}

}  // namespace

StatisticsWriter::StatisticsWriter(Tiers& tiers, StatisticsReader& reader)
    : tiers_(tiers),
      reader_(reader),
      builds_(kBuildConcurrency),
      pool_(tiers.runtime.create_worker_pool("statistics", kBuildConcurrency)) {
  pool_->lower_priority();
}

void StatisticsWriter::add_pack(const Extent& pack, SegmentListPointer segments) {
  if (!has_stored_statistics(pack) || pack.is_lost || added_bytes_ + pack.bytes.size_bytes > kMaxAddedBytes) return;
  added_bytes_ += pack.bytes.size_bytes;
  pool_->compute_result([pack, segments = std::move(segments),
                         budget = tiers_.memory] { return encode_pack_statistics(pack, *segments, budget); },
                        [this, pack](Result<std::string> object) {
                          added_bytes_ -= pack.bytes.size_bytes;
                          upload_statistics(
                              pack, [](const Result<void>& /*uploaded*/) {}, std::move(object));
                        });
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
  // The build of a manifest takes care of its packs.
  if (listed.level == 0 && std::ranges::count(record->extents, listed.file, &Extent::file) == 0) return true;
  const auto start_build = [this, listed, record](const Callback<void>& callback) {
    tiers_.locator.find_pack(listed, record->extents, [this, callback](const Result<Extent>& extent) {
      extent ? write_statistics(*extent, callback)
             : post_result(tiers_.runtime, callback, Result<void>(extent.error()));
    });
  };
  if (builds_.get_requests().size() < kMaxQueuedBuildCount) builds_.join_request(listed.file, start_build, {});
  return false;
}

void StatisticsWriter::write_statistics(const Extent& pack, const Callback<void>& callback) {
  if (pack.level == 0 || !pack.excludes_loss)
    return derive_statistics(pack, std::bind_front(&StatisticsWriter::upload_statistics, this, pack, callback));
  tiers_.locator.load_manifest(
      pack.pack_story, pack, [this, pack, callback](const Result<SegmentLocator::ManifestPointer>& manifest) {
        if (!manifest) return post_result(tiers_.runtime, callback, Result<void>(manifest.error()));
        std::vector<Extent> children = (*manifest)->extents;
        std::erase_if(children,
                      [](const Extent& extent) { return !extent.file || extent.empty_through >= extent.end; });
        const auto objects = std::make_shared<std::vector<std::string>>(children.size());
        const auto load_object = [this, children, objects](size_t index, const Callback<void>& on_done) {
          load_child(children[index], [objects, index, on_done](Result<std::string> object) {
            if (object) (*objects)[index] = std::move(*object);
            on_done(object ? Result<void>() : object.error());
          });
        };
        run_operations(tiers_.runtime, children.size(), kChildConcurrency, load_object,
                       [=, this](const Result<void>& loaded) {
                         loaded ? join_children(pack, children, objects, callback) : callback(loaded.error());
                       });
      });
}

void StatisticsWriter::derive_statistics(const Extent& pack, const Callback<std::string>& callback) {
  // Only an oversized row group, which has no statistics, makes a pack exceed kMaxResidentBytes.
  if (pack.is_lost || pack.level > 0 || !pack.is_pack() || pack.bytes.size_bytes > kMaxResidentBytes)
    return post_result(tiers_.runtime, callback, encode_omitted_statistics(pack));
  tiers_.fetcher.fetch_segment(pack.pack_story, pack, [this, pack, callback](Result<EncodedSegment> segment) {
    if (!segment) return callback(segment.error());
    pool_->compute_result(
        [pack, segment = std::move(*segment), budget = tiers_.memory] {
          return encode_pack_statistics(pack, {&segment, 1}, budget);
        },
        callback);
  });
}

void StatisticsWriter::load_child(const Extent& child, const Callback<std::string>& callback) {
  if (!has_stored_statistics(child)) return derive_statistics(child, callback);
  reader_.read_object(child, [this, child, callback](Result<std::string> stored) {
    if (stored || child.level > 0 || is_retryable(stored.error().code)) return callback(std::move(stored));
    derive_statistics(child, [this, child, callback](Result<std::string> object) {
      if (object && is_worth_keeping(child, *object))
        upload_statistics(
            child, [](const Result<void>& /*uploaded*/) {}, object);
      callback(std::move(object));
    });
  });
}

void StatisticsWriter::join_children(const Extent& manifest, const std::vector<Extent>& children,
                                     const std::shared_ptr<std::vector<std::string>>& objects,
                                     const Callback<void>& callback) {
  const Callback<void> on_uploaded = [this, children, objects, callback](const Result<void>& uploaded) {
    for (size_t index = 0; uploaded && index < children.size(); ++index) {
      if (has_stored_statistics(children[index]) && !is_worth_keeping(children[index], (*objects)[index]))
        tiers_.archive.delete_derived_object(make_pack_key(children[index], kStatisticsSuffix));
    }
    callback(uploaded);
  };
  const auto on_joined = [this, manifest, children, on_uploaded, callback](Result<std::string> object) {
    // The error does not tell which of the children is damaged.
    for (const Extent& child : children) {
      if (!object && has_stored_statistics(child)) reader_.report_failure(child, object.error());
    }
    const bool replaces_children = object && !decode_statistics_index(manifest, *object)->is_omitted;
    upload_statistics(manifest, replaces_children ? on_uploaded : callback, std::move(object));
  };
  pool_->compute_result(
      [=, budget = tiers_.memory] { return encode_manifest_statistics(manifest, children, *objects, budget); },
      on_joined);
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
