#include "coordinator/stories/story_admin_service.h"

#include "client/open_shard_calls.h"
#include "coordinator/stories/story_layout.h"
#include "coordinator/stories/story_record.h"
#include "core/names.h"
#include "metadata/keys.h"
#include "schema/retention_delegation_messages.h"

namespace storylog {
namespace {

using Wait = StoryDriver::Wait;

constexpr size_t kPageSize = 1000;
constexpr Duration kMinAcceptanceWindow = 1ms;
constexpr Duration kMaxAcceptanceWindow = 1h;  // read_planner.cc relies on this limit.
constexpr Duration kRunningTimeTimeout = 5s;
constexpr Duration kRunningTimePollInterval = 10ms;
constexpr Duration kSlowReadDuration = 200ms;
constexpr Duration kDelegationTimeout = 2s;

Result<void> validate_settings(const StorySettings& settings) {
  const Duration window = settings.acceptance_window.value_or(kMinAcceptanceWindow);
  if (window < kMinAcceptanceWindow || window > kMaxAcceptanceWindow) {
    return make_error(ErrorCode::kInvalidArgument, "acceptance_window={} is not between {} and {}", window,
                      kMinAcceptanceWindow, kMaxAcceptanceWindow);
  }
  if (const Duration retention = settings.retention.value_or(0s); retention != 0s && retention < kMinRetention) {
    return make_error(ErrorCode::kInvalidArgument, "retention={} is below the minimum of {}", retention, kMinRetention);
  }
  return {};
}

Result<StorySummary> summarize_created_story(const StoryRecord& record, const StorySettings& settings) {
  const StoryDescriptor& story = record.story;
  if (!is_active(record)) {
    return make_error(
        ErrorCode::kUnavailable, "cannot create story {:?}: {}", story.path,
        is_settled(record) ? "no partition has a live leader and room for a shard" : "its deletion is unfinished");
  }
  if (settings.acceptance_window && settings.acceptance_window != story.acceptance_window) {
    return make_error(ErrorCode::kInvalidArgument, "story {:?} exists with acceptance_window={}, which cannot change",
                      story.path, story.acceptance_window);
  }
  if (settings.retention && settings.retention != record.retention.value_or(0s)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "story {:?} exists with another retention; `story set-retention` changes it", story.path);
  }
  return summarize_story(record);
}

Callback<StoryRecord> make_summary_sender(const Responder<StorySummary>& responder) {
  return [responder](const Result<StoryRecord>& record) {
    if (!record) return responder.send_error(record.error());
    if (!is_active(*record)) return responder.send_error(make_missing_story_error(record->story.path, &*record));
    responder.send_reply(summarize_story(*record));
  };
}

Result<Page<StorySummary>> list_stories(const StoryCache& stories, const ListStoriesRequest& request,
                                        const ReplyChannel& caller) {
  if (request.chronicle) {
    if (auto valid = validate_name("chronicle name", *request.chronicle); !valid) return valid.error();
  }
  const std::string prefix = make_story_key(request.chronicle ? *request.chronicle + "/" : "");
  const auto& entries = stories.get_records().get_entries();
  Page<StorySummary> page;
  auto entry = entries.lower_bound(std::max(prefix, make_story_key(request.page_token)));
  for (size_t index = 0; entry != entries.end() && entry->first.starts_with(prefix); ++entry) {
    const StoryRecord& record = entry->second.record;
    if (!caller.has_right(Right::kRead, record.story.path)) continue;
    if (index++ == kPageSize) {
      page.next_token = record.story.path;
      break;
    }
    if (is_listed(record)) page.items.push_back(summarize_story(record));
  }
  return page;
}

Page<ChronicleSummary> list_chronicles(const StoryCache& stories, const ListChroniclesRequest& request,
                                       const ReplyChannel& caller) {
  const auto& story_counts = stories.get_story_counts();
  Page<ChronicleSummary> page;
  for (auto entry = story_counts.lower_bound(request.page_token); entry != story_counts.end(); ++entry) {
    if (!caller.has_right(Right::kRead, entry->first)) continue;
    if (page.items.size() == kPageSize) {
      page.next_token = entry->first;
      break;
    }
    page.items.push_back({entry->first, entry->second});
  }
  return page;
}

// Succeeds once the confirmer has adopted a running time that ends at or after `min_end`.
void wait_for_running_time(CoordinatorContext& context, Timestamp min_end, MonotonicTime deadline,
                           const Callback<void>& callback) {
  context.confirmer.wait_for_confirmation(CacheConfirmer::Freshness::kCurrent, [=, &context] {
    if (context.confirmer.get_running_time().end >= min_end) return callback({});
    if (context.node.runtime.get_monotonic_time() >= deadline) {
      return callback(make_error(ErrorCode::kUnavailable, "the coordinator has not confirmed its story cache within {}",
                                 kRunningTimeTimeout));
    }
    context.session.schedule_task(kRunningTimePollInterval,
                                  [=, &context] { wait_for_running_time(context, min_end, deadline, callback); });
  });
}

// Succeeds once this coordinator's cutoffs are at least those that any coordinator reported before the call.
// `wait_for_confirmation` alone does not ensure that, because it times out while the metadata store is slow.
void confirm_cutoffs(CoordinatorContext& context, const Callback<void>& callback) {
  const auto on_read = [&context, callback](const Result<StoredRecord<RunningTime>>& applied) {
    if (!applied) return callback(applied.error());
    wait_for_running_time(context, applied->record.value_or(RunningTime()).end,
                          context.node.runtime.get_monotonic_time() + kRunningTimeTimeout, callback);
  };
  read_record<RunningTime>(context.node.metadata, kAppliedRunningTimeKey, on_read);
}

}  // namespace

template <typename Request>
void StoryAdminService::register_story_handler(
    void (StoryAdminService::*handler)(const Request&, const Responder<typename Request::Reply>&)) {
  context_.node.server.register_handler<Request>(
      [this, handler](const Request& request, const Responder<typename Request::Reply>& responder) {
        const Result<void> valid = validate_story_path(request.path);
        valid ? (this->*handler)(request, responder) : responder.send_error(valid.error());
      });
}

StoryAdminService::StoryAdminService(CoordinatorContext& context, StoryDriver& driver)
    : context_(context), driver_(driver) {
  register_story_handler(&StoryAdminService::create_story);
  register_story_handler(&StoryAdminService::describe_story);
  register_story_handler(&StoryAdminService::delete_story);
  register_story_handler(&StoryAdminService::reshard_story);
  register_story_handler(&StoryAdminService::set_retention);
  register_story_handler(&StoryAdminService::widen_window);
  context.node.server.register_handler<DelegateRetentionRequest>(
      [this](const DelegateRetentionRequest& delegation, const Responder<StorySummary>& responder) {
        driver_.read_story(delegation.request.path, Wait::kUntilCreated, [=, this](const Result<StoryRecord>& record) {
          change_retention(delegation.request, record, responder);
        });
      });
  context.node.server.register_handler<ListStoriesRequest>(
      [this](const ListStoriesRequest& request, const Responder<Page<StorySummary>>& responder) {
        context_.confirmer.confirm_stories([=, this](const Result<void>& confirmed) {
          responder.send_result(confirmed ? list_stories(context_.stories, request, responder) : confirmed.error());
        });
      });
  context.node.server.register_handler<ListChroniclesRequest>(
      [this](const ListChroniclesRequest& request, const Responder<Page<ChronicleSummary>>& responder) {
        context_.confirmer.confirm_stories([=, this](const Result<void>& confirmed) {
          if (!confirmed) return responder.send_error(confirmed.error());
          responder.send_reply(list_chronicles(context_.stories, request, responder));
        });
      });
}

void StoryAdminService::create_story(const CreateStoryRequest& request, const Responder<StorySummary>& responder) {
  if (auto valid = validate_settings(request.settings); !valid) return responder.send_error(valid.error());
  const DelegateCreationRequest creation{
      .path = request.path, .settings = request.settings, .change_count = request.change_count};
  driver_.delegate_or_create_story(creation, [=, this](const Result<StoryRecord>& record) {
    const Result<StorySummary> summary = record ? summarize_created_story(*record, request.settings) : record.error();
    if (summary && request.settings.acceptance_window && record->story.is_window_narrow)
      return driver_.widen_window(*record, make_summary_sender(responder));
    responder.send_result(summary);
  });
}

void StoryAdminService::widen_window(const WidenStoryWindowRequest& request, const Responder<EmptyReply>& responder) {
  const auto send_result = [responder](const Result<StoryRecord>& record) {
    record ? responder.send_reply({}) : responder.send_error(record.error());
  };
  driver_.read_story(request.path, Wait::kUntilCreated, [=, this](const Result<StoryRecord>& record) {
    const bool is_narrow =
        record && record->story.id == request.story && is_active(*record) && record->story.is_window_narrow;
    is_narrow ? driver_.widen_window(*record, send_result) : send_result(record);
  });
}

void StoryAdminService::describe_story(const DescribeStoryRequest& request,
                                       const Responder<DescribeStoryReply>& responder) {
  driver_.read_story(request.path, Wait::kUntilCreated, [this, responder](const Result<StoryRecord>& record) {
    if (!record) return responder.send_error(record.error());
    if (record->state == StoryState::kDeleted)
      return responder.send_error(make_missing_story_error(record->story.path, &*record));
    const auto send_description = [this, responder, record](const Result<void>& confirmed) {
      if (!confirmed) return responder.send_error(confirmed.error());
      responder.send_reply({summarize_story(*record), make_story_layout(context_, *record)});
    };
    record->retention ? confirm_cutoffs(context_, send_description) : send_description({});
  });
}

void StoryAdminService::delete_story(const DeleteStoryRequest& request, const Responder<EmptyReply>& responder) {
  const auto start_deletion = [this, request](StoryRecord& record) {
    if (record.story.id != request.story) return false;
    record.state = StoryState::kDeleting;
    record.registry_id_time = context_.node.clock.get_time();
    ++record.change_count;
    return true;
  };
  const auto send_reply = [responder](const Result<StoryRecord>& record) {
    record ? responder.send_reply({}) : responder.send_error(record.error());
  };
  change_active_story(request.path, start_deletion, request.is_detached ? Wait::kUntilCreated : Wait::kUntilSettled,
                      std::bind_front(&StoryAdminService::announce_change, this, send_reply));
}

void StoryAdminService::reshard_story(const ReshardStoryRequest& request, const Responder<StorySummary>& responder) {
  const std::optional<uint32_t> shard_count = request.shard_count;
  if (shard_count && (*shard_count == 0 || *shard_count > kMaxShardCount)) {
    return responder.send_error(make_error(ErrorCode::kInvalidArgument, "shard_count={} is not between 1 and {}",
                                           *shard_count, kMaxShardCount));
  }
  const auto set_target = [shard_count](StoryRecord& record) {
    auto fields = std::tie(record.is_shard_count_pinned, record.target_shard_count, record.min_shard_count);
    const std::tuple values(shard_count.has_value(), shard_count.value_or(record.target_shard_count), 1U);
    if (fields == values) return false;
    fields = values;
    return true;
  };
  const ChangeGuard guard(request.change_count);
  change_active_story(
      request.path, [=](StoryRecord& record) { return guard.apply_change(record, set_target); }, Wait::kUntilSettled,
      guard.guard_callback(make_summary_sender(responder)));
}

void StoryAdminService::set_retention(const SetRetentionRequest& request, const Responder<StorySummary>& responder) {
  if (auto valid = validate_settings({.retention = request.retention}); !valid)
    return responder.send_error(valid.error());
  const MonotonicTime start_time = context_.node.runtime.get_monotonic_time();
  driver_.read_story(request.path, Wait::kUntilCreated, [=, this](const Result<StoryRecord>& record) {
    const bool is_slow = context_.node.runtime.get_monotonic_time() - start_time >= kSlowReadDuration;
    if (!record || !is_slow || !try_delegate_retention(request, *record, responder))
      change_retention(request, record, responder);
  });
}

// A change must read the running time and commit before its next step, for which a distant coordinator is too slow.
bool StoryAdminService::try_delegate_retention(SetRetentionRequest request, const StoryRecord& record,
                                               const Responder<StorySummary>& responder) {
  const std::vector<NodeStatus>& coordinators = context_.cluster.get_coordinators();
  const auto writer = std::ranges::find_if(coordinators, [this](const NodeStatus& coordinator) {
    return coordinator.is_live && coordinator.node.incarnation == context_.confirmer.get_running_time().writer;
  });
  if (writer == coordinators.end() || writer->node.name == context_.node.self.name) return false;
  // The delegated request may still be executed after its timeout.
  if (!request.change_count) request.change_count = record.change_count;
  context_.session.get_rpc_client().call(writer->node.address, DelegateRetentionRequest{request}, kDelegationTimeout,
                                         [=, this](const Result<StorySummary>& summary) {
                                           if (summary || !is_retryable(summary.error().code))
                                             return responder.send_result(summary);
                                           change_retention(request, record, responder);
                                         });
  return true;
}

void StoryAdminService::change_retention(const SetRetentionRequest& request, const Result<StoryRecord>& record,
                                         const Responder<StorySummary>& responder) {
  if (!record || !is_active(*record)) return make_summary_sender(responder)(record);
  const StoryId story = record->story.id;
  if (request.retention == 0s || request.retention >= record->retention.value_or(Duration::max()))
    return store_retention(request, story, responder);
  if (ChangeGuard(request.change_count).is_outdated(record->change_count))
    return responder.send_error(ChangeGuard::make_outdated_error());
  const LowerMinRetentionRequest shard_request{.min_retention = request.retention};
  call_open_shards(context_.session, record->shards, shard_request, [=, this](const Result<void>& result) {
    result ? store_retention(request, story, responder) : responder.send_error(result.error());
  });
}

void StoryAdminService::store_retention(const SetRetentionRequest& request, StoryId story,
                                        const Responder<StorySummary>& responder) {
  const std::optional<Duration> retention = request.retention == 0s ? std::nullopt : std::optional(request.retention);
  const auto change_retention = [retention](StoryRecord& record) {
    if (record.retention == retention && !record.is_retention_suspended) return false;
    record.retention = retention;
    record.is_retention_suspended = false;
    return true;
  };
  const ChangeGuard guard(request.change_count);
  const auto change_story = [=](StoryRecord& record) {
    return record.story.id == story && is_active(record) && guard.apply_change(record, change_retention);
  };
  const auto send_summary = guard.guard_callback(make_summary_sender(responder));
  driver_.change_retention(request.path, change_story,
                           std::bind_front(&StoryAdminService::announce_change, this, send_summary));
}

void StoryAdminService::announce_change(const Callback<StoryRecord>& callback, const Result<StoryRecord>& record) {
  if (!record) return callback(record);
  context_.confirmer.announce_story(record->story.path, [=] { callback(record); });
}

void StoryAdminService::change_active_story(const std::string& path, StoryDriver::StoryChange change, Wait wait,
                                            Callback<StoryRecord> callback) {
  const auto change_if_active = [change = std::move(change)](StoryRecord& record) {
    return is_active(record) && change(record);
  };
  driver_.read_story(path, Wait::kUntilCreated,
                     [=, this, callback = std::move(callback)](const Result<StoryRecord>& record) {
                       record ? driver_.change_story(path, change_if_active, wait, callback) : callback(record);
                     });
}

}  // namespace storylog
