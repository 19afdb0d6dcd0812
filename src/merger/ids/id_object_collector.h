#pragma once

#include <map>

#include "merger/tiers.h"
#include "storage/id_file/id_objects.h"

namespace storylog {

// Lists the archived id files of this merger's share of the stories at a limited rate, and deletes those that are
// expired, have too few slice bits, or are covered by others. They are derived, so a wrong deletion only costs time.
class IdObjectCollector {
 public:
  explicit IdObjectCollector(Tiers& tiers);

 private:
  // All files of some consecutive stories.
  struct Page {
    std::map<StoryId, std::vector<ArchivedIdFile>> stories;
    std::string next_start;  // Empty on the last page.
  };

  static Result<Page> read_page(const std::string& start_after, ObjectStore& store);
  // An empty `start_after` starts a pass.
  void schedule_page(const std::string& start_after);
  void list_page(const std::string& start_after);
  void review_page(const Page& page);
  void delete_obsolete_files(const Page& page, const CatalogRecords& records);

  Tiers& tiers_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
