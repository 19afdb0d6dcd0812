#include "merger/files/file_replicator.h"

#include "core/coverage.h"
#include "merger/files/holder_choice.h"
#include "runtime/concurrent_loop.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr Duration kHolderSuspension = 2s;
// A holder verifies the whole file before it confirms the last part.
constexpr uint64_t kMinVerifiedBytesPerSecond = 64 * kMiB;

}  // namespace

struct FileReplicator::Transfer {
  SharedBytes content;
  SharedBytes last_part;  // The trailer, or all of a small file.
  SegmentFileTable table;
  StoredPrefixPointer prefix;  // If set, it precedes `content`.
  std::optional<Error> error;
  uint64_t id = 0;

  uint64_t get_prefix_bytes() const { return prefix ? prefix->get_size_bytes() : 0; }
};

void FileReplicator::store_file(SegmentFileDraft draft, const Callback<StoredFile>& callback) {
  if (can_store_two_copies()) return store_two_copies(std::move(draft), callback);
  STORYLOG_COVER("merger.merged_tier_bypassed");
  auto encode = [draft = std::move(draft)](SegmentFileId file) mutable {
    assign_location(draft.table, file, {});
    return encode_upload(std::move(draft));
  };
  uploads_.upload_file(std::move(encode), [this, callback](Result<SegmentFileTable> table) {
    table ? callback(StoredFile{std::move(*table), context_.self.disk}) : callback(table.error());
  });
}

void FileReplicator::store_two_copies(SegmentFileDraft draft, const Callback<StoredFile>& callback) {
  const std::vector<NodeRecord> holders = choose_holders();
  if (holders.empty()) {
    return post_result(context_.runtime, callback,
                       Error{ErrorCode::kUnavailable, "mergers on two machines are not available"});
  }
  assign_location(draft.table, SegmentFileId{context_.runtime.generate_random()}, {holders[0].disk, holders[1].disk});
  const auto transfer = std::make_shared<Transfer>(Transfer{SharedBytes(std::move(draft.content)),
                                                            SharedBytes(encode_file_trailer(draft.table)),
                                                            std::move(draft.table), std::move(draft.prefix)});
  send_file(transfer, holders, [this, transfer, callback] {
    // A status that was collected during the transfer has not covered the file.
    if (!transfer->error && directory_.share_failure_domain(transfer->table.holders))
      transfer->error = Error{ErrorCode::kUnavailable, "the holders have come to share a failure domain"};
    if (!transfer->error) return callback(StoredFile{std::move(transfer->table)});
    STORYLOG_COVER("merger.copy_failed");
    discard_file(transfer->table.file, transfer->table.holders);
    callback(*transfer->error);
  });
}

void FileReplicator::send_file(const std::shared_ptr<Transfer>& transfer, const std::vector<NodeRecord>& holders,
                               Task on_done) {
  transfer->id = context_.runtime.generate_random();
  if (!transfer->prefix && transfer->content.size() <= kMaxWholeFileBytes &&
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

bool FileReplicator::can_store_two_copies() const {
  const NodeRecordList mergers = directory_.list_available_mergers(MergerOperation::kStore);
  return place_copies(directory_.get_failure_domain(), mergers, 2).size() == 2;
}

std::vector<NodeRecord> FileReplicator::choose_holders() {
  const NodeRecordList holders =
      choose_file_holders(directory_.get_failure_domain(), directory_.list_available_mergers(MergerOperation::kStore),
                          [this] { return context_.runtime.generate_random(); });
  if (holders.size() < 2) return {};
  return {*holders.front(), *holders.back()};
}

void FileReplicator::send_parts(const std::shared_ptr<Transfer>& transfer, const NodeRecord& holder, uint64_t offset,
                                const Task& on_done) {
  const uint64_t prefix_bytes = transfer->get_prefix_bytes();
  if (offset >= prefix_bytes) {
    const SharedBytes part = transfer->content.substr(offset - prefix_bytes, kMaxFileTransferBytes);
    return send_part(transfer, holder, offset, part.empty() ? transfer->last_part : part, on_done);
  }
  const ByteRange range{offset, std::min(kMaxFileTransferBytes, prefix_bytes - offset)};
  local_files_.read_prefix(transfer->prefix, range, [=, this](Result<std::string> part) {
    if (part) return send_part(transfer, holder, offset, SharedBytes(std::move(*part)), on_done);
    transfer->error = part.error();
    on_done();
  });
}

void FileReplicator::send_part(const std::shared_ptr<Transfer>& transfer, const NodeRecord& holder, uint64_t offset,
                               const SharedBytes& part, const Task& on_done) {
  const WriteFilePartRequest request{transfer->table.file, offset,
                                     offset == transfer->get_prefix_bytes() + transfer->content.size(),
                                     holder.incarnation, transfer->id};
  const Duration timeout =
      kMergerCallTimeout + std::chrono::seconds(request.is_last ? offset / kMinVerifiedBytesPerSecond : 0);
  const auto on_written = [=, this, is_last = request.is_last](const Result<void>& written) {
    if (written && !is_last) return send_parts(transfer, holder, offset + part.size(), on_done);
    if (!written) {
      directory_.suspend_merger(holder.disk, MergerOperation::kStore, kHolderSuspension);
      transfer->error =
          make_error(ErrorCode::kUnavailable, "cannot store a segment file on {}: {}", holder.name, written.error());
    }
    on_done();
  };
  if (holder.disk == context_.self.disk) return write_local_part(request, part, timeout, on_written);
  context_.get_rpc_client().call(holder.address, request, part, timeout, [on_written](const Result<EmptyReply>& reply) {
    on_written(reply ? Result<void>() : reply.error());
  });
}

// Has the timeout of a remote write, so that a merger whose disk hangs chooses other holders.
void FileReplicator::write_local_part(const WriteFilePartRequest& request, const SharedBytes& part, Duration timeout,
                                      Callback<void> callback) {
  const auto finish_write = [pending_callback =
                                 std::make_shared<Callback<void>>(std::move(callback))](const Result<void>& written) {
    if (*pending_callback) std::exchange(*pending_callback, nullptr)(written);
  };
  local_files_.write_part(request, part, finish_write);
  context_.session.schedule_task(timeout, [finish_write, timeout] {
    finish_write(make_error(ErrorCode::kUnavailable, "a write has not finished within {}", timeout));
  });
}

}  // namespace storylog
