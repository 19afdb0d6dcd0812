#pragma once

#include <gtest/gtest.h>

#include "local/credentials.h"
#include "local/node_supervisor.h"
#include "local/ports.h"
#include "metadata/etcd/etcd_store.h"
#include "support/run_until.h"
#include "support/temporary_directory.h"

namespace storylog {

// Runs real etcd processes.
struct EtcdTest : testing::Test {
  ~EtcdTest() override { EXPECT_TRUE(supervisor.stop_nodes(definition.nodes, 0s)); }

  void start_members(size_t member_count) {
    ASSERT_TRUE(definition.grow_role(local::kEtcdRole, member_count, ports.base_port));
    ASSERT_TRUE(local::create_certificates(directory.get_path()));
    ASSERT_TRUE(supervisor.launch_nodes(definition, definition.nodes));
    for (const local::LocalNode& node : definition.nodes) endpoints.push_back(local::make_loopback_address(node.port));
    open_store(endpoints, "/test");
    ASSERT_FALSE(get_key("absent"));
  }

  void open_store(const std::vector<Address>& store_endpoints, const std::string& key_prefix) {
    store = *create_etcd_store(runtime, runtime.get_network(), {store_endpoints, key_prefix, tls_files});
  }

  template <typename T>
  Result<T> wait_for_result(const std::function<void(Callback<T>)>& start_request) {
    std::optional<Result<T>> result;
    start_request([&](Result<T> value) { result = std::move(value); });
    EXPECT_TRUE(run_until(runtime, [&] { return result.has_value(); }));
    return result.value();
  }

  // Repeats the request, because etcd may be starting or electing a leader.
  template <typename T>
  T wait_for_value(const std::function<void(Callback<T>)>& start_request) {
    constexpr int kMaxRetryCount = 20;
    for (int retry_count = 0; retry_count < kMaxRetryCount; ++retry_count) {
      if (Result<T> result = wait_for_result<T>(start_request)) return *result;
    }
    throw std::runtime_error("etcd is unavailable");
  }

  std::optional<KeyValue> get_key(const std::string& key) {
    return wait_for_value<std::optional<KeyValue>>([&](auto callback) { store->get_key(key, callback); });
  }

  KeyListing list_keys(const std::string& prefix) {
    return wait_for_value<KeyListing>([&](auto callback) { store->list_keys(prefix, callback); });
  }

  std::optional<Revision> commit_transaction(const Transaction& transaction) {
    return wait_for_value<std::optional<Revision>>(
        [&](auto callback) { store->commit_transaction(transaction, callback); });
  }

  // Applies `writes` exactly once, even if the store repeats the request, and returns their revision.
  Revision write_keys(std::vector<Transaction::Write> writes) {
    const std::string marker_key = fmt::format("marker/{}", runtime.generate_random());
    writes.push_back({marker_key, ""});
    const std::optional<Revision> reported_revision = commit_transaction({{{marker_key, {}}}, writes});
    const Revision revision = get_key(marker_key).value().revision;
    EXPECT_EQ(reported_revision.value_or(revision), revision);
    return revision;
  }

  void start_watch(const std::string& prefix, Revision revision) {
    watch = store->watch_keys(prefix, revision, [this](Result<std::vector<KeyChange>> batch) {
      if (batch) {
        changes.insert(changes.end(), batch->begin(), batch->end());
      } else {
        watch.reset();
        watch_error = batch.error().message;
        watch_error_code = batch.error().code;
      }
    });
  }

  TemporaryDirectory directory;
  local::PortReservation ports = *local::reserve_ports(3 * local::kPortsPerNode);
  local::NodeSupervisor supervisor{directory.get_path()};
  TlsOptions tls_files = local::get_tls_files(directory.get_path());
  local::ClusterDefinition definition;
  std::vector<Address> endpoints;
  LinuxRuntime runtime;
  std::unique_ptr<GuardedStore> store;
  std::unique_ptr<MetadataWatch> watch;
  std::vector<KeyChange> changes;
  std::string watch_error;
  std::optional<ErrorCode> watch_error_code;
};

}  // namespace storylog
