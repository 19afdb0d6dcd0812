#pragma once

#include <functional>

#include "client/session.h"
#include "core/zstd_dictionary.h"
#include "schema/protocol/read_messages.h"

namespace storylog {

using PageHandler = std::function<void(const ReadShardReply& reply, Result<SharedBytes> records)>;

// The dictionaries of the last pages of one shard.
class DictionaryCache {
 public:
  const DictionaryList& get_dictionaries() const { return dictionaries_; }
  std::vector<uint64_t> list_hashes() const;
  // Returns the dictionaries that decode a page: `dictionaries`, which the keeper knows to be cached, and `received`.
  DictionaryList add_dictionaries(DictionaryList dictionaries, std::vector<std::string> received);

 private:
  DictionaryList dictionaries_;
};

// Returns the exact page of a keeper's reply in any of its forms, and sets `reply.next_position` to that page's.
// Safe on untrusted input. The records are well-formed if the reply has record locations.
Result<SharedBytes> decode_page(const ReadShardRequest& request, ReadShardReply& reply, SharedBytes attachment,
                                const DictionaryList& dictionaries = {});

// Returns whether the page is worth decoding on several worker threads, which decode_large_page requires.
bool is_large_page(const ReadShardReply& reply, const SharedBytes& attachment);
void decode_large_page(Session& session, const ReadShardRequest& request, ReadShardReply reply, SharedBytes attachment,
                       const DictionaryList& dictionaries, PageHandler handler);

}  // namespace storylog
