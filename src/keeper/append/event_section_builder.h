#pragma once

#include <vector>

#include "keeper/append/append_scheduler.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Passes the stored events of one append to the proposer, in the form in which the client sent them if possible:
// its compressed frames become one section, and otherwise each run of consecutive stored records does.
// The caller passes every event of `call`, in order, to add_event or skip_event, and then calls propose_section.
class EventSectionBuilder {
 public:
  EventSectionBuilder(const AppendCall& call, bool has_supplied_timestamp, Proposer& proposer);

  // `id_entry` is the reservation of the event's id.
  void add_event(const EventView& event, const IdEntry& id_entry);
  void skip_event(const EventView& event);
  void propose_section();

 private:
  EventDigest& add_digest(const EventView& event);

  const AppendCall& call_;
  Proposer& proposer_;
  bool uses_frames_;  // Final from the first stored event on.
  std::vector<EventDigest> digests_;
  std::vector<EventGroup> groups_;
  size_t record_offset_ = 0;  // Of the next event.
  size_t section_bytes_ = 0;  // Of the added records that have not been proposed.
  Timestamp highest_timestamp_;
};

}  // namespace storylog::keeper
