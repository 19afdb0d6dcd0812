#pragma once

#include <deque>
#include <map>

#include "merger/files/grace_timer.h"
#include "merger/merger_context.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

// Uploads files to the archive, and tells UploadWaiter when they are durable.
//
// An archive server may confirm an upload that is only in its page cache, and a read cannot tell. Invariant: an upload
// is durable only if a read that started tiers.archive_grace after it has found every byte. No key is uploaded twice,
// so that read cannot have found a later upload. Nothing here is stored: after a restart, the owner uploads again.
class UploadConfirmer {
 public:
  UploadConfirmer(const MergerContext& context, Archive& archive, GraceTimer& grace_timer);

  // Runs `encode` on a worker, with a new id for the file. Yields the file's table, before its grace period.
  void upload_file(std::function<EncodedUpload(SegmentFileId)> encode, const Callback<SegmentFileTable>& callback);

 private:
  enum class Phase { kInGracePeriod, kQueued, kReading, kDurable };

  struct Upload {
    std::vector<UploadDigest::Object> objects;
    int earlier_loss_count = 0;  // The value of `successive_loss_count_` at its upload.
    Phase phase = Phase::kInGracePeriod;
    int failure_count = 0;
  };

  void schedule_read(SegmentFileId file, Duration delay);
  void start_reads();
  void finish_read(SegmentFileId file, const Result<void>& verified);
  void report_problems(Problems& problems) const;
  GetUploadStatesReply get_upload_states(const GetUploadStatesRequest& request) const;

  const MergerContext& context_;
  Archive& archive_;
  GraceTimer& grace_timer_;
  std::map<SegmentFileId, Upload> uploads_;
  std::deque<SegmentFileId> queued_files_;
  size_t running_read_count_ = 0;
  uint64_t running_read_bytes_ = 0;
  // Since the last confirmation, this many uploads were lost of which each began after the loss of the one before.
  int successive_loss_count_ = 0;
  MonotonicTime last_loss_time_;
  std::string last_loss_cause_;
};

}  // namespace storylog
