#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "client/spool/lock_file.h"

namespace storylog::client {

// Holds any number of locks with one descriptor for each file system: each lock is a hard link to the same locked file.
// Thread-safe.
class LockLinkPool : public std::enable_shared_from_this<LockLinkPool> {
  struct LinkedFile {
    std::unique_ptr<LockFile> file;
    std::set<std::string> paths;
  };

 public:
  // Its destruction removes the link, except in a forked child.
  class Link {
   public:
    Link(std::shared_ptr<LockLinkPool> pool, std::shared_ptr<LinkedFile> file, std::string path);
    Link(const Link&) = delete;
    Link& operator=(const Link&) = delete;
    ~Link();

   private:
    const std::shared_ptr<LockLinkPool> pool_;
    const std::shared_ptr<LinkedFile> file_;
    const std::string path_;
  };

  // Replaces any file at `path`. Where a hard link is impossible, the lock takes a descriptor of its own.
  Result<std::unique_ptr<Link>> create_link(const std::string& path);

 private:
  const pid_t process_id_ = ::getpid();
  std::mutex mutex_;
  std::map<dev_t, std::weak_ptr<LinkedFile>> files_;
};

// Returns whether a pool of this user, in any process, holds a link at `path`.
Result<bool> is_link_locked(const std::string& path);

}  // namespace storylog::client
