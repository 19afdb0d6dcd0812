#include "client/claims/claim_listing.h"

#include <algorithm>

#include "client/write/append_outcome.h"
#include "core/names.h"

namespace storylog {
namespace {

bool may_follow_lost_story(const StoryLayout& layout) {
  return layout.story.may_repeat_claims &&
         std::ranges::any_of(layout.unknown_ranges, [](const TimeRange& range) { return range.start < range.end; });
}

}  // namespace

ClaimListing::ClaimListing(Session& session, std::string story_path,
                           std::optional<std::vector<std::string>> operation_ids, ClaimListOptions options,
                           Callback<ClaimList> callback)
    : session_(session),
      story_path_(std::move(story_path)),
      operation_ids_(std::move(operation_ids)),
      options_(std::move(options)),
      callback_(std::move(callback)),
      payloads_(session, story_path_) {
  session_.get_runtime().post_task(scope_.bind([this] { start_listing(); }));
}

Result<void> ClaimListing::validate_request() const {
  if (auto valid = validate_story_path(story_path_); !valid) return valid;
  if (options_.limit == 0) return Error{ErrorCode::kInvalidArgument, "limit=0 must be positive"};
  if (operation_ids_) {
    for (const std::string& claim_id : *operation_ids_) {
      if (auto valid = client::validate_append({.operation_id = claim_id}, options_.timeout); !valid) return valid;
    }
  }
  return client::validate_append({}, options_.timeout);
}

void ClaimListing::start_listing() {
  if (const Result<void> valid = validate_request(); !valid) return finish_listing(valid.error());
  if (!operation_ids_) return read_table_page();
  unrequested_ids_.insert(operation_ids_->begin(), operation_ids_->end());
  unrequested_ids_.empty() ? build_list() : read_table_page();
}

bool ClaimListing::is_selected(ClaimState state) const {
  return options_.states.empty() || std::ranges::count(options_.states, state) > 0;
}

void ClaimListing::read_table_page() {
  ListClaimsRequest request;
  while (!unrequested_ids_.empty() && request.claim_ids.size() < kMaxListedClaimCount)
    request.claim_ids.push_back(std::move(unrequested_ids_.extract(unrequested_ids_.begin()).value()));
  if (!operation_ids_) {
    // An entry in any state overrides a first take without a lease, and a replayed release.
    if (!is_selected(ClaimState::kHeld) && !replays_releases_) request.states = options_.states;
    request.start_after = table_claims_.empty() ? options_.after : table_claims_.rbegin()->first;
    if (options_.limit < kMaxListedClaimCount && options_.limit && table_claims_.empty())
      request.max_count = static_cast<uint32_t>(*options_.limit + 1);
  }
  call_ = std::make_unique<client::IdOwnerCall>(session_, story_path_, /*creates_story=*/false,
                                                session_.get_runtime().get_monotonic_time() + options_.timeout);
  call_->start_call<ListClaimsRequest>(
      session_.get_rpc_client(), [request](const client::IdOwnerCall::Target&) { return request; },
      Callback<ListClaimsReply>(std::bind_front(&ClaimListing::handle_table_page, this)));
}

void ClaimListing::handle_table_page(Result<ListClaimsReply> page) {
  if (!page) {
    if (!call_->is_story_missing()) return finish_listing(page.error());
    may_be_lost_story_ = page.error().code == ErrorCode::kDataLoss;
    return build_list();
  }
  if (page->has_evicted_claims && !operation_ids_ && is_selected(ClaimState::kFree) &&
      !std::exchange(replays_releases_, true)) {
    table_claims_.clear();
    return read_table_page();
  }
  may_be_lost_story_ = may_follow_lost_story(call_->get_layout());
  if (list_.complete_through == Timestamp()) list_.complete_through = page->complete_through;
  end_ = page->complete_through;
  session_.raise_min_timestamp(end_);
  expired_through_ = std::max(expired_through_, page->expired_through);
  lost_through_ = std::max(lost_through_, page->lost_through);
  has_unleased_claims_ |= page->has_unleased_claims;
  pending_ids_.insert(page->pending_claim_ids.begin(), page->pending_claim_ids.end());
  for (const ReportedClaim& claim : page->claims) table_claims_.emplace(claim.record.id, claim);
  if (!unrequested_ids_.empty()) return read_table_page();
  if (!page->has_more || operation_ids_ || page->claims.empty()) return read_events();
  const auto is_listed = [this](const auto& entry) { return is_selected(entry.second.state); };
  if (!options_.limit || std::cmp_less_equal(std::ranges::count_if(table_claims_, is_listed), *options_.limit))
    return read_table_page();
  last_read_id_ = table_claims_.rbegin()->first;
  read_events();
}

void ClaimListing::read_events() {
  ReplayOptions options{.end = end_, .timeout = options_.timeout};
  if (operation_ids_) {
    std::set<std::string> event_ids;
    for (const std::string& claim_id : *operation_ids_) {
      if (!table_claims_.contains(claim_id)) event_ids.insert({claim_id, format_finish_id(claim_id)});
    }
    if (event_ids.empty()) return build_list();
    options.operation_ids.emplace(event_ids.begin(), event_ids.end());
  } else if (is_selected(ClaimState::kFinished) || (is_selected(ClaimState::kHeld) && has_unleased_claims_) ||
             replays_releases_) {
    options.filter.kinds = {std::string(kClaimKind)};
  } else {
    return build_list();
  }
  reader_ = std::make_unique<client::ClaimEventReader>(session_, story_path_, std::move(options),
                                                       std::bind_front(&ClaimListing::handle_event, this),
                                                       std::bind_front(&ClaimListing::handle_lost_ranges, this));
}

void ClaimListing::handle_event(const Event& event) {
  std::optional<ClaimEvent> decoded = decode_claim_event(event);
  if (operation_ids_ && (!decoded || (decoded->record.id != event.operation_id &&
                                      format_finish_id(decoded->record.id) != event.operation_id))) {
    id_conflicts_.emplace(event.operation_id,
                          make_error(ErrorCode::kOperationIdConflict,
                                     "operation_id {:?} belongs to an event of kind {:?} that is not a claim",
                                     event.operation_id, event.kind));
    return;
  }
  if (!decoded) return;
  const ClaimRecord& record = decoded->record;
  if (record.id <= options_.after || (last_read_id_ && record.id > *last_read_id_)) return;
  // With a limit, most of the payloads would only take up memory.
  if (!options_.limit && decoded->payload)
    payloads_.add_payload(std::string(event.operation_id), event.timestamp, decoded->payload);
  const bool is_finish = record.phase == ClaimPhase::kFinished && event.operation_id == format_finish_id(record.id);
  const bool is_release = replays_releases_ && decoded->type == ClaimEventType::kRelease;
  if ((!is_finish && !is_release && !is_unleased_first_take(*decoded, event.operation_id)) ||
      record.updated_at < expired_through_)
    return;
  const ClaimState unfinished_state = is_release ? ClaimState::kFree : ClaimState::kHeld;
  ReportedClaim& claim = event_claims_[record.id];
  if (record.updated_at >= claim.record.updated_at)
    claim = {record, is_finish ? ClaimState::kFinished : unfinished_state};
}

void ClaimListing::handle_lost_ranges(const Result<std::vector<LostRange>>& lost_ranges) {
  if (!lost_ranges) return finish_listing(lost_ranges.error());
  for (const LostRange& range : *lost_ranges) lost_through_ = std::max(lost_through_, range.end);
  build_list();
}

const ReportedClaim* ClaimListing::find_claim(const std::string& claim_id) const {
  for (const auto* claims : {&table_claims_, &event_claims_}) {
    if (const auto claim = claims->find(claim_id); claim != claims->end()) return &claim->second;
  }
  return nullptr;
}

std::vector<std::string> ClaimListing::list_candidate_ids() const {
  if (operation_ids_) return *operation_ids_;
  std::set<std::string> claim_ids;
  for (const auto* claims : {&table_claims_, &event_claims_}) {
    for (const auto& [claim_id, claim] : *claims) claim_ids.insert(claim_id);
  }
  // A page that selects states omits the previous state of some pending takes.
  if (is_selected(ClaimState::kHeld)) claim_ids.insert(pending_ids_.begin(), pending_ids_.end());
  return {claim_ids.begin(), claim_ids.end()};
}

void ClaimListing::build_list() {
  const bool is_intact = lost_through_ <= expired_through_ && !may_be_lost_story_;
  list_.complete = operation_ids_ || (is_intact && pending_ids_.empty());
  std::vector<const ReportedClaim*> claims;
  for (const std::string& claim_id : list_candidate_ids()) {
    if (claim_id <= options_.after) continue;
    const ReportedClaim* claim = find_claim(claim_id);
    if (claim == nullptr && id_conflicts_.contains(claim_id)) return finish_listing(id_conflicts_.at(claim_id));
    ClaimStatus status = claim != nullptr ? make_claim_status(*claim, lost_through_)
                                          : ClaimStatus{.operation_id = claim_id, .complete = is_intact};
    if (pending_ids_.contains(claim_id)) status.complete = false;
    if (!status.complete) list_.complete = false;
    if (!is_selected(status.state)) continue;
    if (list_.size() == options_.limit) {
      list_.complete = false;
      break;
    }
    list_.push_back(std::move(status));
    claims.push_back(claim);
  }
  for (size_t index = 0; index < claims.size(); ++index) {
    if (claims[index] != nullptr) payloads_.add_status(list_[index], claims[index]->record, expired_through_);
  }
  payloads_.read_payloads(options_.timeout, [this] {
    if (!std::ranges::all_of(list_, &ClaimStatus::complete)) list_.complete = false;
    finish_listing(std::move(list_));
  });
}

void ClaimListing::finish_listing(ClaimListResult result) { std::exchange(callback_, {})(std::move(result)); }

}  // namespace storylog
