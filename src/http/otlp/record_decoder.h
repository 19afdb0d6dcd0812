#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "http/otlp/log_export.h"
#include "http/otlp/schema.h"
#include "storylog/event.h"

namespace storylog::http::otlp {

struct DecodedRecord {
  std::string_view story_path;  // Not validated.
  NewEvent event;
  bool has_derived_id = false;  // An equal request has the same one, whether it is a retry or not.
};

// Converts the log records of one request to events, as docs/user/log-tools.md specifies.
//
// A record without log.record.uid gets an id from the hash of the request and its index. A retry therefore has the
// same ids, and equal records share one only if their whole requests are equal. Unless the body identifies the
// export, a record has no id, so it is never taken for a retry. See journal/log-tools.md.
class RecordDecoder {
 public:
  // `request` must outlive this object. `default_story_path` may be empty.
  RecordDecoder(const LogExport& request, std::string default_story_path);

  // The result is valid until the next call. Every failure is kInvalidArgument. Fastest in the order of the indices.
  Result<DecodedRecord> decode_record(size_t index);

 private:
  enum LabelIndex { kStory, kRunId, kKind, kUid, kLabelCount };
  // The values of the attributes that become fields of the event.
  using Labels = std::array<std::optional<std::string>, kLabelCount>;

  // A resource or a scope, which many records share.
  struct Context {
    std::string_view message;
    Labels labels;
    std::string members;  // A comma and a member of the payload, or nothing.
    std::optional<Error> error;
  };

  static void append_attributes(std::string& output, std::string_view name, std::string_view message,
                                FieldNumber number, Labels& labels, size_t label_count);
  static void append_resource(Context& resource);
  static void append_scope(Context& scope);
  static void update_context(Context& context, std::string_view message, void (*append_members)(Context&));
  Result<DecodedRecord> decode_log_record(size_t index);
  std::string_view select_label(LabelIndex index, std::string_view default_value) const;

  const LogExport& request_;
  const std::string default_story_path_;
  Context resource_;
  Context scope_;
  Labels labels_;
  std::string payload_;
  std::string derived_id_;
  const size_t id_prefix_size_;
};

}  // namespace storylog::http::otlp
