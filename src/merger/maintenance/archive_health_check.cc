#include "merger/maintenance/archive_health_check.h"

#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kMaxThreadCount = 64;
constexpr Duration kMaxExtraTimeout = 3s;  // A status request must still end within the default timeout.

}  // namespace

ArchiveHealthCheck::ArchiveHealthCheck(Tiers& tiers)
    : tiers_(tiers),
      probe_(tiers.runtime, "the archive", std::bind_front(&ArchiveHealthCheck::run_probes, this), kMaxExtraTimeout) {
  // The probe and the wait for a file's other holder can each take most of the coordinator's timeout.
  tiers.health->add_concurrent_check([this](const HealthChecks::ProblemsCallback& callback) {
    probe_.check_dependency([this, callback](const Result<void>& /*result*/) {
      const std::optional<Error> problem = find_problem();
      callback(problem ? Problems{"cannot use the archive: " + problem->message} : Problems());
    });
  });
}

std::optional<Error> ArchiveHealthCheck::find_problem() const {
  std::optional<Error> problem = tiers_.archive.find_problem();
  if (!problem && !probe_.get_last_result()) problem = probe_.get_last_result().error();
  return problem;
}

void ArchiveHealthCheck::run_probes(const Callback<void>& callback) {
  if (!tiers_.archive.is_configured()) return post_result(tiers_.runtime, callback, Result<void>());
  if (!tiers_.archive.get_status()) return post_result(tiers_.runtime, callback, tiers_.archive.get_status());
  const auto make_key = [this](int index) { return fmt::format("probes/{:016x}-{}", tiers_.self.disk, index); };
  const std::vector<ObjectStore::Probe> probes =
      tiers_.archive_store->make_probes(make_key(key_index_), make_key(1 - key_index_));
  if (!pool_) pool_ = tiers_.runtime.create_worker_pool("archive-probe", std::min(probes.size(), kMaxThreadCount));
  run_operations(
      tiers_.runtime, probes.size(), SIZE_MAX,
      [this, probes](size_t index, const Callback<void>& on_done) { pool_->compute_result(probes[index], on_done); },
      [this, callback](const Result<void>& result) {
        // Also after a failure: MinIO cannot delete an object that a power loss has torn, but a put replaces it.
        key_index_ = 1 - key_index_;
        callback(result);
      });
}

}  // namespace storylog
