#pragma once

#include <memory>

#include "merger/tiers.h"

namespace storylog {

// Deletes a story's id files of version 1 once its holders have indexed it. They are in the archive or, if none is
// configured, in each merger's data directory.
class OldIdFileCollector {
 public:
  explicit OldIdFileCollector(Tiers& tiers);

 private:
  void schedule_pass();
  void collect_story(const std::string& story_key, const Task& on_done);
  template <typename T>
  void run_job(std::function<Result<T>(ObjectStore&)> job, Callback<T> callback);

  Tiers& tiers_;
  const std::unique_ptr<ObjectStore> local_store_;
  std::unique_ptr<WorkerPool> local_pool_;
};

}  // namespace storylog
