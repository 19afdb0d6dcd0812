#include "keeper/read/shard_reader.h"

#include "core/coverage.h"
#include "keeper/read/selected_times.h"
#include "keeper/read/stored_page.h"
#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxQueuedReplyBytes = 16 * kMiB;
constexpr Duration kColdReadAge = 1s;

}  // namespace

void ShardReader::read_shard(ReadShardRequest request, Responder<ReadShardReply> responder) {
  if (auto valid = validate_read(request); !valid) return responder.send_error(valid.error());
  auto read = std::make_shared<const Read>(Read{std::move(request), std::move(responder)});
  const StoredShard* shard = require_readable_shard(*read);
  if (shard == nullptr) return;
  const Timestamp closed_through = shard->record.get_closed_through(partition_.state.get_clock());
  const bool is_cold = read->request.position.timestamp < closed_through - kColdReadAge;
  if (partition_.keeper.read_scheduler.try_submit_job(is_cold, scope_.bind([this, read] { send_page(read); }))) return;
  send_rejection(read->responder, make_overload_rejection("the keeper's read queue is full"));
}

const StoredShard* ShardReader::require_readable_shard(const Read& read) const {
  if (auto readable = partition_.log.check_readable(); !readable) {
    if (readable.error().code == ErrorCode::kDataLoss) {
      read.responder.send_error(readable.error());
    } else {
      send_rejection(read.responder, make_wrong_keeper_rejection(readable.error().message, partition_.log.get_route()));
    }
    return nullptr;
  }
  const StoredShard* shard = partition_.state.find_shard(read.request.shard);
  if (shard != nullptr && !read.responder.require_right(Right::kRead, shard->record.story.path)) return nullptr;
  if (shard != nullptr && shard->record.state != ShardState::kImporting) return shard;
  send_rejection(read.responder, make_not_open_rejection(read.request.shard));
  return nullptr;
}

void ShardReader::handle_applied_entry(Timestamp previous_clock) {
  constexpr int kSmoothingFactor = 8;
  const Duration delay = std::clamp<Duration>(partition_.keeper.node.clock.get_time() - previous_clock, 0s, 1s);
  close_delay_ += (delay - close_delay_) / kSmoothingFactor;
}

ReadShardReply ShardReader::make_reply(const ShardRecord& record, const StoryPosition& position) const {
  ReadShardReply reply;
  reply.trimmed_through = record.trimmed_through;
  reply.next_position = position;
  reply.closed_through = record.is_open() ? record.get_closed_through(partition_.state.get_clock()) : Timestamp::max();
  for (const ShardPredecessor& predecessor : record.predecessors) {
    if (predecessor.highest_timestamp >= position.timestamp) reply.predecessors.push_back(predecessor);
  }
  reply.shard_end = record.get_end();
  if (record.lost_range.end > position.timestamp) {
    reply.lost_range = record.lost_range;
    reply.last_loss_at = record.last_loss_at;
  }
  reply.ids_expired_through = record.ids_expired_through;
  reply.lost_through = record.lost_through;
  reply.close_delay = close_delay_;
  reply.open_duration = record.story.get_open_duration();
  reply.epoch = epoch_;
  reply.cluster_time = partition_.keeper.node.clock.get_time();
  reply.applied_index = partition_.state.get_applied_index();
  reply.highest_timestamp = record.highest_timestamp;
  return reply;
}

void ShardReader::send_page(const std::shared_ptr<const Read>& read) {
  const ReadShardRequest& request = read->request;
  if (!read->responder.is_connected()) return;
  if (read->responder.get_queued_bytes() > kMaxQueuedReplyBytes) {
    return send_rejection(read->responder, make_overload_rejection("the client has not received its earlier pages"));
  }
  const StoredShard* shard = require_readable_shard(*read);
  if (shard == nullptr) return;
  ReadShardReply reply = make_reply(shard->record, request.position);
  if (request.position.timestamp < reply.trimmed_through) {
    STORYLOG_COVER("keeper.read_below_trim_point");
    return read->responder.send_reply(reply);
  }

  Timestamp end = request.includes_provisional ? request.end : std::min(request.end, reply.closed_through);
  if (!request.includes_lost_range && reply.lost_range.end > request.position.timestamp)
    end = std::min(end, reply.lost_range.start);
  const HashedFilter filter(request.filter);
  PageQuery query{request.position, end, filter, request.max_bytes, find_selected_times(*shard, request, end)};
  // The replica that serves the next page may lack a provisional event, so only final ones supersede others.
  if (request.selection.mode == SelectionMode::kLatest) query.superseding_end = reply.closed_through;
  PageSelection selection = shard->index.select_page(query);
  reply.next_position = selection.next_position;
  auto charge = partition_.keeper.read_scheduler.charge_page(selection.size_bytes, selection.scanned_count);
  const std::vector<PayloadRange> payload_ranges = std::exchange(selection.payload_ranges, {});
  if (payload_ranges.empty()) return read->responder.send_reply(reply);
  auto send_records = [read, reply = std::move(reply), selection = std::move(selection),
                       dictionaries = partition_.state.list_dictionaries(request.shard),
                       charge = std::move(charge)](Result<std::string> stored_bytes) mutable {
    if (!stored_bytes) return read->responder.send_error(stored_bytes.error());
    StoredPage page = assemble_stored_page(read->request, std::move(selection), std::move(*stored_bytes));
    for (const SharedDictionary& dictionary :
         select_missing_dictionaries(page, std::move(dictionaries), read->request.dictionary_hashes))
      reply.dictionaries.emplace_back(dictionary->get_bytes().view());
    reply.next_position = std::move(page.next_position);
    reply.record_locations = view_array<RecordLocation>(page.locations);
    read->responder.send_reply(reply, std::move(page.attachment));
  };
  if (auto stored_bytes = partition_.log.find_cached_payload_ranges(payload_ranges))
    return send_records(std::move(*stored_bytes));
  partition_.log.read_payload_ranges(payload_ranges, std::move(send_records));
}

}  // namespace storylog::keeper
