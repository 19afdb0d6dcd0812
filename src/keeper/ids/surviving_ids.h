#pragma once

#include <memory>
#include <vector>

#include "keeper/state/shard_record.h"
#include "schema/id_record.h"

namespace storylog {
class RangeReader;
class Session;
}  // namespace storylog

namespace storylog::keeper {

// Returns whether new ids have waited long enough for the publication of the shard's lost range. A merger has by then
// published, dropped or announced what it read before the loss, and a cluster may have no merger.
bool has_publication_wait_ended(const ShardRecord& record, Timestamp partition_clock);

// Replaces the registrations that an id owner has lost: it reads the story's unpublished events below the owner's
// `lost_through` from all shards, and keeps their caller-chosen ids. No lost registration has a higher bound, and the
// range is final, so no other event is ever stored under one. Nothing is logged; the next leader reads them again.
class SurvivingIds {
 public:
  // Starts the read, which destruction cancels. `session` must outlive the object.
  SurvivingIds(Session& session, const ShardRecord& owner);
  ~SurvivingIds();

  bool is_reading() const { return reader_ != nullptr; }
  // Returns the epoch unless the read has succeeded.
  Timestamp get_complete_through() const { return complete_through_; }
  // Returns the id's latest event, or null. Requires that the read has succeeded.
  const IdRecord* find_id(IdFingerprint fingerprint) const;

 private:
  void read_batch(Timestamp end);

  std::unique_ptr<RangeReader> reader_;
  std::vector<IdRecord> records_;  // After the read, sorted by fingerprint and timestamp.
  Timestamp complete_through_;
};

}  // namespace storylog::keeper
