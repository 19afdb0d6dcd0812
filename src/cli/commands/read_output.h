#pragma once

#include <deque>
#include <functional>
#include <future>
#include <string>

#include "cli/output.h"
#include "storylog/read.h"

namespace storylog::cli {

struct FormattedBatch {
  EventBatch batch;
  std::string event_lines;  // Without the last newline.
};

// Reads and formats the next batches on other threads, while the caller writes the current one.
class BatchFormatter {
 public:
  // `read_batch` runs on one thread at a time, and not after an error or a verdict.
  BatchFormatter(std::function<Result<EventBatch>()> read_batch, bool is_json)
      : read_batch_(std::move(read_batch)), is_json_(is_json) {}

  // Call it until it returns an error or a verdict, because the destructor waits for the pending reads.
  Result<FormattedBatch> take_batch();

 private:
  void start_batch();

  const std::function<Result<EventBatch>()> read_batch_;
  const bool is_json_;
  std::future<bool> has_next_batch_;  // Ready once the last pending batch is read.
  std::deque<std::future<Result<FormattedBatch>>> pending_batches_;
};

std::string describe_verdict(const Verdict& verdict);

// Writes one line per event, then the verdict if the batch has one.
void write_batch(const FormattedBatch& formatted, Output& output);

}  // namespace storylog::cli
