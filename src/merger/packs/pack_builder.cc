#include "merger/packs/pack_builder.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/files/segment_streaming.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/run_table.h"

namespace storylog {
namespace {

constexpr size_t kMaxQueuedBuildCount = 32;
constexpr size_t kMaxRunningBuildCount = 16;
// Of the sources, unless one build exceeds it alone. A build needs up to three times their size in memory.
constexpr uint64_t kMaxRunningBytes = 160 * kMiB;
// Of the builds that have overtaken another. These never keep a build from starting, however large it is.
constexpr uint64_t kMaxOvertakingBytes = 32 * kMiB;
constexpr size_t kFetchConcurrency = 8;

bool is_valid(const PackPlan& plan) {
  if (plan.sources.empty() || plan.generation == 0 || plan.sources.front().start < Timestamp()) return false;
  Timestamp start = plan.sources.front().start;
  return std::ranges::all_of(plan.sources, [&](const Extent& source) {
    const bool can_be_copied = source.file && source.level == 0 && source.is_lost == plan.sources.front().is_lost;
    return std::exchange(start, source.end) == source.start && source.start < source.end &&
           (plan.is_manifest ? source.level < UINT8_MAX : can_be_copied);
  });
}

// Yields the run table of all extents, or an empty string if one is lost or cannot supply its own.
void merge_run_tables(Tiers& tiers, const Manifest& manifest, const std::function<void(std::string)>& callback) {
  if (std::ranges::any_of(manifest.extents, &Extent::is_lost))
    return tiers.runtime.post_task([callback] { callback({}); });
  const auto tables = std::make_shared<std::vector<std::string>>();
  const auto load_table = [&tiers, manifest, tables](size_t index, const Callback<void>& on_done) {
    const auto on_loaded = [tables, on_done](const Result<std::string>& table) {
      if (!table) return on_done(table.error());
      tables->push_back(*table);
      on_done({});
    };
    const Extent& extent = manifest.extents[index];
    if (extent.level == 0) return tiers.run_tables.load_table(manifest.story, extent, extent.end, on_loaded);
    tiers.locator.load_manifest(manifest.story, extent,
                                [on_loaded](const Result<SegmentLocator::ManifestPointer>& child) {
                                  child ? on_loaded((*child)->run_table) : on_loaded(child.error());
                                });
  };
  run_operations(tiers.runtime, manifest.extents.size(), kFetchConcurrency, load_table,
                 [=, &tiers](const Result<void>& loaded) {
                   if (!loaded || std::ranges::any_of(*tables, &std::string::empty)) return callback({});
                   tiers.run_tables.merge_tables(std::move(*tables), {}, [callback](const Result<std::string>& table) {
                     callback(table && can_store_run_table(*table) ? *table : "");
                   });
                 });
}

}  // namespace

PackBuilder::PackBuilder(Tiers& tiers, StatisticsWriter& statistics) : tiers_(tiers), statistics_(statistics) {
  tiers.server.register_handler<BuildPackRequest>(std::bind_front(&PackBuilder::enqueue_build, this));
}

void PackBuilder::enqueue_build(BuildPackRequest request, const Responder<BuildPackReply>& responder) {
  if (!is_valid(request.plan))
    return responder.send_error({ErrorCode::kInvalidArgument, "the sources are not contiguous segments of one kind"});
  if (!tiers_.archive.get_status()) return responder.send_error(tiers_.archive.get_status().error());
  if (queued_builds_.size() >= kMaxQueuedBuildCount)
    return responder.send_error(make_error(ErrorCode::kOverloaded, "{} packs are queued", queued_builds_.size()));
  uint64_t size_bytes = 0;
  for (const Extent& source : request.plan.sources)
    size_bytes += request.plan.is_manifest ? 0 : source.bytes.size_bytes;
  if (request.plan.sources.size() == 1) size_bytes = std::min(size_bytes, kMaxResidentBytes);  // More are streamed.
  queued_builds_.push_back({std::move(request), responder, size_bytes});
  start_builds();
}

// Small builds overtake large ones, which have longer timeouts.
void PackBuilder::start_builds() {
  uint64_t overtaking_bytes = 0;
  for (const Build& build : running_builds_) overtaking_bytes += build.is_overtaking ? build.size_bytes : 0;
  for (auto next = queued_builds_.begin();
       next != queued_builds_.end() && running_builds_.size() < kMaxRunningBuildCount;) {
    const auto build = next++;
    const bool fits = running_bytes_ + build->size_bytes <= kMaxRunningBytes;
    build->is_overtaking = build != queued_builds_.begin();
    if (build->is_overtaking ? !fits || overtaking_bytes + build->size_bytes > kMaxOvertakingBytes
                             : !fits && running_bytes_ > overtaking_bytes)
      continue;
    if (build->is_overtaking) overtaking_bytes += build->size_bytes;
    running_builds_.splice(running_builds_.end(), queued_builds_, build);
    running_bytes_ += build->size_bytes;
    build->request.plan.is_manifest ? build_manifest(*build) : build_pack(*build);
  }
}

void PackBuilder::build_pack(Build& build) {
  const std::vector<Extent>& sources = build.request.plan.sources;
  if (sources.size() == 1 && needs_streaming(tiers_.options, sources.front())) return build_streamed_pack(build);
  build.segments.resize(sources.size());
  const auto fetch_source = [this, &build, &sources](size_t index, const Task& on_done) {
    const auto on_fetched = [&build, &sources, index, on_done](Result<EncodedSegment> segment) {
      if (segment) {
        build.segments[index] = std::move(*segment);
        return on_done();
      }
      if (build.reply.unreadable_sources.empty())
        STORYLOG_LOG(kWarning, "cannot pack a range of story {:?}: {}", build.request.story.path, segment.error());
      build.reply.unreadable_sources.push_back(sources[index]);
      on_done();
    };
    tiers_.fetcher.fetch_segment(build.request.story.id, sources[index], on_fetched);
  };
  run_concurrent_loop(tiers_.runtime, sources.size(), kFetchConcurrency, fetch_source, [this, &build] {
    if (!build.reply.unreadable_sources.empty()) {
      build.responder.send_reply(build.reply);
      return remove_build(build);
    }
    STORYLOG_COVER("merger.pack_sources_read");
    if (build.request.plan.generation == kPermanentGeneration)
      build.kept_segments = std::make_shared<const std::vector<EncodedSegment>>(std::exchange(build.segments, {}));
    auto encode = [request = build.request, segments = std::move(build.segments),
                   kept = build.kept_segments](SegmentFileId file) mutable {
      if (kept) segments = *kept;
      return encode_pack(request.story, request.plan.sources, std::move(segments), request.plan.generation, file,
                         request.abandoned_ranges);
    };
    tiers_.uploads.upload_file(std::move(encode), std::bind_front(&PackBuilder::finish_build, this, std::ref(build)));
  });
}

void PackBuilder::build_streamed_pack(Build& build) {
  const BuildPackRequest& request = build.request;
  const auto on_fetched = [this, &build, request](Result<StreamedSegment> segment) {
    if (!segment) {
      STORYLOG_LOG(kWarning, "cannot pack a range of story {:?}: {}", request.story.path, segment.error());
      build.responder.send_reply({.unreadable_sources = request.plan.sources});
      return remove_build(build);
    }
    STORYLOG_COVER("merger.pack_sources_read");
    auto encode = [request, segment = std::move(*segment)](SegmentFileId file) {
      return encode_pack(request.story, request.plan.sources, {segment.rest}, request.plan.generation, file,
                         request.abandoned_ranges, segment.prefix);
    };
    tiers_.uploads.upload_file(std::move(encode), std::bind_front(&PackBuilder::finish_build, this, std::ref(build)));
  };
  fetch_streamed_segment(tiers_, request.story.id, request.plan.sources.front(), on_fetched);
}

void PackBuilder::build_manifest(Build& build) {
  const Manifest manifest{build.request.story.id, build.request.plan.sources};
  merge_run_tables(tiers_, manifest, [this, &build, manifest](std::string run_table) {
    STORYLOG_COVER("merger.manifest_built");
    tiers_.uploads.upload_file(
        std::bind_front(encode_manifest_pack, Manifest{manifest.story, manifest.extents, std::move(run_table)}),
        std::bind_front(&PackBuilder::finish_build, this, std::ref(build)));
  });
}

void PackBuilder::finish_build(Build& build, const Result<SegmentFileTable>& table) {
  table ? build.responder.send_reply({table->entries.front().extent}) : build.responder.send_error(table.error());
  if (table && build.kept_segments) statistics_.add_pack(table->entries.front().extent, build.kept_segments);
  remove_build(build);
}

void PackBuilder::remove_build(const Build& build) {
  running_bytes_ -= build.size_bytes;
  running_builds_.remove_if([&](const Build& other) { return &other == &build; });
  start_builds();
}

}  // namespace storylog
