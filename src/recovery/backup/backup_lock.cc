#include "recovery/backup/backup_lock.h"

#include <condition_variable>
#include <ctime>
#include <map>

#include "core/bytes.h"
#include "core/logging.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

constexpr int kRenewalsPerLease = 6;
constexpr int kPollsPerLease = 60;

std::string get_lock_prefix(BackupLock::Kind kind) {
  return kind == BackupLock::Kind::kCreation ? "locks/creation/" : "locks/deletion/";
}

std::string make_revocation_key(const std::string& lock_key) { return "revoked/" + lock_key; }

// Accepts the temporary object of a put too.
bool is_lock_key(std::string_view key) {
  key = get_final_key(key);
  return matches_key_pattern(key.substr(key.rfind('/') + 1), "################");
}

Duration get_boot_time() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

BackupLock::BackupLock(ObjectStore& location, Kind kind, uint64_t id, Duration lease)
    : location_(location), kind_(kind), key_(fmt::format("{}{:016x}", get_lock_prefix(kind), id)), lease_(lease) {}

BackupLock::~BackupLock() {
  renewal_thread_ = {};
  if (location_.delete_object(key_) && !check_held()) std::ignore = location_.delete_object(make_revocation_key(key_));
}

Result<void> BackupLock::acquire() {
  deadline_ = get_boot_time() + lease_ / 2;
  if (auto renewed = renew_lease(); !renewed) return renewed;
  renewal_thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never_notified;
    while (!never_notified.wait_for(lock, stop, lease_ / kRenewalsPerLease, [&] { return stop.stop_requested(); }))
      std::ignore = renew_lease();
  });
  const std::string prefix = get_lock_prefix(kind_ == Kind::kCreation ? Kind::kDeletion : Kind::kCreation);
  // A listing can miss a file while it is replaced, but two in a row cannot.
  for (int listing_count = 0; listing_count < 2; ++listing_count) {
    const Result<std::vector<ObjectInfo>> others = location_.list_objects(prefix);
    if (!others) return others.error();
    if (auto released = wait_for_holders(*others); !released) return released;
    if (auto revoked = kind_ == Kind::kDeletion ? revoke_other_deletions() : Result<void>(); !revoked) return revoked;
  }
  return check_held();
}

// Their lock objects stay, because a creation must still wait for the requests that they have sent.
Result<void> BackupLock::revoke_other_deletions() {
  const Result<std::vector<ObjectInfo>> locks = location_.list_objects(get_lock_prefix(Kind::kDeletion));
  if (!locks) return locks.error();
  for (const auto& [key, size_bytes] : *locks) {
    if (key == key_ || !is_lock_key(key) || get_final_key(key) != key) continue;
    if (auto stored = location_.put_object(make_revocation_key(key), "\n"); !stored) return stored;
  }
  return {};
}

Result<void> BackupLock::check_held() {
  const std::scoped_lock lock(mutex_);
  if (get_boot_time() < deadline_) return {};
  return make_error(ErrorCode::kUnavailable, "the lock {} of the backup location was not renewed for {}", key_,
                    lease_ / 2);
}

Result<void> BackupLock::confirm_held() {
  if (auto held = check_held(); !held) return held;
  const Result<std::string> revocation = location_.read_object(make_revocation_key(key_), 0, 1);
  if (!revocation) return revocation.error().code == ErrorCode::kNotFound ? Result<void>() : revocation.error();
  const std::scoped_lock lock(mutex_);
  deadline_ = {};
  return make_error(ErrorCode::kUnavailable, "another command has taken over the lock {} of the backup location", key_);
}

Result<void> BackupLock::renew_lease() {
  const Duration start_time = get_boot_time();
  if (auto held = check_held(); !held) return held;
  if (auto stored = location_.put_object(key_, view_bytes(++renewal_count_)); !stored) return stored;
  const std::scoped_lock lock(mutex_);
  if (get_boot_time() < deadline_) deadline_ = start_time + lease_ / 2;
  return {};
}

Result<void> BackupLock::wait_for_holders(const std::vector<ObjectInfo>& objects) {
  std::map<std::string, std::optional<Observation>> holders;
  for (const ObjectInfo& object : objects) {
    if (is_lock_key(object.key)) holders[object.key];
  }
  while (true) {
    for (auto holder = holders.begin(); holder != holders.end();) {
      const Result<bool> is_released = poll_holder(holder->first, holder->second);
      if (!is_released) return is_released.error();
      holder = *is_released ? holders.erase(holder) : std::next(holder);
    }
    if (holders.empty()) return {};
    std::this_thread::sleep_for(lease_ / kPollsPerLease);
  }
}

Result<bool> BackupLock::poll_holder(const std::string& key, std::optional<Observation>& observation) {
  const Duration read_time = get_boot_time();
  Result<std::string> content = location_.read_object(key, 0, sizeof(renewal_count_));
  if (!content && content.error().code == ErrorCode::kNotFound) return true;
  if (!content && content.error().code == ErrorCode::kDataLoss) content = std::string();  // A torn put.
  if (!content) return content.error();
  if (!observation) {
    STORYLOG_LOG(kInfo, "waiting for the lock {} to be released, or to stay unchanged for {}", key, lease_);
  } else if (observation->content == *content) {
    if (read_time - observation->time < lease_) return false;
    // The temporary object of an interrupted put has no holder of its own.
    Result<void> deleted =
        get_final_key(key) == key ? location_.put_object(make_revocation_key(key), "\n") : Result<void>();
    if (deleted) deleted = location_.delete_object(key);
    return deleted ? Result<bool>(true) : deleted.error();
  } else if (kind_ == Kind::kDeletion) {
    return make_error(ErrorCode::kUnavailable, "`storylog backup create` is running and holds {}; nothing was deleted",
                      key);
  }
  observation = {*content, get_boot_time()};
  return false;
}

}  // namespace storylog
