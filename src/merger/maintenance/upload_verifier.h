#pragma once

#include <map>
#include <set>

#include "merger/catalog/obsolete_entries.h"
#include "merger/tiers.h"

namespace storylog {

// Decides the fate of this merger's upload copies.
//
// An archive server may confirm an upload that is only in its page cache, and a read cannot tell. Invariant: a
// published object has upload copies until it has been read back whole after tiers.archive_grace, by when the server
// has written it to disk. The period runs on the monotonic clock. It starts again when this merger restarts or the
// object is uploaded again. Time in which the archive fails does not count, since a server that hangs writes nothing
// back.
//
// One read normally ends both holders' periods: the holder with the higher incarnation asks its partner for it, and
// treats the reply like its own read that started when it asked. Without that reply or request, each reads by itself.
//
// A holder whose partner has restarted or is absent sends the copy again, and reports a problem until then. A
// draining holder keeps its copy until the period ends, or mergers on two machines, or one on its own, have taken it.
//
// A read cannot tell one upload from another either, so a holder announces a repeated upload: it first sends its copy
// to another machine, with itself among the copy's uploaders. The period of a copy starts only when each uploader has
// answered that it is not uploading, or its disk is gone. After a restart, every merger counts as an uploader.
class UploadVerifier {
 public:
  explicit UploadVerifier(Tiers& tiers);

 private:
  void update_copies(MonotonicTime now);
  void start_checks();
  void poll_uploaders();
  void poll_uploader(DiskId disk, const std::vector<SegmentFileId>& files);
  void request_verification(SegmentFileId file, IncarnationId partner);
  void enqueue_verification(const VerifyUploadRequest& request, const Responder<VerifiedUpload>& responder);
  void check_object(SegmentFileId file, bool reads_content);
  void handle_check(SegmentFileId file, MonotonicTime start_time, const Result<VerifiedUpload>& verified,
                    bool reads_content);
  void accept_copy(const EncodedFile& file);
  void check_publication(const EncodedFile& file);
  void restore_object(const EncodedFile& file);
  void announce_upload(const EncodedFile& file);
  void upload_object(const EncodedFile& file);
  void replicate_copy(const EncodedFile& file);
  // Passes the copy to `handler`, which must call finish_check. Removes a damaged copy.
  void load_copy(SegmentFileId file, void (UploadVerifier::*handler)(const EncodedFile&));
  void finish_check(SegmentFileId file, bool removes_copy = false);
  GetUploadStatesReply get_upload_states(const GetUploadStatesRequest& request) const;
  bool must_hand_over() const;
  bool can_replace_own_copy(const std::vector<DiskId>& holders) const;
  bool has_merger_on_other_machine() const;
  std::set<IncarnationId> list_possible_partners() const;
  void check_health(const HealthChecks::ProblemsCallback& callback);

  Tiers& tiers_;
  std::set<SegmentFileId> running_checks_;
  std::set<SegmentFileId> uploading_files_;  // From before the announcement until the upload has returned.
  std::map<SegmentFileId, Responder<VerifiedUpload>> waiting_partners_;  // For the next read of the whole object.
  std::set<DiskId> polled_uploaders_;
  std::map<SegmentFileId, MonotonicTime> confirmation_times_;  // The recent ones, for UploadWaiter.
  MonotonicTime last_scan_time_;
  PeriodicTimer timer_;
};

}  // namespace storylog
