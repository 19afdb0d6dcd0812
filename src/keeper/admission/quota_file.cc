#include "keeper/admission/quota_file.h"

#include <algorithm>
#include <tuple>

#include "core/logging.h"
#include "runtime/files.h"
#include "storage/segment/sealed_record.h"

namespace storylog::keeper {
namespace {

constexpr Duration kRetryDelay = 10s;
constexpr Duration kRateWriteInterval = 10s;  // The keeper's part of a rate changes with each report.

auto get_limits(const QuotaAllowance& allowance) {
  return std::tie(allowance.chronicle, allowance.quota_events_per_second, allowance.refusal_cause);
}

}  // namespace

QuotaFile::QuotaFile(Runtime& runtime, const std::string& data_directory)
    : runtime_(runtime), path_(data_directory + "/quotas"), worker_(runtime.create_worker_pool("quotas", 1)) {
  const Result<std::string> content = read_file(runtime.get_file_system(), path_);
  Result<StoredAllowances> stored = content ? unseal_record<StoredAllowances>(*content) : content.error();
  if (stored) {
    stored_allowances_ = std::move(stored->allowances);
  } else if (stored.error().code != ErrorCode::kNotFound) {
    STORYLOG_LOG(kWarning, "ignored {}: {}", path_, stored.error().message);
  }
}

void QuotaFile::store_allowances(const std::vector<QuotaAllowance>& allowances) {
  constexpr auto kRate = &QuotaAllowance::events_per_second;
  const MonotonicTime now = runtime_.get_monotonic_time();
  const bool is_current =
      std::ranges::equal(allowances, stored_allowances_, {}, get_limits, get_limits) &&
      (now < next_rate_write_time_ || std::ranges::equal(allowances, stored_allowances_, {}, kRate, kRate));
  if (is_current || now < next_write_time_) return;
  next_write_time_ = MonotonicTime::max();
  next_rate_write_time_ = now + kRateWriteInterval;
  worker_->compute_result(
      [this, content = seal_record(StoredAllowances{allowances})] {
        return write_file_atomically(runtime_.get_file_system(), path_, content);
      },
      [this, allowances](const Result<void>& written) {
        next_write_time_ = runtime_.get_monotonic_time() + (written ? 0ns : kRetryDelay);
        if (written) {
          stored_allowances_ = allowances;
        } else {
          STORYLOG_LOG(kWarning, "cannot store the quotas: {}", written.error().message);
        }
      });
}

}  // namespace storylog::keeper
