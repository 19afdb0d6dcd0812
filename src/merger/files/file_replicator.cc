#include "merger/files/file_replicator.h"

#include "core/coverage.h"
#include "metadata/placement.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr Duration kHolderSuspension = 2s;
constexpr int kMaxUploadCopyAttemptCount = 4;

}  // namespace

struct FileReplicator::Transfer {
  SharedBytes content;
  SharedBytes last_part;  // The trailer, or all of a small file.
  SegmentFileTable table;
  MergerOperation operation = MergerOperation::kStore;
  std::map<DiskId, IncarnationId> partners;  // By holder.
  std::vector<DiskId> uploaders;
  ReusedRangesByHolder reused_ranges;
  std::optional<Error> error;
  uint64_t id = 0;
};

void FileReplicator::store_file(SegmentFileDraft draft, const Callback<StoredFile>& callback) {
  const std::vector<NodeRecord> holders = choose_holders(MergerOperation::kStore);
  if (holders.empty()) {
    STORYLOG_COVER("merger.merged_tier_bypassed");
    return archive_file(std::move(draft), callback);
  }
  assign_location(draft.table, SegmentFileId{context_.runtime.generate_random()}, {holders[0].disk, holders[1].disk});
  const auto transfer = std::make_shared<Transfer>(Transfer{
      SharedBytes(std::move(draft.content)), SharedBytes(encode_file_trailer(draft.table)), std::move(draft.table)});
  send_file(transfer, holders, [this, transfer, callback] {
    if (!transfer->error) return callback(StoredFile{std::move(transfer->table)});
    STORYLOG_COVER("merger.copy_failed");
    discard_file(transfer->table.file, transfer->table.holders);
    callback(*transfer->error);
  });
}

void FileReplicator::archive_file(SegmentFileDraft draft, const Callback<StoredFile>& callback,
                                  ReusedRangesByHolder reused_ranges) {
  auto on_uploaded = [this, callback, reused_ranges = std::move(reused_ranges)](const Result<EncodedFile>& file) {
    if (!file) return callback(file.error());
    const auto on_sent = [table = file->table, callback](const Result<std::vector<DiskId>>& holders) {
      if (!holders) return callback(holders.error());
      callback(StoredFile{table, holders->size() == 1 ? holders->front() : DiskId()});
    };
    send_upload_copies(*file, on_sent, reused_ranges);
  };
  archive_.store_file(std::move(draft), std::move(on_uploaded));
}

void FileReplicator::send_upload_copies(const EncodedFile& file, const Callback<std::vector<DiskId>>& callback,
                                        ReusedRangesByHolder reused_ranges, int attempt_count) {
  std::vector<NodeRecord> holders = choose_holders(MergerOperation::kKeepUploadCopy);
  if (holders.empty()) {
    const std::vector<const NodeRecord*> mergers = directory_.list_available_mergers(MergerOperation::kKeepUploadCopy);
    holders = {mergers.empty() ? context_.self : *mergers.front()};
  }
  const uint64_t content_size_bytes = file.table.content_size_bytes;
  const auto transfer = std::make_shared<Transfer>(Transfer{file.bytes.substr(0, content_size_bytes),
                                                            file.bytes.substr(content_size_bytes),
                                                            {.file = file.table.file},
                                                            MergerOperation::kKeepUploadCopy});
  transfer->reused_ranges = std::move(reused_ranges);
  if (const UploadCopy* copy = local_files_.find_upload_copy(file.table.file)) {
    for (const auto& [uploader, announced_at] : copy->uploaders) transfer->uploaders.push_back(uploader);
  }
  // A merger that already has a copy of the published file must not count on its partner before that has one.
  if (holders.size() == 2) {
    transfer->partners[holders[1].disk] = holders[0].incarnation;
    if (local_files_.find_upload_copy(file.table.file) == nullptr)
      transfer->partners[holders[0].disk] = holders[1].incarnation;
  }
  send_file(transfer, holders, [=, this] {
    if (transfer->error && attempt_count + 1 == kMaxUploadCopyAttemptCount) return callback(*transfer->error);
    if (transfer->error) return send_upload_copies(file, callback, {}, attempt_count + 1);
    UploadCopy* copy = local_files_.find_upload_copy(file.table.file);
    if (copy != nullptr && holders.back().disk != context_.self.disk)
      copy->partner = is_same_machine(holders.back(), context_.self) ? IncarnationId() : holders.back().incarnation;
    std::vector<DiskId> disks(holders.size());
    std::ranges::transform(holders, disks.begin(), &NodeRecord::disk);
    callback(std::move(disks));
  });
}

void FileReplicator::send_file(const std::shared_ptr<Transfer>& transfer, const std::vector<NodeRecord>& holders,
                               Task on_done) {
  transfer->id = context_.runtime.generate_random();
  if (transfer->content.size() <= kMaxWholeFileBytes &&
      transfer->content.size() + transfer->last_part.size() <= kMaxFileTransferBytes) {
    transfer->last_part = SharedBytes(std::string(transfer->content.view()).append(transfer->last_part.view()));
    transfer->content = {};
  }
  run_concurrent_loop(
      context_.runtime, holders.size(), holders.size(),
      [=, this](size_t index, const Task& on_sent) { send_parts(transfer, holders[index], 0, on_sent); },
      std::move(on_done));
}

void FileReplicator::discard_file(SegmentFileId file, const std::vector<DiskId>& holders) {
  for (const DiskId disk : holders) {
    const NodeStatus* holder = directory_.find_merger(disk);
    if (holder == nullptr || disk == context_.self.disk) continue;
    context_.get_rpc_client().notify(holder->node.address, DiscardFileRequest{file});
  }
  local_files_.remove_file(file);
}

std::vector<NodeRecord> FileReplicator::choose_holders(MergerOperation operation) const {
  const std::vector<const NodeRecord*> mergers = directory_.list_available_mergers(operation);
  const NodeRecordList holders = place_copies(directory_.get_failure_domain(), mergers, 2);
  if (holders.size() < 2) return {};
  return {*holders.front(), *holders.back()};
}

void FileReplicator::send_parts(const std::shared_ptr<Transfer>& transfer, const NodeRecord& holder, uint64_t offset,
                                const Task& on_done) {
  WriteFilePartRequest request{transfer->table.file,
                               offset,
                               offset == transfer->content.size(),
                               holder.incarnation,
                               transfer->operation == MergerOperation::kKeepUploadCopy,
                               transfer->partners[holder.disk],
                               transfer->uploaders};
  request.transfer_id = transfer->id;
  const SharedBytes part =
      request.is_last ? transfer->last_part : transfer->content.substr(offset, kMaxFileTransferBytes);
  const auto on_written = [=, this, is_last = request.is_last](const Result<void>& written) {
    if (written && !is_last) return send_parts(transfer, holder, offset + part.size(), on_done);
    // The holder's copy of a source file is missing or damaged, so it needs all bytes.
    if (!written && written.error().code == ErrorCode::kDataLoss && transfer->reused_ranges.erase(holder.disk) > 0)
      return send_parts(transfer, holder, 0, on_done);
    if (!written) {
      directory_.suspend_merger(holder.disk, transfer->operation, kHolderSuspension);
      transfer->error =
          make_error(ErrorCode::kUnavailable, "cannot store a segment file on {}: {}", holder.name, written.error());
    }
    on_done();
  };
  if (holder.disk == context_.self.disk) return write_local_part(request, part, on_written);
  if (const auto ranges = transfer->reused_ranges.find(holder.disk); ranges != transfer->reused_ranges.end())
    request.reused_ranges = clip_reused_ranges(ranges->second, {offset, part.size()});
  context_.get_rpc_client().call(
      holder.address, request,
      request.reused_ranges.empty() ? part : SharedBytes(omit_reused_ranges(request, part.view())), kMergerCallTimeout,
      [on_written](const Result<EmptyReply>& reply) { on_written(reply ? Result<void>() : reply.error()); });
}

// Has the timeout of a remote write, so that a merger whose disk hangs chooses other holders.
void FileReplicator::write_local_part(const WriteFilePartRequest& request, const SharedBytes& part,
                                      Callback<void> callback) {
  const auto finish_write = [pending_callback =
                                 std::make_shared<Callback<void>>(std::move(callback))](const Result<void>& written) {
    if (*pending_callback) std::exchange(*pending_callback, nullptr)(written);
  };
  local_files_.write_part(request, part, finish_write);
  context_.session.schedule_task(kMergerCallTimeout, [finish_write] {
    finish_write(make_error(ErrorCode::kUnavailable, "a write has not finished within {}", kMergerCallTimeout));
  });
}

}  // namespace storylog
