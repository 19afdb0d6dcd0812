#pragma once

#include "merger/maintenance/archive_scrubber.h"
#include "merger/read/empty_tail_probe.h"
#include "merger/read/loss_monitor.h"
#include "merger/read/page_request_table.h"
#include "merger/read/record_validator.h"

namespace storylog {

// Serves ReadTierRequest and GetWatermarksRequest.
class TierReadService {
 public:
  TierReadService(Tiers& tiers, ScanPool& scans, LossMonitor& losses, ArchiveScrubber& scrubber);

 private:
  void read_tier(const ReadTierRequest& request, const Responder<ReadTierReply>& responder);
  void read_summary(ReadTierRequest request, const Responder<ReadTierReply>& responder, bool is_record_recent);
  void send_page(const ReadTierRequest& request, const Result<TierPage>& page,
                 const Responder<ReadTierReply>& responder);
  void read_empty_tail(const ReadTierRequest& request, const ReadTierReply& reply,
                       const Responder<ReadTierReply>& responder);
  void report_watermarks(const GetWatermarksRequest& request, const Responder<TierWatermarks>& responder);
  TierWatermarks get_watermarks(const CatalogRecord& record) const;

  Tiers& tiers_;
  LossMonitor& losses_;
  PageRequestTable requests_;
  ArchiveScrubber& scrubber_;
  EmptyTailProbe tail_probe_;
  RecordValidator record_validator_;
};

}  // namespace storylog
