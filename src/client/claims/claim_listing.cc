#include "client/claims/claim_listing.h"

#include <algorithm>

#include "client/read/shared_read_state.h"
#include "client/write/append_outcome.h"
#include "core/logging.h"
#include "core/names.h"

namespace storylog {
namespace {

constexpr size_t kMaxPartClaimCount = 256;
// Of the payloads and results of a part with several claims.
constexpr size_t kMaxPartBytes = 512 * kKiB;
// A listing in parts reads further payloads again, by id.
constexpr size_t kMaxKnownPayloadBytes = 16 * kMiB;
constexpr size_t kClaimBytes = 640;  // An estimate for a record or a known payload's key, with the nodes.

bool may_follow_lost_story(const StoryLayout& layout) {
  return layout.story.may_repeat_claims &&
         std::ranges::any_of(layout.unknown_ranges, [](const TimeRange& range) { return range.start < range.end; });
}

}  // namespace

ClaimListing::ClaimListing(Session& session, std::string story_path,
                           std::optional<std::vector<std::string>> operation_ids, ClaimListOptions options,
                           Callback<ClaimList> callback, Mode mode)
    : session_(session),
      story_path_(std::move(story_path)),
      operation_ids_(std::move(operation_ids)),
      options_(std::move(options)),
      mode_(mode),
      callback_(std::move(callback)),
      max_part_count_(mode == Mode::kInParts ? kMaxPartClaimCount : SIZE_MAX),
      payloads_(session, story_path_) {
  session_.get_runtime().post_task(scope_.bind([this] { start_listing(); }));
}

ClaimListing::~ClaimListing() {
  if (charged_bytes_ > 0) session_.get_read_state().budget->selected_bytes -= charged_bytes_;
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
  has_evicted_claims_ |= page->has_evicted_claims;
  has_unleased_claims_ |= page->has_unleased_claims;
  if (has_evicted_claims_ && !operation_ids_ && mode_ != Mode::kTableOnly &&
      (is_selected(ClaimState::kFree) || (is_selected(ClaimState::kHeld) && has_unleased_claims_)) &&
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
  pending_ids_.insert(page->pending_claim_ids.begin(), page->pending_claim_ids.end());
  for (const ReportedClaim& claim : page->claims) table_claims_.emplace(claim.record.id, claim);
  if (!try_charge_memory()) return;
  if (!unrequested_ids_.empty()) return read_table_page();
  if (!page->has_more || operation_ids_ || page->claims.empty()) return read_events();
  const auto is_listed = [this](const auto& entry) { return is_selected(entry.second.state); };
  if (!options_.limit || std::cmp_less_equal(std::ranges::count_if(table_claims_, is_listed), *options_.limit))
    return read_table_page();
  last_read_id_ = table_claims_.rbegin()->first;
  read_events();
}

void ClaimListing::read_events() {
  if (mode_ == Mode::kTableOnly) return build_list();
  ReplayOptions options{.end = end_, .timeout = options_.timeout};
  if (operation_ids_) {
    std::set<std::string> event_ids;
    for (const std::string& claim_id : *operation_ids_) {
      if (table_claims_.contains(claim_id)) continue;
      event_ids.insert({claim_id, format_finish_id(claim_id)});
      if (has_evicted_claims_ && has_unleased_claims_) event_ids.insert(format_release_id(claim_id));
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
  if (is_over_budget_) return;
  std::optional<ClaimEvent> decoded = decode_claim_event(event);
  const bool is_release = decoded && decoded->type == ClaimEventType::kRelease &&
                          (replays_releases_ || format_release_id(decoded->record.id) == event.operation_id);
  if (operation_ids_ && !is_release &&
      (!decoded ||
       (decoded->record.id != event.operation_id && format_finish_id(decoded->record.id) != event.operation_id))) {
    id_conflicts_.emplace(event.operation_id,
                          make_error(ErrorCode::kOperationIdConflict,
                                     "operation_id {:?} belongs to an event of kind {:?} that is not a claim",
                                     event.operation_id, event.kind));
    return;
  }
  if (!decoded) return;
  const ClaimRecord& record = decoded->record;
  if (record.id <= options_.after || (last_read_id_ && record.id > *last_read_id_) ||
      (last_event_id_ && record.id > *last_event_id_))
    return;
  // With a limit, most of the payloads would only take up memory.
  if (!options_.limit && decoded->payload &&
      (mode_ != Mode::kInParts || known_payload_bytes_ < kMaxKnownPayloadBytes)) {
    known_payload_bytes_ += kClaimBytes + decoded->payload->size();
    payloads_.add_payload(std::string(event.operation_id), event.timestamp, decoded->payload);
  }
  const bool is_finish = record.phase == ClaimPhase::kFinished && event.operation_id == format_finish_id(record.id);
  if ((!is_finish && !is_release && !is_unleased_first_take(*decoded, event.operation_id)) ||
      record.updated_at < expired_through_)
    return;
  const ClaimState unfinished_state = is_release ? ClaimState::kFree : ClaimState::kHeld;
  if (is_finish && !operation_ids_ && !is_selected(ClaimState::kFinished)) {
    event_claims_.erase(record.id);
    return;
  }
  ReportedClaim& claim = event_claims_[record.id];
  if (record.updated_at < claim.record.updated_at) return;
  finished_count_ -= claim.state == ClaimState::kFinished ? 1 : 0;
  finished_count_ += is_finish ? 1 : 0;
  claim = {record, is_finish ? ClaimState::kFinished : unfinished_state};
  // Only a claim's first release has that id, so its generation may be outdated.
  if (operation_ids_ && is_release) claim.record.generation = 0;
  if (!operation_ids_ && options_.limit && is_selected(ClaimState::kFinished)) trim_event_claims();
  try_charge_memory();
}

void ClaimListing::trim_event_claims() {
  // The state of an unfinished claim may still change.
  const auto count_selected = [this] { return options_.states.empty() ? event_claims_.size() : finished_count_; };
  while (count_selected() > 1 && count_selected() - 1 > options_.limit.value()) {
    finished_count_ -=
        event_claims_.extract(std::prev(event_claims_.end())).mapped().state == ClaimState::kFinished ? 1 : 0;
    last_event_id_ = event_claims_.rbegin()->first;
  }
}

bool ClaimListing::try_charge_memory(size_t part_bytes) {
  const size_t size_bytes =
      kClaimBytes * (table_claims_.size() + event_claims_.size()) + known_payload_bytes_ + part_bytes;
  if (mode_ != Mode::kInParts || size_bytes <= charged_bytes_) return true;
  const size_t added_bytes = size_bytes - std::exchange(charged_bytes_, size_bytes);
  const size_t total_bytes = session_.get_read_state().budget->selected_bytes += added_bytes;
  if (total_bytes <= ReadBudget::kCapacityBytes || size_bytes <= ReadAllowance::kBaseBytes || has_sent_part_)
    return true;
  is_over_budget_ = true;
  session_.get_runtime().post_task(scope_.bind([this] {
    reader_.reset();
    finish_listing(
        make_error(ErrorCode::kOverloaded,
                   "the concurrent listings of claims, summaries and selective replays hold more than {} MiB; "
                   "page through the claims with limit and after",
                   ReadBudget::kCapacityBytes / kMiB));
  }));
  return false;
}

void ClaimListing::handle_lost_ranges(const Result<std::vector<LostRange>>& lost_ranges) {
  if (is_over_budget_) return;
  if (!lost_ranges) return finish_listing(lost_ranges.error());
  for (const LostRange& range : *lost_ranges) lost_through_ = std::max(lost_through_, range.end);
  build_list();
}

const ReportedClaim* ClaimListing::find_claim(std::string_view claim_id) const {
  for (const auto* claims : {&table_claims_, &event_claims_}) {
    if (const auto claim = claims->find(claim_id); claim != claims->end()) return &claim->second;
  }
  return nullptr;
}

std::deque<std::string_view> ClaimListing::list_candidate_ids() const {
  std::deque<std::string_view> claim_ids;
  if (operation_ids_) {
    claim_ids.assign(operation_ids_->begin(), operation_ids_->end());
  } else {
    // A page that selects states omits the previous state of some pending takes.
    if (is_selected(ClaimState::kHeld)) claim_ids.assign(pending_ids_.begin(), pending_ids_.end());
    for (const auto* claims : {&table_claims_, &event_claims_}) {
      const auto previous_count = std::ssize(claim_ids);
      for (const auto& [claim_id, claim] : *claims) claim_ids.emplace_back(claim_id);
      std::inplace_merge(claim_ids.begin(), claim_ids.begin() + previous_count, claim_ids.end());
    }
    claim_ids.erase(std::unique(claim_ids.begin(), claim_ids.end()), claim_ids.end());
  }
  std::erase_if(claim_ids, [this](std::string_view claim_id) {
    return claim_id <= options_.after || (last_event_id_ && claim_id > *last_event_id_);
  });
  return claim_ids;
}

void ClaimListing::build_list() {
  list_.complete = (operation_ids_ || (is_intact() && pending_ids_.empty())) && !last_event_id_;
  remaining_ids_ = list_candidate_ids();
  for (const std::string_view claim_id : operation_ids_ ? remaining_ids_ : std::deque<std::string_view>()) {
    const auto conflict = id_conflicts_.find(claim_id);
    if (conflict != id_conflicts_.end() && find_claim(claim_id) == nullptr) return finish_listing(conflict->second);
  }
  build_part();
}

void ClaimListing::read_next_part() {
  STORYLOG_CHECK(mode_ == Mode::kInParts && has_more_parts());
  session_.get_runtime().post_task(scope_.bind([this] { build_part(); }));
}

void ClaimListing::select_claims(size_t max_count) {
  for (; !remaining_ids_.empty() && selected_claims_.size() < max_count; remaining_ids_.pop_front()) {
    const std::string_view claim_id = remaining_ids_.front();
    const ReportedClaim* claim = find_claim(claim_id);
    ClaimStatus status = claim != nullptr ? make_claim_status(*claim, lost_through_)
                                          : ClaimStatus{.operation_id = std::string(claim_id), .complete = is_intact()};
    if (pending_ids_.contains(claim_id)) status.complete = false;
    if (!status.complete) list_.complete = false;
    if (!is_selected(status.state)) continue;
    if (listed_count_++ == options_.limit) {
      list_.complete = false;
      remaining_ids_.clear();
      break;
    }
    selected_claims_.push_back({std::move(status), claim});
  }
}

void ClaimListing::build_part() {
  select_claims(max_part_count_);
  const size_t count = std::min(max_part_count_, selected_claims_.size());
  const bool is_limited = mode_ == Mode::kInParts && count > 1;
  for (size_t index = 0; index < count; ++index) {
    ClaimStatus& status = selected_claims_[index].status;
    list_.push_back(is_limited ? ClaimStatus(status) : std::move(status));
  }
  if (mode_ == Mode::kTableOnly) {
    list_.complete = false;
    return finish_part();
  }
  payloads_.start_limit(is_limited ? kMaxPartBytes : SIZE_MAX);
  for (size_t index = 0; index < count; ++index) {
    if (const ReportedClaim* claim = selected_claims_[index].claim)
      payloads_.add_status(list_[index], claim->record, expired_through_);
  }
  if (mode_ != Mode::kInParts) payloads_.discard_known_payloads();
  payloads_.read_payloads(options_.timeout, [this] { finish_part(); });
}

void ClaimListing::finish_part() {
  if (payloads_.is_over_limit()) {
    max_part_count_ = std::clamp<size_t>(payloads_.get_assigned_count(), 1, list_.size() / 2);
    list_.clear();
    return session_.get_runtime().post_task(scope_.bind([this] { build_part(); }));
  }
  const size_t part_bytes = payloads_.get_assigned_bytes();
  if (mode_ == Mode::kInParts && part_bytes <= kMaxPartBytes / 2)
    max_part_count_ = std::min(2 * max_part_count_, kMaxPartClaimCount);
  selected_claims_.erase(selected_claims_.begin(), selected_claims_.begin() + std::ssize(list_));
  if (!std::ranges::all_of(list_, &ClaimStatus::complete)) list_.complete = false;
  if (!try_charge_memory(part_bytes)) return;
  has_sent_part_ = true;
  ClaimList part = std::exchange(list_, {{}, list_.complete, list_.complete_through});
  if (!has_more_parts()) return finish_listing(std::move(part));
  const Callback<ClaimList> callback = callback_;
  callback(std::move(part));
}

void ClaimListing::finish_listing(ClaimListResult result) { std::exchange(callback_, {})(std::move(result)); }

}  // namespace storylog
