#pragma once

#include <map>

#include "core/identifiers.h"
#include "core/zstd_dictionary.h"

namespace storylog::keeper {

// The dictionaries that the untrimmed events of one partition may need.
//
// Invariant: between a frame and the preceding snapshot entry, the log has the frame's dictionary. Snapshots therefore
// hold none, and a dictionary is obsolete once the log can be deleted up to a later snapshot.
class LoggedDictionaries {
 public:
  // `index` is that of the entry that holds `bytes`.
  void add_dictionary(ShardId shard, std::string_view bytes, LogIndex index);
  void remove_dictionaries_before(LogIndex snapshot_index);

  DictionaryList list_dictionaries(ShardId shard) const;
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct LoggedDictionary {
    SharedDictionary dictionary;
    LogIndex last_index = 0;
  };

  std::multimap<ShardId, LoggedDictionary> dictionaries_;
  size_t memory_bytes_ = 0;
};

}  // namespace storylog::keeper
