#include "storage/id_run/id_run_store.h"

#include <algorithm>
#include <charconv>

#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr std::string_view kDescriptorSuffix = "run";
constexpr size_t kFieldDigits = 16;

// Parses the hexadecimal field at `field_index` of an object name; one character separates the fields.
std::optional<uint64_t> parse_name_field(std::string_view name, size_t field_index) {
  const std::string_view digits = name.substr(std::min(name.size(), field_index * (kFieldDigits + 1)), kFieldDigits);
  uint64_t value = 0;
  if (digits.size() != kFieldDigits || std::from_chars(digits.begin(), digits.end(), value, 16).ptr != digits.end())
    return std::nullopt;
  return value;
}

uint64_t count_ids(const IdRun& run) {
  uint64_t id_count = 0;
  for (const IdRunPart& part : run.parts) id_count += part.id_count;
  return id_count;
}

// The unread locations of one input of a merge.
struct MergeInput {
  const IdRun* run = nullptr;
  size_t next_part_index = 0;
  std::vector<IdLocation> locations;
};

// Moves to `output`, in order, the locations that no unread part can precede. Requires non-empty inputs.
void merge_loaded_locations(std::vector<MergeInput>& inputs, Timestamp start, std::vector<IdLocation>& output) {
  IdLocation limit = inputs.front().locations.back();
  for (const MergeInput& input : inputs) limit = std::min(limit, input.locations.back());
  std::vector<IdLocation> merged;
  for (MergeInput& input : inputs) {
    const auto end = std::ranges::upper_bound(input.locations, limit);
    const auto middle = merged.insert(merged.end(), input.locations.begin(), end);
    std::inplace_merge(merged.begin(), middle, merged.end());
    input.locations.erase(input.locations.begin(), end);
  }
  std::erase_if(merged, [start](const IdLocation& location) { return location.timestamp < start; });
  std::unique_copy(merged.begin(), merged.end(), std::back_inserter(output));
}

}  // namespace

IdRunPartReference make_part_reference(const IdRun& run, size_t part_index) {
  return {run.story, run.start, run.end, static_cast<uint32_t>(part_index), run.parts[part_index].id_count};
}

std::span<const IdRun> plan_id_run_merge(std::span<const IdRun> runs) {
  constexpr uint64_t kSmallRunIdCount = 4096;
  constexpr uint64_t kGrowthFactor = 2;
  size_t merge_count = 0;
  uint64_t newer_id_count = 0;
  for (size_t count = 1; count <= runs.size(); ++count) {
    const uint64_t id_count = count_ids(runs[runs.size() - count]);
    if (count > 1 && (id_count < kSmallRunIdCount || newer_id_count >= kGrowthFactor * id_count)) merge_count = count;
    newer_id_count += id_count;
  }
  return runs.last(merge_count);
}

IdRunStore::IdRunStore(ObjectStore& store)
    : store_(store),
      prefix_(fmt::format("ids-v{}/", IdRun::kFormatVersion)),
      story_list_prefix_(prefix_ + "stories/") {}

std::string IdRunStore::make_run_prefix(StoryId story, Timestamp start, Timestamp end) const {
  return fmt::format("{}{:016x}/{:016x}-{:016x}.", prefix_, story.value, get_nanoseconds(start), get_nanoseconds(end));
}

std::string IdRunStore::make_part_key(const IdRunPartReference& part) const {
  return make_run_prefix(part.story, part.start, part.end) + std::to_string(part.part_index);
}

IdRunPartReader IdRunStore::open_part(const IdRunPartReference& part) const {
  return {store_, make_part_key(part), part.id_count};
}

Error IdRunStore::handle_read_error(const IdRunPartReference& run, const Error& error) const {
  if (error.code != ErrorCode::kDataLoss && error.code != ErrorCode::kNotFound) return error;
  const auto deleted = store_.delete_object(make_run_prefix(run.story, run.start, run.end).append(kDescriptorSuffix));
  return deleted ? make_error(ErrorCode::kUnavailable, "an id run was replaced or must be rebuilt: {}", error.message)
                 : deleted.error();
}

Result<std::vector<IdRunStore::StoredObject>> IdRunStore::list_objects(StoryId story) const {
  const std::string story_prefix = fmt::format("{}{:016x}/", prefix_, story.value);
  const auto listing = store_.list_objects(story_prefix);
  if (!listing) return listing.error();
  std::vector<StoredObject> objects;
  for (const ObjectInfo& info : *listing) {
    const std::string_view name = std::string_view(info.key).substr(story_prefix.size());
    const auto start = parse_name_field(name, 0);
    const auto end = parse_name_field(name, 1);
    if (start && end)
      objects.push_back(
          {info, Timestamp(Duration(*start)), Timestamp(Duration(*end)), name.ends_with(kDescriptorSuffix)});
  }
  return objects;
}

Result<IdRun> IdRunStore::read_descriptor(const StoredObject& object) const {
  const auto sealed = store_.read_object(object.info.key, 0, object.info.size_bytes);
  if (!sealed) return sealed.error();
  return unseal_record<IdRun>(*sealed);
}

Result<IdRunChain> IdRunStore::load_chain(StoryId story, Timestamp expired_through) const {
  const auto objects = list_objects(story);
  if (!objects) return objects.error();
  IdRunChain chain{.end = expired_through, .expired_through = expired_through};
  while (true) {
    const StoredObject* longest = nullptr;
    for (const StoredObject& object : *objects) {
      if (object.is_descriptor && object.start <= chain.end &&
          object.end > (longest != nullptr ? longest->end : chain.end))
        longest = &object;
    }
    if (longest == nullptr) return chain;
    auto run = read_descriptor(*longest);
    if (!run) return handle_read_error({story, longest->start, longest->end}, run.error());
    chain.runs.push_back(std::move(*run));
    chain.end = longest->end;
  }
}

Result<void> IdRunStore::write_part(IdRun& run, std::span<const IdLocation> locations) const {
  run.parts.push_back({locations.front().key, locations.back().key, static_cast<uint32_t>(locations.size())});
  return store_.put_object(make_part_key(make_part_reference(run, run.parts.size() - 1)),
                           encode_id_run_part(locations));
}

Result<void> IdRunStore::write_descriptor(const IdRun& run) const {
  return store_.put_object(make_run_prefix(run.story, run.start, run.end).append(kDescriptorSuffix), seal_record(run));
}

Result<void> IdRunStore::write_run(StoryId story, Timestamp start, Timestamp end,
                                   std::vector<IdLocation> locations) const {
  if (auto listed = store_.put_object(fmt::format("{}{:016x}", story_list_prefix_, story.value), ""); !listed)
    return listed;
  std::ranges::sort(locations);
  locations.erase(std::unique(locations.begin(), locations.end()), locations.end());
  IdRun run{story, start, end};
  for (size_t index = 0; index < locations.size(); index += kMaxIdsPerPart) {
    const auto part = std::span(locations).subspan(index, std::min(kMaxIdsPerPart, locations.size() - index));
    if (auto written = write_part(run, part); !written) return written;
  }
  return write_descriptor(run);
}

Result<void> IdRunStore::merge_runs(std::span<const IdRun> runs, Timestamp expired_through) const {
  IdRun merged_run{runs.front().story, std::max(runs.front().start, expired_through), runs.back().end};
  std::vector<MergeInput> inputs;
  for (const IdRun& run : runs) inputs.push_back({&run});
  // The newest runs are the smallest, so merging them first moves each location least often.
  std::ranges::reverse(inputs);
  std::vector<IdLocation> output;
  while (!inputs.empty()) {
    for (MergeInput& input : inputs) {
      if (!input.locations.empty() || input.next_part_index == input.run->parts.size()) continue;
      const IdRunPartReference part = make_part_reference(*input.run, input.next_part_index++);
      auto locations = open_part(part).read_locations();
      if (!locations) return handle_read_error(part, locations.error());
      input.locations = std::move(*locations);
    }
    std::erase_if(inputs, [](const MergeInput& input) { return input.locations.empty(); });
    if (!inputs.empty()) merge_loaded_locations(inputs, merged_run.start, output);
    while (output.size() >= (inputs.empty() ? 1 : kMaxIdsPerPart)) {
      const auto part = std::span(output).first(std::min(kMaxIdsPerPart, output.size()));
      if (auto written = write_part(merged_run, part); !written) return written;
      output.erase(output.begin(), output.begin() + std::ssize(part));
    }
  }
  return write_descriptor(merged_run);
}

Result<void> IdRunStore::delete_obsolete_runs(StoryId story, Timestamp expired_through) const {
  const auto objects = list_objects(story);
  if (!objects) return objects.error();
  // A descriptor sorts after its parts, and is deleted before them.
  for (auto object = objects->rbegin(); object != objects->rend(); ++object) {
    const auto supersedes = [&](const StoredObject& other) {
      const Timestamp start = std::max(object->start, expired_through);
      return other.is_descriptor &&
             (other.end == object->end ? other.start < object->start : other.end > object->end && other.start <= start);
    };
    if (object->end > expired_through && std::ranges::none_of(*objects, supersedes)) continue;
    if (auto deleted = store_.delete_object(object->info.key); !deleted) return deleted;
  }
  if (expired_through != Timestamp::max()) return {};
  return store_.delete_object(fmt::format("{}{:016x}", story_list_prefix_, story.value));
}

Result<void> IdRunStore::find_keys(const IdRun& run, std::span<const IdKey> keys,
                                   std::vector<IdLocation>& matches) const {
  for (size_t index = 0; index < run.parts.size(); ++index) {
    const auto first = std::ranges::lower_bound(keys, run.parts[index].first_key);
    const auto end = std::ranges::upper_bound(keys, run.parts[index].last_key);
    if (first >= end) continue;
    const IdRunPartReference part = make_part_reference(run, index);
    if (auto found = open_part(part).find_keys({first, end}, matches); !found)
      return handle_read_error(part, found.error());
  }
  return {};
}

Result<std::vector<IdLocation>> IdRunStore::read_locations(const IdRunPartReference& part) const {
  auto locations = open_part(part).read_locations();
  if (!locations) return handle_read_error(part, locations.error());
  return locations;
}

Result<std::string> IdRunStore::read_filter(const IdRunPartReference& part) const {
  if (part.id_count > kMaxIdsPerPart) {
    return make_error(ErrorCode::kInvalidArgument, "id_count={} exceeds the limit of {} per part", part.id_count,
                      kMaxIdsPerPart);
  }
  auto filter = open_part(part).read_filter();
  if (!filter) return handle_read_error(part, filter.error());
  return filter;
}

Result<std::vector<StoryId>> IdRunStore::list_stories() const {
  const auto listing = store_.list_objects(story_list_prefix_);
  if (!listing) return listing.error();
  std::vector<StoryId> stories;
  for (const ObjectInfo& info : *listing) {
    if (const auto id = parse_name_field(std::string_view(info.key).substr(story_list_prefix_.size()), 0))
      stories.push_back({*id});
  }
  return stories;
}

}  // namespace storylog
