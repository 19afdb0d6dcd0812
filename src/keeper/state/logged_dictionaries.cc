#include "keeper/state/logged_dictionaries.h"

namespace storylog::keeper {

void LoggedDictionaries::add_dictionary(ShardId shard, std::string_view bytes, LogIndex index) {
  for (auto [element, end] = dictionaries_.equal_range(shard); element != end; ++element) {
    if (element->second.dictionary->get_bytes().view() != bytes) continue;
    element->second.last_index = index;
    return;
  }
  dictionaries_.emplace(shard, LoggedDictionary{std::make_shared<ZstdDictionary>(std::string(bytes)), index});
  memory_bytes_ += bytes.size();
}

void LoggedDictionaries::remove_dictionaries_before(LogIndex snapshot_index) {
  std::erase_if(dictionaries_, [&](const auto& element) {
    if (element.second.last_index >= snapshot_index) return false;
    memory_bytes_ -= element.second.dictionary->get_bytes().size();
    return true;
  });
}

DictionaryList LoggedDictionaries::list_dictionaries(ShardId shard) const {
  DictionaryList dictionaries;
  for (auto [element, end] = dictionaries_.equal_range(shard); element != end; ++element)
    dictionaries.push_back(element->second.dictionary);
  return dictionaries;
}

}  // namespace storylog::keeper
