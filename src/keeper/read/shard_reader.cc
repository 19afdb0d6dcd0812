#include "keeper/read/shard_reader.h"

#include "core/coverage.h"
#include "keeper/read/selected_times.h"
#include "keeper/rejections.h"
#include "schema/page_refinement.h"
#include "schema/tick.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxDelayedReadCount = 100'000;
constexpr size_t kMaxQueuedReplyBytes = 16 * kMiB;
constexpr Duration kColdReadAge = 1s;

Result<void> validate_read(const ReadShardRequest& request) {
  if (request.max_bytes > kMaxPageBytes) {
    return make_error(ErrorCode::kInvalidArgument, "max_bytes={} exceeds the limit {}", request.max_bytes,
                      kMaxPageBytes);
  }
  if (request.position.operation_id.size() > kMaxNameBytes + 1) {
    return make_error(ErrorCode::kInvalidArgument, "the position's operation_id has {} bytes; the limit is {}",
                      request.position.operation_id.size(), kMaxNameBytes + 1);
  }
  if (auto valid = validate_selection(request.selection); !valid) return valid;
  return validate_filter(request.filter);
}

// Adds to `reply` the dictionaries that the reader needs and lacks. Shortens the page if those are too many.
void add_dictionaries(const ReadShardRequest& request, DictionaryList dictionaries, std::string_view attachment,
                      std::vector<RecordLocation>& locations, ReadShardReply& reply) {
  constexpr size_t kMaxDictionaryCount = 4;
  std::erase_if(dictionaries, [&](const SharedDictionary& dictionary) {
    return std::ranges::count(request.dictionary_hashes, dictionary->get_hash()) > 0;
  });
  for (auto location = locations.begin(); location != locations.end() && !dictionaries.empty(); ++location) {
    if (location->content_offset == RecordLocation::kUncompressed) continue;
    const ZstdDictionary* needed = find_frame_dictionary(attachment.substr(location->stored_offset), dictionaries);
    if (needed == nullptr) continue;
    if (reply.dictionaries.size() == kMaxDictionaryCount) {
      reply.next_position = {location->timestamp};
      locations.erase(location, locations.end());
      return;
    }
    STORYLOG_COVER("keeper.dictionary_sent_to_reader");
    reply.dictionaries.emplace_back(needed->get_bytes().view());
    std::erase_if(dictionaries, [&](const SharedDictionary& dictionary) { return dictionary.get() == needed; });
  }
}

}  // namespace

Timestamp ShardReader::Read::compute_required_close(Timestamp timestamp) const {
  return request.includes_provisional ? Timestamp() : std::max(timestamp + 1ns, request.min_page_end);
}

Duration ShardReader::compute_page_interval(ShardId shard) const {
  constexpr size_t kMinPacedReaderCount = 8;
  constexpr size_t kMinSlowlyPacedReaderCount = 20;
  constexpr Duration kOverloadedCloseDelay = 2 * kLongTick;
  size_t reader_count = 0;
  auto element = delayed_reads_.lower_bound({shard, 0});
  for (; element != delayed_reads_.end() && element->first.first == shard; ++element) {
    if (++reader_count == kMinSlowlyPacedReaderCount) return (close_delay_ > kOverloadedCloseDelay ? 4 : 2) * kLongTick;
  }
  return reader_count >= kMinPacedReaderCount ? kLongTick : 0ns;
}

void ShardReader::read_shard(ReadShardRequest request, Responder<ReadShardReply> responder) {
  if (auto valid = validate_read(request); !valid) return responder.send_error(valid.error());
  HashedFilter filter(request.filter);
  auto read = std::make_shared<const Read>(Read{std::move(request), std::move(responder), std::move(filter)});
  const StoredShard* shard = require_readable_shard(*read);
  if (shard == nullptr) return;

  const ShardRecord& record = shard->record;
  const StoryPosition& position = read->request.position;
  const Timestamp closed_through = record.get_closed_through(partition_.state.get_clock());
  Timestamp required_close = std::min(read->request.wait_through, read->request.end);
  if (read->request.max_wait > 0ns && record.is_open() && position.timestamp >= record.trimmed_through &&
      required_close > closed_through) {
    if (const auto first_match = shard->index.find_first_match({position, read->request.end, read->filter})) {
      required_close = std::min(required_close, read->compute_required_close(*first_match));
    }
    if (required_close > closed_through)
      return delay_read(std::move(read), record.story.get_open_duration(), required_close);
  }
  const bool is_cold = position.timestamp < closed_through - kColdReadAge;
  schedule_read(std::move(read), is_cold);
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

void ShardReader::delay_read(std::shared_ptr<const Read> read, Duration open_duration, Timestamp required_close) {
  if (delayed_reads_.size() >= kMaxDelayedReadCount) {
    return send_rejection(read->responder, make_overload_rejection("too many reads wait on this replica"));
  }
  const Timestamp wake_clock = compute_closing_clock(required_close, open_duration);
  const ReadKey key(read->request.shard, ++delayed_read_count_);
  std::unique_ptr<Timer> timer = partition_.keeper.node.runtime.create_timer();
  timer->start(std::min(read->request.max_wait, kMaxReadWait), [this, key] { wake_read(key); });
  delayed_reads_.emplace(key, DelayedRead{std::move(read), open_duration, wake_clock, std::move(timer)});
  wake_order_.emplace(wake_clock, key);
  if (is_close_awaited()) partition_.log.request_frequent_closes();
}

void ShardReader::reject_delayed_reads(const Rejection& rejection) {
  wake_order_.clear();
  for (const auto& [key, delayed_read] : std::exchange(delayed_reads_, {})) {
    send_rejection(delayed_read.read->responder, rejection);
  }
}

void ShardReader::lower_wake_clock(const ReadKey& key, DelayedRead& delayed_read, Timestamp wake_clock) {
  auto node = wake_order_.extract({delayed_read.wake_clock, key});
  node.value().first = delayed_read.wake_clock = wake_clock;
  wake_order_.insert(std::move(node));
}

void ShardReader::handle_new_events(ShardId shard, std::span<const IndexEntry> events) {
  auto element = delayed_reads_.lower_bound({shard, 0});
  if (element == delayed_reads_.end() || element->first.first != shard || events.empty()) return;
  const Timestamp lowest_timestamp = std::ranges::min(events, {}, &IndexEntry::timestamp).timestamp;

  for (; element != delayed_reads_.end() && element->first.first == shard; ++element) {
    DelayedRead& delayed_read = element->second;
    const Read& read = *delayed_read.read;
    const auto compute_wake_clock = [&](Timestamp timestamp) {
      return compute_closing_clock(read.compute_required_close(timestamp), delayed_read.open_duration);
    };
    if (compute_wake_clock(lowest_timestamp) >= delayed_read.wake_clock) continue;
    Timestamp first_match = read.request.end;
    for (const IndexEntry& event : events) {
      if (event.timestamp < first_match && read.filter.may_match(event) &&
          event.timestamp >= read.request.position.timestamp) {
        first_match = event.timestamp;
      }
    }
    if (first_match < read.request.end && compute_wake_clock(first_match) < delayed_read.wake_clock) {
      lower_wake_clock(element->first, delayed_read, compute_wake_clock(first_match));
    }
  }
}

void ShardReader::handle_shard_change(ShardId shard) {
  auto element = delayed_reads_.lower_bound({shard, 0});
  for (; element != delayed_reads_.end() && element->first.first == shard; ++element) {
    lower_wake_clock(element->first, element->second, Timestamp());
  }
}

bool ShardReader::is_close_awaited() const {
  // The next idle entry comes early enough to request frequent closes for any later wake clock.
  const Duration horizon = partition_.keeper.options.replication.idle_interval * 3 / 2;
  return !wake_order_.empty() && wake_order_.begin()->first <= partition_.state.get_clock() + horizon;
}

void ShardReader::handle_applied_entry(Timestamp previous_clock) {
  constexpr int kSmoothingFactor = 8;
  const Duration delay = std::clamp<Duration>(partition_.keeper.node.clock.get_time() - previous_clock, 0s, 1s);
  close_delay_ += (delay - close_delay_) / kSmoothingFactor;

  if (!is_close_awaited() || std::exchange(is_wake_scheduled_, true)) return;
  partition_.keeper.node.runtime.post_task(scope_.bind([this] { wake_due_reads(); }));
}

void ShardReader::wake_due_reads() {
  is_wake_scheduled_ = false;
  const auto due_end = std::ranges::find_if(
      wake_order_, [this](const auto& element) { return element.first > partition_.state.get_clock(); });
  // The reads are removed afterwards, so that compute_page_interval counts all of them for each page.
  for (auto due = wake_order_.begin(); due != due_end; ++due) schedule_read(delayed_reads_.at(due->second).read, false);
  for (auto due = wake_order_.begin(); due != due_end; due = wake_order_.erase(due)) delayed_reads_.erase(due->second);
  if (is_close_awaited()) partition_.log.request_frequent_closes();
}

void ShardReader::wake_read(ReadKey key) {
  auto node = delayed_reads_.extract(key);
  wake_order_.erase({node.mapped().wake_clock, key});
  schedule_read(std::move(node.mapped().read), false);
}

void ShardReader::schedule_read(std::shared_ptr<const Read> read, bool is_cold) {
  if (partition_.keeper.read_scheduler.try_submit_job(is_cold, scope_.bind([this, read] { send_page(read); }))) return;
  send_rejection(read->responder, make_overload_rejection("the keeper's read queue is full"));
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
  if (record.lost_range.end > position.timestamp) reply.lost_range = record.lost_range;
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
  if (!is_empty_filter(request.filter)) reply.page_interval = compute_page_interval(request.shard);
  if (request.position.timestamp < reply.trimmed_through) {
    STORYLOG_COVER("keeper.read_below_trim_point");
    return read->responder.send_reply(reply);
  }

  Timestamp end = request.includes_provisional ? request.end : std::min(request.end, reply.closed_through);
  if (!request.includes_lost_range && reply.lost_range.end > request.position.timestamp)
    end = std::min(end, reply.lost_range.start);
  PageSelection page = shard->index.select_page(
      {request.position, end, read->filter, request.max_bytes, find_selected_times(*shard, request, end)});
  reply.next_position = std::move(page.next_position);
  auto charge = partition_.keeper.read_scheduler.charge_page(page.size_bytes, page.scanned_count);
  if (page.payload_ranges.empty()) return read->responder.send_reply(reply);
  auto send_records = [read, reply = std::move(reply), locations = std::move(page.locations),
                       has_frame = page.has_frame, dictionaries = partition_.state.list_dictionaries(request.shard),
                       charge = std::move(charge)](Result<std::string> records) mutable {
    if (!records) return read->responder.send_error(records.error());
    if (has_frame) {
      add_dictionaries(read->request, std::move(dictionaries), *records, locations, reply);
      reply.record_locations = view_array<RecordLocation>(locations);
      return read->responder.send_reply(reply, SharedBytes(std::move(*records)));
    }
    set_record_timestamps(records->data(), locations);
    SharedBytes exact_page = refine_page(SharedBytes(std::move(*records)), read->request, reply.next_position);
    read->responder.send_reply(reply, std::move(exact_page));
  };
  if (auto records = partition_.log.find_cached_payload_ranges(page.payload_ranges))
    return send_records(std::move(*records));
  partition_.log.read_payload_ranges(page.payload_ranges, std::move(send_records));
}

}  // namespace storylog::keeper
