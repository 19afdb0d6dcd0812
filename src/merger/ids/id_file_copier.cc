#include "merger/ids/id_file_copier.h"

#include "core/coverage.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr Duration kListTimeout = 500ms;
// Sixteen transfers of 1 MiB pages can share a link of 20 Mbit/s.
constexpr Duration kPageTimeout = 10s;
constexpr int kMaxPageAttemptCount = 5;
constexpr Duration kPageRetryDelay = 100ms;
constexpr size_t kWriteThreadCount = 4;
constexpr uint64_t kLongTransferBlockCount = 32768;

// The writer needs an upper bound, and a slice's share of the ids is binomially distributed.
uint64_t estimate_id_count(IdSlice slice, const ListedIdFile& source) {
  const uint64_t mean_count = source.id_count >> (slice.bit_count - source.slice.bit_count);
  return std::min(source.id_count, mean_count + mean_count / 32 + 64);
}

}  // namespace

struct IdFileCopier::Transfer {
  NodeRecord merger;
  ReadIdFileRequest request;  // For the next page.
  // Only it may be shared with a worker thread, and only one job uses it at a time.
  std::shared_ptr<PendingIdFile> file;
  Callback<void> callback;
  SharedBytes fetched_page;
  uint64_t fetched_id_count = 0;
};

IdFileCopier::IdFileCopier(Tiers& tiers, IdIndex& index)
    : tiers_(tiers), index_(index), write_pool_(tiers.runtime.create_worker_pool("id-copy", kWriteThreadCount)) {}

bool IdFileCopier::has_long_transfer(IdSlice slice) const {
  const auto remaining = remaining_block_counts_.find(slice);
  return remaining != remaining_block_counts_.end() && remaining->second >= kLongTransferBlockCount;
}

void IdFileCopier::copy_files(IdSlice slice, const Callback<void>& callback) {
  const Timestamp start = index_.get_state(slice).get_indexed_through();
  const auto on_copied = [=, this](const Result<void>& copied) {
    if (index_.get_state(slice).get_indexed_through() > start) return callback({});
    callback(copied ? Error{ErrorCode::kUnavailable, "the copied id files were removed"} : copied.error());
  };
  find_source(slice, start, [=, this](const Result<Source>& source) {
    if (!source) return callback(source.error());
    const auto copy_listed_file = [this, slice, source = *source](size_t index, const Callback<void>& on_done) {
      copy_file(slice, source.merger, source.id_files[index], on_done);
    };
    tiers_.catalog.read_record(slice.story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
      if (!record) return callback(record.error());
      index_.apply_record(slice.story, **record);
      run_operations(tiers_.runtime, source->id_files.size(), 1, copy_listed_file, on_copied);
    });
  });
}

// A former holder can have any rank. This merger may have the slice's parent.
void IdFileCopier::find_source(IdSlice slice, Timestamp start, const Callback<Source>& callback) {
  std::vector<NodeRecord> mergers;
  for (const NodeStatus& merger : tiers_.directory.get_mergers()) {
    if (merger.is_live && !tiers_.directory.is_unreachable(merger.node.name)) mergers.push_back(merger.node);
  }
  const auto pending_callback = std::make_shared<Callback<Source>>(callback);
  const auto ask_merger = [=, this](size_t index, const Task& on_done) {
    const auto on_reply = [this, pending_callback, on_done, merger = mergers[index]](Result<ListIdFilesReply> reply) {
      if (!reply) tiers_.directory.start_probing(merger.name);
      if (reply && !reply->id_files.empty() && *pending_callback)
        std::exchange(*pending_callback, {})(Source{merger, std::move(reply->id_files)});
      on_done();
    };
    tiers_.get_rpc_client().call(mergers[index].address, ListIdFilesRequest{slice, start}, kListTimeout, on_reply);
  };
  run_concurrent_loop(tiers_.runtime, mergers.size(), SIZE_MAX, ask_merger, [pending_callback, start] {
    if (*pending_callback) (*pending_callback)(make_error(ErrorCode::kNotFound, "no merger has the ids at {}", start));
  });
}

void IdFileCopier::copy_file(IdSlice slice, const NodeRecord& merger, const ListedIdFile& id_file,
                             const Callback<void>& callback) {
  if (id_file.slice.bit_count > slice.bit_count) {
    return post_result(tiers_.runtime, callback,
                       make_error(ErrorCode::kUnavailable, "{} listed an id file of another slice", merger.name));
  }
  const auto file =
      std::make_shared<PendingIdFile>(index_.get_directory(), slice, id_file.range, tiers_.runtime.generate_random());
  const auto transfer = std::make_shared<Transfer>(Transfer{merger, {slice, id_file}, file, callback});
  write_pool_->compute_result(
      [file, id_count = estimate_id_count(slice, id_file), reserve_bytes = tiers_.options.disk_reserve_bytes / 2] {
        return file->create_file(id_count, reserve_bytes);
      },
      [this, transfer](const Result<void>& created) {
        created ? continue_transfer(transfer, {}) : finish_transfer(transfer, created);
      });
}

void IdFileCopier::continue_transfer(const TransferPointer& transfer, const SharedBytes& page) {
  const ReadIdFileRequest& request = transfer->request;
  const uint64_t remaining_block_count = request.id_file.block_count - request.block_index;
  remaining_block_counts_[request.slice] = remaining_block_count;
  const auto run_part = [this, transfer, page](size_t index, const Callback<void>& on_done) {
    if (index == 1) return fetch_page(transfer, 1, on_done);
    write_pool_->compute_result([file = transfer->file, page] { return file->add_page(page.view()); }, on_done);
  };
  const bool is_last_page = remaining_block_count == 0;
  run_operations(tiers_.runtime, is_last_page ? 1 : 2, 2, run_part, [=, this](const Result<void>& result) {
    if (!result || is_last_page) return finish_transfer(transfer, result);
    continue_transfer(transfer, std::exchange(transfer->fetched_page, {}));
  });
}

void IdFileCopier::fetch_page(const TransferPointer& transfer, int attempt_count, const Callback<void>& callback) {
  const auto on_reply = [=, this](const Result<ReadIdFileReply>& reply, SharedBytes page) {
    ReadIdFileRequest& request = transfer->request;
    if (!reply) {
      // Only a transfer that has made progress is worth more than a search for another source.
      if (!is_retryable(reply.error().code) || request.block_index == 0 || attempt_count == kMaxPageAttemptCount ||
          !tiers_.directory.is_live(transfer->merger.disk))
        return callback(add_error_context(reply.error(), transfer->merger.name));
      tiers_.session.schedule_task(attempt_count * kPageRetryDelay,
                                   [=, this] { fetch_page(transfer, attempt_count + 1, callback); });
      return;
    }
    if (reply->next_block_index <= request.block_index || reply->next_block_index > request.id_file.block_count) {
      return callback(make_error(ErrorCode::kUnavailable, "{} sent next_block_index={} after block_index={}",
                                 transfer->merger.name, reply->next_block_index, request.block_index));
    }
    request.block_index = reply->next_block_index;
    transfer->fetched_id_count += page.size() / sizeof(IdLocation);
    transfer->fetched_page = std::move(page);
    callback({});
  };
  tiers_.get_rpc_client().call(transfer->merger.address, transfer->request, kPageTimeout, on_reply);
}

void IdFileCopier::finish_transfer(const TransferPointer& transfer, const Result<void>& transferred) {
  const ReadIdFileRequest& request = transfer->request;
  remaining_block_counts_.erase(request.slice);
  Result<void> result = transferred;
  if (result && request.slice == request.id_file.slice && transfer->fetched_id_count != request.id_file.id_count) {
    result = make_error(ErrorCode::kUnavailable, "{} sent {} of the {} ids of a file", transfer->merger.name,
                        transfer->fetched_id_count, request.id_file.id_count);
  }
  write_pool_->compute_result([file = transfer->file, result] { return file->finish_file(result); },
                              [this, transfer](const Result<IdFilePointer>& id_file) {
                                if (!id_file) return transfer->callback(id_file.error());
                                STORYLOG_COVER("ids.id_file_copied");
                                index_.add_file(*id_file);
                                transfer->callback({});
                              });
}

}  // namespace storylog
