#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/read/range_reader.h"
#include "core/lru_cache.h"
#include "storylog/summary.h"

namespace storylog {

struct SummaryDraft;
struct CachedSummary;

using SummaryCache = LruCache<std::string, std::shared_ptr<const CachedSummary>>;

// A cache that replaces those of several sessions on one thread. No session finds another's entries.
struct SharedSummaryCache {
  SummaryCache* entries = nullptr;
  uint64_t session_id = 0;
};

// Computes one summary from a replay, in which mergers replace events by partial summaries. The replay alone decides
// the verdict and the errors. Destruction is allowed inside the callback.
//
// The session caches the final part of a summary that omits nothing. A repetition reads only the later events, while a
// replay without events confirms that nothing of the cached range has since expired, been deleted or been lost.
class SummaryReader {
 public:
  SummaryReader(Session& session, std::vector<std::string> sources, SummaryOptions options, Callback<Summary> callback,
                SharedSummaryCache shared_cache = {});
  SummaryReader(const SummaryReader&) = delete;
  SummaryReader& operator=(const SummaryReader&) = delete;
  ~SummaryReader();

 private:
  void start_summary();
  std::unique_ptr<RangeReader> create_reader(std::optional<TimeBound> start, TimeBound end, bool selects_events) const;
  void cancel_pass();
  // Discards the previous pass, and reads without the cache.
  void start_pass(TimeBound end);
  void start_cached_pass();
  void confirm_cached_range();
  void read_events();
  // Requires that no job is running.
  void add_batch(Result<EventBatch> batch);
  void finish_batch(std::optional<Verdict> verdict, const Result<void>& added);
  Result<void> charge_draft();
  // Raises the charge to `size_bytes`. It lasts until the destruction.
  Result<void> charge_budget(size_t size_bytes);
  void handle_error(const Error& error);
  void finish_cached_pass();
  void finish_pass(Verdict verdict);
  void build_rows(const Verdict& verdict);
  void finish_summary(Result<Summary> summary);

  Session& session_;
  const std::vector<std::string> sources_;
  SummaryOptions options_;
  Callback<Summary> callback_;
  const uint64_t restore_count_;
  SummaryCache& cache_;
  const uint64_t session_id_;
  std::string cache_key_;                        // Empty if the summary is not cached.
  std::shared_ptr<const CachedSummary> cached_;  // Set while the pass continues it.
  std::shared_ptr<SummaryDraft> draft_;          // Null while the pass has added nothing to `cached_`.
  bool is_job_running_ = false;                  // A worker thread then owns `draft_`, while the next batch is read.
  std::optional<Result<EventBatch>> next_batch_;
  std::unique_ptr<RangeReader> reader_;
  std::unique_ptr<RangeReader> confirmation_reader_;  // Null once it has confirmed the cached range.
  std::optional<Verdict> suffix_verdict_;             // Of the range after the cached one.
  std::optional<Verdict> incomplete_verdict_;         // Of the first pass, if a later one ends at its complete_through.
  int pass_count_ = 0;
  bool can_restart_after_expiry_;
  size_t charged_bytes_ = 0;
  CallbackScope scope_;  // Of the current pass.
};

}  // namespace storylog
