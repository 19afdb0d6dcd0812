#pragma once

#include "coordinator/stories/story_driver.h"
#include "schema/protocol/admin_messages.h"

namespace storylog {

// Serves the administrative requests about stories and chronicles.
class StoryAdminService {
 public:
  // Registers the handlers.
  StoryAdminService(CoordinatorContext& context, StoryDriver& driver);

 private:
  // Registers a handler that runs only if the request's path is valid.
  template <typename Request>
  void register_story_handler(void (StoryAdminService::*handler)(const Request&,
                                                                 const Responder<typename Request::Reply>&));

  void create_story(const CreateStoryRequest& request, const Responder<StorySummary>& responder);
  void describe_story(const DescribeStoryRequest& request, const Responder<DescribeStoryReply>& responder);
  void delete_story(const DeleteStoryRequest& request, const Responder<EmptyReply>& responder);
  void reshard_story(const ReshardStoryRequest& request, const Responder<StorySummary>& responder);
  void set_retention(const SetRetentionRequest& request, const Responder<StorySummary>& responder);
  void widen_window(const WidenStoryWindowRequest& request, const Responder<EmptyReply>& responder);

  // Returns whether it has passed the request to the writer of the running time. If that fails, it continues here.
  bool try_delegate_retention(SetRetentionRequest request, const StoryRecord& record,
                              const Responder<StorySummary>& responder);
  void change_retention(const SetRetentionRequest& request, const Result<StoryRecord>& record,
                        const Responder<StorySummary>& responder);
  // Requires that no shard of `story` has a `min_retention` above the new retention.
  void store_retention(const SetRetentionRequest& request, StoryId story, const Responder<StorySummary>& responder);
  // Sends the record to the other coordinators, and then calls `callback`.
  void announce_change(const Callback<StoryRecord>& callback, const Result<StoryRecord>& record);
  // Finishes the story's creation, and then applies `change` if the story is active.
  void change_active_story(const std::string& path, StoryDriver::StoryChange change, StoryDriver::Wait wait,
                           Callback<StoryRecord> callback);

  CoordinatorContext& context_;
  StoryDriver& driver_;
};

}  // namespace storylog
