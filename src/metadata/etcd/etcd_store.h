#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/settings.h"
#include "metadata/guarded_store.h"
#include "tls/tls_network.h"

namespace storylog {

struct EtcdOptions {
  std::vector<Address> endpoints = {"127.0.0.1:2379"};
  std::string key_prefix = "/storylog";
  TlsOptions tls;
  std::string user;
  std::string password_file;
  Duration watch_probe_interval = 2s;     // Between checks that the member of a watch still responds.
  Duration mirror_probe_interval = 50ms;  // The same while a watch covers all keys, as that of a mirror does.

  std::vector<Setting> list_settings();
};

// Returns a store over the JSON gateway of etcd 3.4 to 3.6, or kInvalidArgument if `options` has no
// endpoint, or unusable TLS or password files. It does not wait for etcd.
Result<std::unique_ptr<GuardedStore>> create_etcd_store(Runtime& runtime, Network& transport,
                                                        const EtcdOptions& options);

}  // namespace storylog
