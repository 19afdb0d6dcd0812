#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storylog/admin_types.h"
#include "storylog/client.h"
#include "storylog/upgrade.h"

namespace storylog {

// Administers stories, chronicles, nodes and tokens. A cheap, copyable, thread-safe handle whose calls block.
//
// Every call is idempotent. One that times out fails with kUnavailable, and a change that it started continues.
class Admin {
 public:
  explicit Admin(const Client& client, Duration timeout = kDefaultTimeout);

  // Also reuses the name of a deleted story. If the story exists, a setting that contradicts it is kInvalidArgument.
  Result<StorySummary> create_story(std::string path, const StorySettings& settings = {}) const;
  Result<StoryDescription> describe_story(std::string path) const;
  // Pins the number of shards and waits until the story has that many. Without `shard_count`, removes the pin.
  Result<StorySummary> reshard_story(std::string path, std::optional<uint32_t> shard_count) const;
  // Zero keeps events forever. What has expired stays expired.
  Result<StorySummary> set_retention(std::string path, Duration retention) const;
  // Afterwards reads are kExpired, and appends and further deletions are kNotFound.
  Result<void> delete_story(std::string path) const;
  // Gives up the story's segments that have no readable copy, and lets it store new claims again, although a claim in
  // a lost range can then be won a second time. `path` may also be a chronicle, or "*" for the whole cluster.
  // An archive object whose summary exists is given up only if it is among `object_keys`, since it may be copied back.
  Result<void> accept_story_loss(std::string path, std::vector<std::string> object_keys = {}) const;
  // Deletes the chronicle's stories, and returns their number. The timeout applies to each story.
  Result<uint64_t> delete_chronicle(const std::string& chronicle) const;

  // Is kNotFound if the chronicle has no stories, and its quota was never set.
  Result<ChronicleDescription> describe_chronicle(std::string chronicle) const;
  // Takes effect within about a second. The chronicle need not have stories.
  Result<ChronicleDescription> set_quota(std::string chronicle, const QuotaSettings& settings) const;

  // A page may be empty even if it is not the last.
  Result<Page<StorySummary>> list_stories(std::optional<std::string> chronicle = {}, std::string page_token = {}) const;
  Result<Page<ChronicleSummary>> list_chronicles(std::string page_token = {}) const;

  // Returns the first healthy status, or the last status once `wait` has passed. A nonzero `wait` replaces the timeout.
  Result<ClusterStatus> get_status(Duration wait = {}) const;
  Result<std::vector<NodeDescription>> list_nodes() const;
  // Moves the node's data and work to other nodes, and waits until it can be stopped.
  Result<void> drain_node(std::string name) const;
  Result<void> cancel_drain(std::string name) const;
  // Drains the node, and then unregisters it.
  Result<void> remove_node(std::string name) const;
  // Unregisters a node that is down, and declares that its disk will never return.
  Result<void> remove_lost_node(std::string name) const;
  // Lets a removed node join again when it is started.
  Result<void> readmit_node(std::string name) const;
  // Lets a partition that has lost data go on without it. Its stories get a range that reads as kDataLoss.
  // Returns an empty list once they accept appends. If that first needs the reopening of other partitions, returns
  // those.
  Result<std::vector<uint64_t>> reopen_partition(uint64_t partition) const;

  Result<UpgradeStatus> get_upgrade_status() const;
  // Raises the cluster version to the highest that all registered nodes support, after which none can be rolled back.
  // Is kInvalidArgument while only some nodes have a newer release.
  Result<UpgradeStatus> finalize_upgrade() const;

  // Unlike the other calls, each call has an effect of its own: it creates another token.
  // With a `lifetime`, which must be positive, the token expires after that long, on open connections too.
  Result<CreatedToken> create_token(std::string name, std::vector<Grant> grants,
                                    std::optional<Duration> lifetime = {}) const;
  // Includes revoked and expired tokens.
  Result<std::vector<TokenDescription>> list_tokens() const;
  // Each node that etcd or a coordinator reaches refuses the token about a second later, on open connections too.
  Result<TokenDescription> revoke_token(std::string id) const;

 private:
  std::shared_ptr<ClientThread> thread_;
  Duration timeout_;
};

}  // namespace storylog
