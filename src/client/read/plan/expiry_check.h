#pragma once

#include <memory>

#include "client/read/membership/story_set.h"
#include "client/read/range_reader.h"

namespace storylog {

// Finds out whether a resumed follow has missed an event of an expired range. A coordinator reports how much had
// expired when the follow began, and the remainder is read regardless of the retention.
class ExpiryCheck {
 public:
  // `callback` gets false only if the remainder has no matching event. It may destroy the check.
  ExpiryCheck(Session& session, const ReadParameters& parameters, ExpiredRange range, Callback<bool> callback);

 private:
  void read_remainder(Timestamp earlier_cutoff);
  void read_batch();
  void finish_check(const Result<bool>& may_have_missed_event);

  Session& session_;
  const ReadParameters& parameters_;
  ExpiredRange range_;
  Callback<bool> callback_;
  std::unique_ptr<RangeReader> reader_;
  CallbackScope scope_;
};

}  // namespace storylog
