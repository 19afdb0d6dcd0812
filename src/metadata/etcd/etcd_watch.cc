#include "metadata/etcd/etcd_watch.h"

#include <algorithm>

namespace storylog::etcd {
namespace {

constexpr Duration kProbeTimeout = 2s;

// Version 1 of the gateway library ends a stream with an error object that has no final newline.
std::string describe_stream_end(const Result<HttpResponse>& remainder) {
  if (!remainder) return remainder.error().message;
  const Result<json::object, GatewayError> reply = parse_reply(remainder->status, remainder->body);
  return reply || remainder->body.empty() ? "end of stream" : reply.error().error.message;
}

}  // namespace

EtcdWatch::EtcdWatch(Runtime& runtime, GatewayClient& client, MessageCodec codec, std::string_view prefix,
                     Revision revision, Duration probe_interval, Callback<std::vector<KeyChange>> callback)
    : client_(client),
      endpoint_(client.get_last_endpoint()),
      codec_(std::move(codec)),
      start_revision_(revision),
      probe_interval_(probe_interval),
      callback_(std::move(callback)),
      stream_connection_(std::in_place, client.get_address_selector(), endpoint_),
      probe_connection_(std::in_place, client.get_address_selector(), endpoint_),
      probe_timer_(runtime.create_timer()),
      observer_(std::make_shared<GatewayClient::MemberObserver>()) {
  *observer_ = {endpoint_, prefix.empty(), [this] { end_watch("another member answered a probe first"); }};
  client.add_observer(observer_);
  // etcd 3.4 silently omits deletions from a watch that starts exactly at the compacted revision. Starting one
  // revision early turns that case into a compaction error. Revision 0 would mean "from now on".
  const Revision first_revision = std::max(revision, Revision{1});
  stream_connection_->post_request(
      "/v3/watch", client.get_token(), codec_.encode_watch_request(prefix, first_revision),
      [this](const Result<HttpResponse>& remainder) { end_watch(describe_stream_end(remainder)); },
      [this](std::string_view line) { handle_line(line); });
  // The nodes of a cluster start their watches together, and would otherwise always probe at the same time.
  probe_timer_->start(probe_interval - Duration(runtime.generate_random() % probe_interval.count()),
                      [this] { send_probe(); });
}

void EtcdWatch::handle_line(std::string_view line) {
  const Result<json::object, GatewayError> reply = parse_reply(kHttpOk, line);
  if (!reply) return end_watch(reply.error().error.message);
  Result<std::vector<KeyChange>> changes = codec_.decode_watch_reply(*reply);
  if (!changes) return end_watch(changes.error().message, changes.error().code);
  std::erase_if(*changes, [this](const KeyChange& change) { return change.revision <= start_revision_; });
  deliver_changes(verifier_.add_changes(std::move(*changes)));
}

void EtcdWatch::deliver_changes(std::vector<KeyChange> changes) {
  if (verifier_.needs_check() && !is_probing_) probe_timer_->start(0s, [this] { send_probe(); });
  if (changes.empty()) return;
  const auto callback = callback_;  // The call may destroy the watch.
  callback(std::move(changes));
}

void EtcdWatch::schedule_probe() {
  probe_timer_->start(probe_interval_, [this] { send_probe(); });
}

void EtcdWatch::send_probe() {
  if (!probe_connection_->is_open()) return end_watch("the connection was closed");
  is_probing_ = true;
  probe_timer_->start(kProbeTimeout, [this] {
    client_.get_address_selector().report_timeout(probe_connection_->get_generation());
    end_watch(fmt::format("no response within {}", kProbeTimeout));
  });
  probe_connection_->post_request(kRangeOperation.target, client_.get_token(),
                                  codec_.encode_probe_request(std::max(verifier_.start_check(), Revision{1})),
                                  std::bind_front(&EtcdWatch::handle_probe_response, this));
}

void EtcdWatch::handle_probe_response(const Result<HttpResponse>& response) {
  if (!response) return end_watch(response.error().message);
  is_probing_ = false;
  schedule_probe();
  const Result<json::object, GatewayError> reply = parse_reply(response->status, response->body);
  if (!reply && reply.error().is_compacted) return end_watch(reply.error().error.message, ErrorCode::kExpired);
  const Result<RangePage> page = reply ? codec_.decode_range_reply(*reply) : reply.error().error;
  if (page) return deliver_changes(verifier_.finish_check(page->listing.revision));
  // Even an error shows that the member runs. One that stays without a leader ends the stream by itself.
  if (verifier_.needs_check()) end_watch(page.error().message);
}

void EtcdWatch::end_watch(std::string_view reason, ErrorCode code) {
  const Error error = make_error(code, "etcd watch on {} ended: {}", endpoint_, reason);
  client_.get_address_selector().report_error(stream_connection_->get_generation(), reason);
  stream_connection_.reset();
  probe_connection_.reset();
  probe_timer_->cancel();
  observer_.reset();
  std::exchange(callback_, {})(error);
}

}  // namespace storylog::etcd
