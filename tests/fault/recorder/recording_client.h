#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "fault/recorder/recording.h"
#include "storylog/client.h"

namespace storylog::fault {

// Adds what `batch` returned to `read`. A final read lists the events of the recorder `recorder_id`.
void add_batch(ReadRecord& read, const EventBatch& batch, int64_t recorder_id);

// One connection whose calls and results are recorded. Thread-safe.
class RecordingClient {
 public:
  RecordingClient(Client client, Recording& recording);
  // Waits for the pending appends.
  ~RecordingClient();

  const Client& get_client() const { return client_; }
  // Returns the highest keeper stamp or complete_through that this client has received.
  Timestamp get_observed_timestamp() const { return observed_timestamp_; }

  // These start the call that the request fields of the record describe. An empty operation id is generated.
  void start_append(const Writer& writer, AppendRecord append, std::atomic<int64_t>* success_count = nullptr);
  void start_claim(AppendRecord claim, Duration timeout);

  // Reads until the verdict, an error, or a batch for which `should_continue` returns false. `reader` must be unused
  // and correspond to `request`. Returns whether there was a complete verdict, or the error.
  Result<bool> record_read(const ReadRequest& request, const Reader& reader,
                           const std::function<bool(const EventBatch&)>& should_continue);

 private:
  void observe_timestamp(Timestamp timestamp);
  void observe_batch(const EventBatch& batch);

  Recording& recording_;
  std::atomic<Timestamp> observed_timestamp_{kNoTimestamp};
  Client client_;
};

}  // namespace storylog::fault
