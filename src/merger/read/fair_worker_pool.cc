#include "merger/read/fair_worker_pool.h"

namespace storylog {

void FairWorkerPool::submit_job(Job job) {
  if (running_count_ < slot_count_) return start_job(std::move(job));
  const StoryId story = job.owner.story;
  jobs_.push_item(find_chronicle_(story), story, std::move(job));
}

void FairWorkerPool::start_job(Job job) {
  if (job.owner.is_cancelled()) return runtime_.post_task(std::move(job.on_complete));
  ++running_count_;
  pool_.submit_job(std::move(job.run), [this, on_complete = std::move(job.on_complete)] {
    --running_count_;
    while (running_count_ < slot_count_ && jobs_.get_size() > 0) start_job(jobs_.pop_item());
    on_complete();
  });
}

}  // namespace storylog
