#include "simulation/harness/summary_workload.h"

#include "core/names.h"

namespace storylog::simulation {

SummaryWorkload::SummaryWorkload(ClientContext& client) : client_(client) {
  if (client.scenario.has_summaries)
    timer_.emplace(client, 2 * client.scenario.max_read_interval, [this] { start_summary(); });
}

SummaryCall SummaryWorkload::draw_call() {
  SeededRandom& random = client_.random;
  if (previous_call_ != nullptr && random.draw_bool()) return {previous_call_->source, previous_call_->options};
  const std::string_view story = random.draw_element(client_.scenario.stories);
  SummaryOptions options{.fields = {kSummarizedField},
                         .wait = random.draw_choice<Duration>({0s, 20ms, 5s}),
                         .skip_expired = random.draw_bool(0.3),
                         .skip_lost = random.draw_bool(0.3)};
  for (const char* name : {"story", "run_id", "kind"}) {
    if (random.draw_bool(0.6)) options.group_by.emplace_back(name);
  }
  if (random.draw_bool(0.3)) options.bucket = random.draw_choice<Duration>({100ms, 1min});
  if (random.draw_bool(0.2)) options.filter.kinds = {client_.draw_kind()};
  if (random.draw_bool(0.2)) options.filter.run_ids = {client_.draw_run_id()};
  if (client_.seen_through != Timestamp() && random.draw_bool(0.4)) {
    options.start = client_.seen_through - random.draw_duration({0ms, 10s});
    if (random.draw_bool(0.3)) options.end = std::get<Timestamp>(*options.start) + random.draw_duration({0ms, 5s});
  }
  return {std::string(random.draw_bool(0.4) ? get_chronicle_name(story) : story), options};
}

void SummaryWorkload::start_summary() {
  if (reader_) return;
  SummaryCall& call = client_.state.history.summaries.emplace_back(draw_call());
  previous_call_ = &call;
  call.call_time = client_.simulator.get_time();
  reader_ = std::make_unique<SummaryReader>(
      client_.session, std::vector{call.source}, call.options, [this, &call](Result<Summary> summary) {
        call.return_time = std::max(client_.simulator.get_time(), client_.seen_through);
        call.result = std::move(summary);
        reader_.reset();
      });
}

}  // namespace storylog::simulation
