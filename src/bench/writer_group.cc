#include "bench/writer_group.h"

#include <algorithm>

namespace storylog::bench {

WriterGroup::WriterGroup(ThreadContext& context, const WriterGroupOptions& options,
                         std::unique_ptr<LogClient> duplicate_client)
    : context_(context),
      options_(options),
      start_timer_(context.runtime.create_timer()),
      duplicate_sender_(context, std::move(duplicate_client)) {}

void WriterGroup::add_writer(std::unique_ptr<LogClient> client, uint32_t writer_index) {
  writers_.emplace_back(context_, std::move(client), duplicate_sender_, writer_index, [this](LoadWriter& writer) {
    if (options_.is_saturating) fill_pipeline(writer);
  });
}

void WriterGroup::prepare_run(Callback<void> callback) {
  run_operations(
      context_.runtime, context_.workload.creates_stories ? writers_.size() : 0, kPreparationConcurrency,
      [this](size_t index, Callback<void> on_opened) { writers_[index].open_stories(std::move(on_opened)); },
      std::move(callback));
}

void WriterGroup::start_run() {
  if (options_.is_saturating) {
    start_timer_->start(context_.get_delay_until(context_.run.load_start), [this] {
      for (LoadWriter& writer : writers_) fill_pipeline(writer);
    });
    return;
  }
  if (options_.has_steps) return start_steps();
  const double scale =
      static_cast<double>(writers_.size()) / options_.total_writer_count / context_.workload.batch_size;
  arrivals_.emplace(context_, options_.initial_rate, options_.ramp, scale, [this](Duration due_time) {
    handle_arrival(writers_[context_.random.generate_index(writers_.size())], due_time);
  });
}

void WriterGroup::start_steps() {
  std::vector<uint32_t> writer_indexes;
  for (const LoadWriter& writer : writers_) writer_indexes.push_back(writer.get_writer_index());
  const auto events_per_step = static_cast<double>(options_.total_writer_count * context_.workload.batch_size);
  const Duration step_interval = std::chrono::ceil<Duration>(1s * (events_per_step / options_.initial_rate));
  steps_.emplace(context_, std::move(writer_indexes), step_interval,
                 [this](size_t position, Duration due_time) { handle_arrival(writers_[position], due_time); });
}

bool WriterGroup::is_finished() {
  return (!arrivals_ || arrivals_->is_finished()) && (!steps_ || steps_->is_finished()) &&
         !duplicate_sender_.has_pending_duplicates() && std::ranges::all_of(writers_, &LoadWriter::is_idle);
}

void WriterGroup::handle_arrival(LoadWriter& writer, Duration due_time) {
  const Duration now = context_.get_time();
  count_offered_batch(due_time);
  context_.record_latency(&Measurements::send_delay, due_time);
  if (IntervalMeasurements* phase = context_.find_phase(due_time)) phase->send_delay.add_sample(now - due_time);
  if (writer.get_pending_count() >= options_.max_pending_count || now > context_.run.get_last_send_time()) {
    context_.count_failed_appends("SKIPPED", due_time, context_.workload.batch_size);
  } else {
    writer.append_batch(due_time, now);
  }
}

void WriterGroup::fill_pipeline(LoadWriter& writer) {
  while (writer.get_pending_count() + context_.workload.batch_size <= context_.workload.pipeline_depth) {
    const Duration now = context_.get_time();
    if (now >= context_.run.get_load_end()) return;
    count_offered_batch(now);
    writer.append_batch(now, now);
  }
}

void WriterGroup::count_offered_batch(Duration due_time) {
  for (IntervalMeasurements* interval : context_.find_intervals(due_time, due_time)) {
    if (interval != nullptr) interval->offered_count += context_.workload.batch_size;
  }
}

}  // namespace storylog::bench
