#include "merger/files/upload_confirmer.h"

#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

// No further read starts once the running ones have reached either limit.
constexpr size_t kMaxReadCount = 8;
constexpr uint64_t kMaxReadBytes = 128 * kMiB;
// Some servers answer each read of a damaged object with an internal error.
constexpr int kMaxFailureCount = 5;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kConfirmationLifetime = 30s;
constexpr int kMinReportedLossCount = 3;
constexpr Duration kMaxRebuildDuration = 20s;

}  // namespace

UploadConfirmer::UploadConfirmer(const MergerContext& context, Archive& archive, GraceTimer& grace_timer)
    : context_(context), archive_(archive), grace_timer_(grace_timer) {
  context.health->add_check(std::bind_front(&UploadConfirmer::report_problems, this));
  context.server.register_handler<GetUploadStatesRequest>(
      [this](const GetUploadStatesRequest& request, const Responder<GetUploadStatesReply>& responder) {
        responder.send_reply(get_upload_states(request));
      });
}

void UploadConfirmer::upload_file(std::function<EncodedUpload(SegmentFileId)> encode,
                                  const Callback<SegmentFileTable>& callback) {
  const SegmentFileId file{context_.runtime.generate_random()};
  archive_.upload_file(std::bind_front(std::move(encode), file), [this, file, callback](Result<UploadDigest> digest) {
    if (!digest) return callback(digest.error());
    uploads_.emplace(file, Upload{std::move(digest->objects), successive_loss_count_});
    // An abandoned request may take one grace period to be executed, and the object then needs another.
    schedule_read(file, (digest->may_be_put_again ? 2 : 1) * context_.options.archive_grace);
    callback(std::move(digest->table));
  });
}

void UploadConfirmer::schedule_read(SegmentFileId file, Duration delay) {
  uploads_.at(file).phase = Phase::kInGracePeriod;
  grace_timer_.schedule_task(delay, [this, file] {
    uploads_.at(file).phase = Phase::kQueued;
    queued_files_.push_back(file);
    start_reads();
  });
}

void UploadConfirmer::start_reads() {
  while (!queued_files_.empty() && running_read_count_ < kMaxReadCount && running_read_bytes_ < kMaxReadBytes) {
    const SegmentFileId file = queued_files_.front();
    queued_files_.pop_front();
    Upload& upload = uploads_.at(file);
    STORYLOG_CHECK(std::exchange(upload.phase, Phase::kReading) == Phase::kQueued, "file={:016x}", file);
    ++running_read_count_;
    running_read_bytes_ += upload.objects.front().info.size_bytes;
    archive_.run_maintenance_job<void>(
        [objects = upload.objects](ObjectStore& store) { return verify_upload(store, objects); },
        std::bind_front(&UploadConfirmer::finish_read, this, file));
  }
}

void UploadConfirmer::finish_read(SegmentFileId file, const Result<void>& verified) {
  Upload& upload = uploads_.at(file);
  --running_read_count_;
  running_read_bytes_ -= upload.objects.front().info.size_bytes;
  if (verified) {
    STORYLOG_COVER("merger.upload_confirmed");
    upload.phase = Phase::kDurable;
    successive_loss_count_ = 0;
    context_.session.schedule_task(kConfirmationLifetime, [this, file] { uploads_.erase(file); });
  } else if (verified.error().code != ErrorCode::kDataLoss && ++upload.failure_count < kMaxFailureCount) {
    schedule_read(file, kRetryDelay);
  } else {
    STORYLOG_COVER("merger.upload_lost");
    STORYLOG_LOG(kWarning, "archive object {} has not outlasted its grace period, and will be uploaded again: {}",
                 upload.objects.front().info.key, verified.error().message);
    successive_loss_count_ = std::max(successive_loss_count_, upload.earlier_loss_count + 1);
    last_loss_time_ = context_.get_monotonic_time();
    last_loss_cause_ = verified.error().message;
    uploads_.erase(file);
  }
  start_reads();
}

// The problem lapses, because another merger may build the next attempt.
void UploadConfirmer::report_problems(Problems& problems) const {
  const Duration lifetime = 2 * context_.options.archive_grace + kMaxRebuildDuration;
  if (successive_loss_count_ < kMinReportedLossCount || context_.get_monotonic_time() - last_loss_time_ > lifetime)
    return;
  problems.push_back(fmt::format("cannot read its uploads back from the archive, {} times in a row: {}",
                                 successive_loss_count_, last_loss_cause_));
}

GetUploadStatesReply UploadConfirmer::get_upload_states(const GetUploadStatesRequest& request) const {
  GetUploadStatesReply reply;
  for (const SegmentFileId file : request.files) {
    const auto upload = uploads_.find(file);
    if (upload == uploads_.end()) continue;
    if (upload->second.phase == Phase::kDurable) {
      reply.durable_files.push_back(file);
    } else {
      reply.pending_files.push_back(file);
    }
  }
  reply.is_stalled = !archive_.get_status();
  return reply;
}

}  // namespace storylog
