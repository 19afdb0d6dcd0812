// Adds segments of one event each to every story of a stopped local cluster, for bench/run_recovery.py.
// Usage: write_segments CLUSTER_DIRECTORY SEGMENTS_PER_STORY SEGMENTS_PER_FILE archive|mergers
//
// The stories must have no events. No catalog names the segments, which is the most work for a recovery.
#include <filesystem>
#include <fstream>

#include "core/logging.h"
#include "core/names.h"
#include "merger/files/archive_objects.h"
#include "metadata/keys.h"
#include "metadata/mirror/local_mirror.h"
#include "metadata/mirror/mirror_objects.h"
#include "recovery/metadata_image.h"
#include "runtime/linux/linux_runtime.h"
#include "storage/id_file/id_location.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

EncodedSegment make_segment(const StoryDescriptor& story, int64_t index) {
  const std::string operation_id = fmt::format("event-{}", index);
  const Timestamp timestamp = story.created_at + index * 1us;
  const std::array events = {EventView{timestamp, operation_id, "", "", "payload"}};
  return encode_segment(story.id, index == 0 ? Timestamp() : timestamp, timestamp + 1us, events,
                        build_id_section(events));
}

void write_segments(const std::filesystem::path& directory, int64_t segments_per_story, size_t segments_per_file,
                    bool uses_archive) {
  LinuxRuntime runtime;
  MetadataImage image(load_mirror(*open_local_mirror(runtime, directory / "coordinator-0"))->value().values);
  std::vector<DiskId> holders;
  for (const char* name : {"merger-0", "merger-1"}) {
    if (!uses_archive) holders.push_back(image.find_record<NodeRecord>(make_node_key(name)).value().disk);
  }
  SegmentFileDraft draft;
  const auto write_file = [&] {
    const SegmentFileId file{runtime.generate_random()};
    draft.finish_content();
    assign_location(draft.table, file, holders);
    const std::string name = format_segment_file_name(file);
    const std::vector paths =
        uses_archive ? std::vector{directory / "archive" / make_archive_key(file)}
                     : std::vector{directory / "merger-0/segments" / name, directory / "merger-1/segments" / name};
    for (const std::filesystem::path& path : paths) {
      std::filesystem::create_directories(path.parent_path());
      STORYLOG_CHECK(std::ofstream(path) << draft.content << encode_file_trailer(draft.table), "path={}",
                     path.string());
    }
    draft = {};
  };
  const std::vector<StoryRecord> records = image.list_records<StoryRecord>(kStoryPrefix);
  for (int64_t index = 0; index < segments_per_story; ++index) {
    for (const StoryRecord& record : records) {
      if (is_registry_path(record.story.path)) continue;
      draft.add_segment(make_segment(record.story, index));
      draft.table.stories.push_back(record.story);
      if (draft.table.entries.size() == segments_per_file) write_file();
    }
  }
  if (!draft.table.entries.empty()) write_file();
}

}  // namespace
}  // namespace storylog

int main(int argument_count, char** arguments) {
  STORYLOG_CHECK(argument_count == 5, "see the usage in " __FILE__);
  storylog::write_segments(arguments[1], std::stoll(arguments[2]), std::stoull(arguments[3]),
                           std::string_view(arguments[4]) == "archive");
}
