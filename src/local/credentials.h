// The certificate and the admin token of a local cluster. Even a cluster that is not secure has a certificate, which
// its etcd requires: etcd serves HTTP, so otherwise any web page could send it requests.
#pragma once

#include <filesystem>

#include "local/cluster_definition.h"
#include "storylog/access.h"
#include "tls/tls_network.h"

namespace storylog::local {

// All nodes and etcd members share these files.
TlsOptions get_tls_files(const std::filesystem::path& cluster_directory);
Credentials get_admin_credentials(const std::filesystem::path& cluster_directory);

// Returns the decorator with which this process connects to the nodes as one of them.
Result<NetworkDecorator> load_node_credentials(const std::filesystem::path& cluster_directory,
                                               const ClusterDefinition& definition);

// Each of these does nothing if its files exist. The second requires a running, secure cluster.
Result<void> create_certificates(const std::filesystem::path& cluster_directory);
Result<void> create_admin_token(const std::filesystem::path& cluster_directory, const ClusterDefinition& definition);

}  // namespace storylog::local
