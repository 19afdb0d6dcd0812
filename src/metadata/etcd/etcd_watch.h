#pragma once

#include "metadata/etcd/gateway_client.h"
#include "metadata/etcd/gateway_messages.h"
#include "metadata/etcd/http_connection.h"
#include "metadata/watch_verifier.h"

namespace storylog::etcd {

// A watch on one member. The gateway sends no heartbeat, so a silent stream is checked with requests on a second
// connection, which fail if the member hangs, is cut off or has rebooted. They also keep a simple token from expiring.
// Each of these probes is also a check of the WatchVerifier.
class EtcdWatch final : public MetadataWatch {
 public:
  // Uses the member that answered `client` last, and its token. `client` must outlive the watch.
  // A watch of all keys feeds a mirror, for which every metadata change waits, so it is an urgent MemberObserver.
  EtcdWatch(Runtime& runtime, GatewayClient& client, MessageCodec codec, std::string_view prefix, Revision revision,
            Duration probe_interval, Callback<std::vector<KeyChange>> callback);

 private:
  void handle_line(std::string_view line);
  void schedule_probe();
  void send_probe();
  void handle_probe_response(const Result<HttpResponse>& response);
  void deliver_changes(std::vector<KeyChange> changes);
  void end_watch(std::string_view reason, ErrorCode code = ErrorCode::kUnavailable);

  GatewayClient& client_;
  const Address endpoint_;
  const MessageCodec codec_;
  const Revision start_revision_;
  const Duration probe_interval_;
  Callback<std::vector<KeyChange>> callback_;
  WatchVerifier verifier_{start_revision_};
  bool is_probing_ = false;
  std::optional<HttpConnection> stream_connection_;
  std::optional<HttpConnection> probe_connection_;
  std::unique_ptr<Timer> probe_timer_;
  std::shared_ptr<GatewayClient::MemberObserver> observer_;
};

}  // namespace storylog::etcd
