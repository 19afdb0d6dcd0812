// Deduplication against events that a keeper has trimmed.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "role/node_context.h"
#include "schema/id_record.h"
#include "schema/protocol/story.h"

namespace storylog {

class Session;

struct ExpiryStatus {
  Timestamp expired_through;              // The epoch unless the event in question has expired.
  std::optional<Duration> min_retention;  // As in ShardRecord, if the coordinator's reply proves one.
};

struct QueriedId {
  IdFingerprint fingerprint;
  Timestamp id_time;  // The epoch unless the id is generated.
  // A published range that is searched even if no filter matches. It may end above the trim point.
  TimeRange unfiltered_range;
};

// The ids of one shard's hash range whose events lie below the trim point, which starts at the epoch.
class PublishedIds {
 public:
  virtual ~PublishedIds() = default;

  // Takes over an id that leaves the keeper's memory. Required only if needs_id_record holds for its event, which
  // lies in `range` if it exists.
  virtual void add_trimmed_id(IdFingerprint fingerprint, TimeRange range) = 0;
  // Raises the trim point to a published watermark. Call it before any id below it leaves memory; the ids may then
  // be passed to add_trimmed_id gradually.
  virtual void advance_trim_point(Timestamp published_through) = 0;
  // Raises the trim point past ids that this replica never held: those before a snapshot, or those that a
  // predecessor had trimmed.
  virtual void skip_trim_point(Timestamp published_through) = 0;

  // Keeps the filters in memory for a while, as a lookup does.
  virtual void keep_filters() = 0;
  // Returns whether the filters are incomplete, and the last request for a part of them has not failed.
  virtual bool is_loading_filters() const { return false; }

  // Returns the time, at most a published one, below which the answers so far may have omitted expired events.
  virtual Timestamp get_expired_through() const = 0;

  // Returns false only if no event in [start, trim point) has this id, given that the id is not in memory.
  virtual bool may_contain(IdFingerprint fingerprint, Timestamp id_time, Timestamp start) = 0;

  // Starts loading the memory that may_contain reads.
  virtual void prefetch_filters(IdFingerprint /*fingerprint*/) const {}

  // Asks a merger for each id's event in [start, trim point).
  // An error proves nothing about the ids.
  virtual void find_ids(std::vector<QueriedId> ids, Timestamp start,
                        Callback<std::vector<std::optional<IdRecord>>> callback) = 0;

  // Runs ExpiryChecker::check_expiry for the story.
  virtual void check_expiry(Timestamp timestamp, Callback<ExpiryStatus> callback) = 0;
};

// Shares connections and a memory budget between the PublishedIds of one keeper, and outlives them.
class PublishedIdService {
 public:
  PublishedIdService(Session& session, uint64_t memory_budget_bytes);
  ~PublishedIdService();

  std::unique_ptr<PublishedIds> create_published_ids(StoryId story);

 private:
  struct Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace storylog
