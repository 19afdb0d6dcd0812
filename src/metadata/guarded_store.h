#pragma once

#include <functional>
#include <string>

#include "metadata/metadata_store.h"

namespace storylog {

constexpr std::string_view kRevisionMarkerPrefix = "witnesses/";

// How much of the metadata's history one node depends on.
struct KnownRevisions {
  Revision written;   // Of the node's last confirmed transaction.
  Revision observed;  // The highest in any reply.

  bool operator==(const KnownRevisions&) const = default;
};

// The conditions under which a store holds the metadata that a node used before.
struct MetadataGuard {
  std::string cluster_key;  // Must have `cluster_value`.
  std::string cluster_value;
  // Must have been written at `revisions.written` or later. Every transaction of the node writes it, and no other
  // node does, so the writes of others cannot conceal a rollback. Likewise, the store must have `revisions.observed`,
  // and the last write below kRevisionMarkerPrefix that a watch has reported.
  std::string revision_marker_key;
  // Must be absent. The first node that detects a rollback creates it, and so stops all other nodes too.
  std::string rollback_key;
  KnownRevisions revisions;
  std::function<void(const Error&)> on_violation;  // Must not destroy the store.
  // Receives a value of `cluster_key` other than `cluster_value`. If it returns true, that value replaces
  // `cluster_value`, and the request is repeated instead of failing.
  std::function<bool(const std::string&)> adopt_cluster_value = [](const std::string&) { return false; };
};

// A store whose content can be lost, rolled back or replaced.
class GuardedStore : public MetadataStore {
 public:
  // Makes every later read and transaction depend atomically on `guard`. If a condition does not hold, the request
  // fails with kUnavailable after a call of `on_violation`. It has no effect, unless only its reply shows that the
  // store lacks an observed revision. Call it at most once.
  virtual void set_guard(MetadataGuard guard) = 0;

  // Like get_key, but reads whatever store answers.
  virtual void get_unguarded_key(const std::string& key, Callback<std::optional<KeyValue>> callback) = 0;

  // Requires a guard.
  virtual KnownRevisions get_known_revisions() const = 0;

  ClusterVersion get_cluster_version() const override { return cluster_version_; }
  void set_cluster_version(ClusterVersion version) { cluster_version_ = version; }

 private:
  ClusterVersion cluster_version_ = kBaseClusterVersion;
};

}  // namespace storylog
