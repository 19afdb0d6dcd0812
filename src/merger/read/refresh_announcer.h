#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "merger/tiers.h"

namespace storylog {

// Makes all mergers refresh the catalog record of a story whose segments this one has marked as lost. A merger with the
// former record would serve them from its block cache.
class RefreshAnnouncer {
 public:
  explicit RefreshAnnouncer(Tiers& tiers) : tiers_(tiers), retry_timer_(tiers.runtime.create_timer()) {}

  // Runs `on_done` once each live merger has replied, or its record is too old for a summary. The others get the
  // request again until they reply or are removed, while this process runs.
  void announce_change(StoryId story, const Task& on_done);

 private:
  struct Backlog {
    std::set<StoryId> stories;
    bool is_sending = false;
  };

  void add_to_backlog(const std::string& merger_name, StoryId story);
  void send_next_request(const std::string& merger_name);

  Tiers& tiers_;
  std::map<std::string, Backlog> backlogs_;  // By the merger's name.
  const std::unique_ptr<Timer> retry_timer_;
};

}  // namespace storylog
