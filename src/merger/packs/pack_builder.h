#pragma once

#include <list>

#include "merger/summary/statistics_writer.h"
#include "merger/tiers.h"
#include "schema/pack_messages.h"

namespace storylog {

// Serves BuildPackRequest: verifies the sources, concatenates or lists them, and uploads the result.
class PackBuilder {
 public:
  PackBuilder(Tiers& tiers, StatisticsWriter& statistics);

 private:
  struct Build {
    BuildPackRequest request;
    Responder<BuildPackReply> responder;
    uint64_t size_bytes = 0;
    bool is_overtaking = false;            // It started before an earlier build.
    std::vector<EncodedSegment> segments;  // Indexed like the sources.
    BuildPackReply reply;
    SegmentListPointer kept_segments;  // Those of a permanent pack, for its statistics.
  };

  void enqueue_build(BuildPackRequest request, const Responder<BuildPackReply>& responder);
  void start_builds();
  void build_pack(Build& build);
  void build_streamed_pack(Build& build);
  void build_manifest(Build& build);
  void finish_build(Build& build, const Result<SegmentFileTable>& table);
  void remove_build(const Build& build);

  Tiers& tiers_;
  StatisticsWriter& statistics_;
  std::list<Build> queued_builds_;
  std::list<Build> running_builds_;
  uint64_t running_bytes_ = 0;
};

}  // namespace storylog
