#include "metadata/etcd/member_check.h"

#include <map>
#include <set>

#include "core/logging.h"
#include "metadata/etcd/gateway_client.h"
#include "runtime/concurrent_loop.h"
#include "runtime/dependency_probe.h"

namespace storylog::etcd {
namespace {

constexpr std::string_view kMemberListTarget = "/v3/cluster/member/list";
constexpr Duration kDeniedListInterval = 1h;  // The client logs each denial.
constexpr Duration kMaxExtraTimeout = 1s;     // Allows two requests on a link with a round trip of 300 ms.

struct Membership {
  std::set<std::string> responder_ids;
  std::map<std::string, std::string> voter_names;  // By member id. Empty if no member has listed them.
  std::vector<Address> silent_endpoints;
};

Result<Membership> decode_responder(const json::object& reply) try {
  return Membership{{std::string(reply.at("header").at("member_id").as_string())}};
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

Result<Membership> decode_member_list(const json::object& reply) try {
  Membership membership;
  membership.responder_ids.emplace(reply.at("header").at("member_id").as_string());
  for (const json::value& element : reply.at("members").as_array()) {
    const json::object& member = element.as_object();
    if (member.contains("isLearner") && member.at("isLearner").as_bool()) continue;
    // A member has no name until its first start.
    const json::value& name = member.contains("name") ? member.at("name") : member.at("peerURLs").at(0);
    membership.voter_names.emplace(member.at("ID").as_string(), name.as_string());
  }
  return membership;
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

Problems list_problems(const Membership& membership) {
  if (membership.responder_ids.empty()) return {"gets no answer from any etcd member"};
  Problems problems;
  for (const auto& [id, name] : membership.voter_names) {
    if (!membership.responder_ids.contains(id))
      problems.push_back(fmt::format("gets no answer from etcd member {} at any of its etcd.endpoints", name));
  }
  // Without the list, the endpoints stand for the voting members.
  const bool has_list = !membership.voter_names.empty();
  if (!has_list) {
    for (const Address& address : membership.silent_endpoints)
      problems.push_back(fmt::format("gets no answer from the etcd member at {}", address));
  }
  if (has_list ? membership.voter_names.size() == 2 : membership.responder_ids.size() == 2 && problems.empty())
    problems.emplace_back("uses an etcd of 2 voting members, which stops if either fails");
  return problems;
}

}  // namespace

// It has its own client, because the store's client would turn to another member.
struct MemberCheck::Endpoint {
  Endpoint(Runtime& runtime, Network& network, const EtcdOptions& options)
      : runtime(runtime),
        address(options.endpoints.front()),
        read_request(serialize_request(MessageCodec(options.key_prefix).encode_get_request(""))),
        client(runtime, network, options),
        probe(runtime, "etcd member " + options.endpoints.front(), std::bind_front(&Endpoint::read_membership, this),
              kMaxExtraTimeout) {}

  // A member answers the list request from its own state, which the read brings up to date.
  void read_membership(const Callback<void>& callback) {
    const auto store_membership = [this, callback](Result<Membership> decoded) {
      if (!decoded) return callback(decoded.error());
      membership = std::move(*decoded);
      callback({});
    };
    client.send_request(kRangeOperation.target, read_request, [=, this](const Result<json::object>& reply) {
      Result<Membership> responder = reply ? decode_responder(*reply) : reply.error();
      if (!responder || runtime.get_monotonic_time() < next_list_time) return store_membership(std::move(responder));
      list_members(*responder, store_membership);
    });
  }

  // With authentication, etcd 3.4.42, 3.5.28 and 3.6.9 allow the request only to root. It then yields `responder`.
  void list_members(const Membership& responder, const Callback<Membership>& callback) {
    client.send_request(kMemberListTarget, serialize_request({}), [=, this](const Result<json::object>& reply) {
      if (reply) return callback(decode_member_list(*reply));
      if (!reply.error().message.starts_with("etcdserver: permission denied")) return callback(reply.error());
      STORYLOG_LOG(kInfo, "etcd at {} denies the member list, so `status` checks only the members in etcd.endpoints",
                   address);
      next_list_time = runtime.get_monotonic_time() + kDeniedListInterval;
      callback(responder);
    });
  }

  Runtime& runtime;
  const Address address;
  MonotonicTime next_list_time;
  const SharedBytes read_request;
  Membership membership;
  GatewayClient client;
  DependencyProbe probe;
};

MemberCheck::MemberCheck(Runtime& runtime, Network& transport, const NetworkDecorator& add_tls, EtcdOptions options,
                         HealthChecks& health, std::shared_ptr<size_t> member_count)
    : runtime_(runtime), tls_network_(add_tls ? add_tls(transport) : nullptr), member_count_(std::move(member_count)) {
  if (!options.key_prefix.ends_with('/')) options.key_prefix += '/';
  for (const Address& address : std::exchange(options.endpoints, {})) {
    options.endpoints = {address};
    endpoints_.push_back(std::make_unique<Endpoint>(runtime, tls_network_ ? *tls_network_ : transport, options));
  }
  health.add_asynchronous_check(std::bind_front(&MemberCheck::check_members, this));
}

MemberCheck::~MemberCheck() = default;

void MemberCheck::check_members(const HealthChecks::ProblemsCallback& callback) {
  const auto combined = std::make_shared<Membership>();
  const auto check_endpoint = [this, combined](size_t index, const Task& on_done) {
    Endpoint& endpoint = *endpoints_[index];
    endpoint.probe.check_dependency([&endpoint, combined, on_done](const Result<void>& answered) {
      Membership membership = answered ? endpoint.membership : Membership();
      combined->responder_ids.merge(membership.responder_ids);
      combined->voter_names.merge(membership.voter_names);
      if (!answered) combined->silent_endpoints.push_back(endpoint.address);
      on_done();
    });
  };
  run_concurrent_loop(runtime_, endpoints_.size(), SIZE_MAX, check_endpoint,
                      [combined, callback, member_count = member_count_] {
                        if (!combined->voter_names.empty()) *member_count = combined->voter_names.size();
                        callback(list_problems(*combined));
                      });
}

}  // namespace storylog::etcd
