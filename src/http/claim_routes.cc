#include "client/claims/claim_call.h"
#include "client/claims/claim_listing.h"
#include "http/routes.h"
#include "http/token_monitor.h"
#include "http/write_guard.h"
#include "json/claim_json.h"
#include "json/json_forms.h"
#include "json/line_splitter.h"

namespace storylog::http {
namespace {

constexpr size_t kMaxBodyBytes = kMiB;
// The event loop formats this much at a time, once the client has received all but this much.
constexpr size_t kChunkBytes = 64 * kKiB;

class ClaimHandler final : public RequestHandler {
 public:
  ClaimHandler(Call& call, ClaimRequest request) : call_(call), request_(std::move(request)) {}

  void handle_body(std::string_view bytes) override {
    UploadBudget::Reservation& reservation = call_.connection.get_reservation();
    reservation.set_size(body_.append(bytes).size());
    if (body_.size() > kMaxBodyBytes) {
      call_.response.send_error(make_error(ErrorCode::kInvalidArgument, "the body exceeds {} bytes", kMaxBodyBytes));
    } else if (!reservation.request_growth()) {
      call_.response.send_error(
          make_error(ErrorCode::kOverloaded, "this coordinator's uploads hold {} bytes", UploadBudget::kCapacityBytes));
    }
  }

  void finish_body() override {
    ResponseWriter& response = call_.response;
    const Result<void> decoded = decode_claim_request(remove_byte_order_mark(body_), request_.action, request_.holder,
                                                      request_.options, request_.result_kind);
    if (!decoded) return response.send_error(decoded.error());
    const bool is_take = request_.action == ClaimAction::kTake;
    operation_.emplace(call_.get_session(), std::move(request_), [&response, is_take](const ClaimResult& claim) {
      if (!claim) return response.send_error(claim.error(), encode_error_details(claim.error()));
      if (!is_take) return response.send_json(Status::kOk, encode_claim_status(*claim));
      response.send_json(claim->won ? Status::kOk : Status::kConflict, encode_claim(*claim));
    });
  }

 private:
  Call& call_;
  ClaimRequest request_;
  std::string body_;
  std::optional<ClaimCall> operation_;
};

// Holds the payloads of one part of the list at a time. The verdict therefore follows the items.
class ClaimListHandler final : public RequestHandler {
 public:
  ClaimListHandler(Call& call, std::optional<std::vector<std::string>> operation_ids, ClaimListOptions options)
      : response_(call.response), token_monitor_(call, std::bind_front(&ClaimListHandler::refuse_token, this)) {
    listing_.emplace(call.get_session(), call.source, std::move(operation_ids), std::move(options),
                     std::bind_front(&ClaimListHandler::handle_part, this), ClaimListing::Mode::kInParts);
  }

 private:
  void handle_part(ClaimListResult part) {
    if (!part) return response_.send_error(part.error());
    part_ = std::move(*part);
    part_index_ = 0;
    if (response_.has_started()) return send_chunk({});
    response_.start_stream(Status::kOk, "application/json");
    send_chunk(R"({"items":[)");
  }

  void send_chunk(std::string chunk) {
    for (; part_index_ < part_.size() && chunk.size() < kChunkBytes; ++part_index_) {
      if (std::exchange(has_items_, true)) chunk += ',';
      chunk += serialize_json(encode_claim_status(part_[part_index_]));
    }
    const bool is_part_sent = part_index_ == part_.size();
    const bool is_last = is_part_sent && !listing_->has_more_parts();
    if (is_last) chunk += "]," + serialize_json(encode_claim_list_verdict(part_)).substr(1) + '\n';
    if (!chunk.empty()) response_.write_chunk(std::move(chunk));
    token_monitor_.record_output();
    if (is_last) {
      token_monitor_.stop_checks();
      return response_.finish_stream();
    }
    response_.wait_for_drain(kChunkBytes, [this, is_part_sent] {
      if (!listing_) return;
      if (!is_part_sent) return send_chunk({});
      part_.clear();
      listing_->read_next_part();
    });
  }

  void refuse_token(const Error& /*error*/) {
    listing_.reset();
    response_.abort_stream();
  }

  ResponseWriter& response_;
  TokenMonitor token_monitor_;
  std::optional<ClaimListing> listing_;  // Absent once the token is refused.
  ClaimList part_;
  size_t part_index_ = 0;  // Of the next status to send.
  bool has_items_ = false;
};

RouteResult start_claim(ClaimAction action, Call& call) {
  ClaimRequest request{.story_path = call.source, .action = action};
  call.query.read_value("timeout", request.options.timeout);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  return require_write_right(call, request.options.timeout,
                             [&call, request] { return std::make_unique<ClaimHandler>(call, request); });
}

RouteResult start_listing(Call& call) {
  ClaimListOptions options;
  call.query.read_value("limit", options.limit);
  call.query.read_value("after", options.after);
  call.query.read_value("timeout", options.timeout);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  if (auto parsed = assign_result(parse_claim_states(call.query.list_values("state")), options.states); !parsed)
    return parsed.error();
  std::optional operation_ids = call.query.list_values("operation_id");
  if (operation_ids->empty()) operation_ids.reset();
  return std::make_unique<ClaimListHandler>(call, std::move(operation_ids), std::move(options));
}

Route make_action_route(std::string_view path, ClaimAction action) {
  return {"POST", path, {"timeout"}, std::bind_front(start_claim, action)};
}

}  // namespace

std::vector<Route> list_claim_routes() {
  return {make_action_route("/v1/chronicles/{chronicle}/stories/{story}/claims", ClaimAction::kTake),
          make_action_route("/v1/chronicles/{chronicle}/stories/{story}/claims/renew", ClaimAction::kRenew),
          make_action_route("/v1/chronicles/{chronicle}/stories/{story}/claims/release", ClaimAction::kRelease),
          make_action_route("/v1/chronicles/{chronicle}/stories/{story}/claims/finish", ClaimAction::kFinish),
          {"GET",
           "/v1/chronicles/{chronicle}/stories/{story}/claims",
           {"operation_id", "state", "limit", "after", "timeout"},
           start_listing}};
}

}  // namespace storylog::http
