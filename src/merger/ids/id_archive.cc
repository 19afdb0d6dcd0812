#include "merger/ids/id_archive.h"

#include "core/coverage.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kMaxReadsPerSearch = 64;
constexpr uint64_t kOverflowBlockCount = 8;
constexpr uint64_t kBlocksPerDownloadRead = 1024;
constexpr size_t kMaxReadsPerDownload = 8;
constexpr size_t kWriteThreadCount = 4;
// An S3 server fails all reads of an object that it holds only in part, and that error looks like an outage.
constexpr int kMaxReadFailureCount = 5;
constexpr Duration kFailureCountInterval = 1s;

}  // namespace

IdArchive::IdArchive(Tiers& tiers, IdIndex& index)
    : tiers_(tiers), index_(index), write_pool_(tiers.runtime.create_worker_pool("id-download", kWriteThreadCount)) {}

void IdArchive::list_files(StoryId story, const Callback<Listing>& callback) {
  const auto on_listed = [=, this](const Result<std::vector<ObjectInfo>>& objects) {
    if (!objects) return callback(objects.error());
    tiers_.catalog.read_record(story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
      if (!record) return callback(record.error());
      index_.apply_record(story, **record);
      Listing listing{group_id_objects(*objects), *record};
      std::erase_if(listing.files, [&](const ArchivedIdFile& file) {
        return discarded_nonces_.contains(file.id_file->nonce) || file.id_file->range.end > (*record)->merged_through;
      });
      callback(std::move(listing));
    });
  };
  tiers_.archive.run_read_job<std::vector<ObjectInfo>>(
      [story](ObjectStore& store) { return store.list_objects(make_id_object_prefix(story)); }, on_listed);
}

void IdArchive::adopt_files(IdSlice slice, const Callback<void>& callback) {
  const Timestamp start = index_.get_state(slice).get_indexed_through();
  list_files(slice.story, [=, this](const Result<Listing>& listing) {
    if (!listing) return callback(listing.error());
    for (const IdFilePointer& id_file :
         select_covering_files(listing->files, slice, index_.get_state(slice).get_indexed_through())) {
      STORYLOG_COVER("ids.archived_file_adopted");
      index_.add_evicted_file(id_file);
    }
    if (index_.get_state(slice).get_indexed_through() > start) return callback({});
    callback(make_error(ErrorCode::kNotFound, "the archive has no id file at {}", start));
  });
}

void IdArchive::upload_file(const IdFilePointer& id_file, Timestamp end, const Callback<void>& callback) {
  const std::shared_ptr<IdFile> copy = parse_id_file_stem(make_id_file_stem(*id_file), /*is_evicted=*/true);
  copy->range.end = end;
  const auto upload_part = [this, id_file, copy](size_t part_index, const Callback<void>& on_done) {
    const auto job = [&directory = index_.get_directory(), id_file, copy, part_index](ObjectStore& store) {
      const IdBlockRange range = make_id_block_range(*id_file, part_index * kBlocksPerIdObject, kBlocksPerIdObject);
      const Result<std::string> bytes = directory.read_blocks(*id_file, range.first_index, range.block_count);
      return bytes ? store.put_object(make_id_object_key(*copy, part_index), *bytes) : bytes.error();
    };
    tiers_.archive.run_maintenance_job<void>(job, on_done);
  };
  run_operations(tiers_.runtime, count_id_objects(*copy), 2, upload_part, [=, this](const Result<void>& uploaded) {
    if (uploaded) STORYLOG_COVER("ids.id_file_uploaded");
    if (id_file->is_damaged) index_.remove_damaged_files(id_file->slice);
    callback(uploaded);
  });
}

void IdArchive::read_blocks(const IdFilePointer& id_file, IdBlockRange range, const Callback<Blocks>& callback) {
  const std::string key = make_id_object_key(*id_file, range.first_index / kBlocksPerIdObject);
  const auto job = [id_file, range, key](ObjectStore& store) -> Result<Blocks> {
    const Result<std::string> bytes = store.read_object(key, range.first_index % kBlocksPerIdObject * kIdBlockBytes,
                                                        range.block_count * kIdBlockBytes);
    if (!bytes) return bytes.error();
    Blocks blocks;
    const Result<bool> is_full = decode_id_blocks(*id_file, range.first_index, *bytes, blocks.locations);
    if (!is_full) return is_full.error();
    if (*is_full) blocks.overflow_key = blocks.locations.back().key;
    std::erase_if(blocks.locations,
                  [&](const IdLocation& location) { return !id_file->range.contains(location.timestamp); });
    return blocks;
  };
  tiers_.archive.run_read_job<Blocks>(job, [=, this](Result<Blocks> blocks) {
    if (blocks) {
      read_failures_.erase(key);
      return callback(std::move(blocks));
    }
    handle_read_failure(id_file, key, blocks.error());
    callback(
        make_error(ErrorCode::kUnavailable, "cannot read the id index from the archive: {}", blocks.error().message));
  });
}

void IdArchive::handle_read_failure(const IdFilePointer& id_file, const std::string& key, const Error& error) {
  if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kDataLoss) return discard_copy(id_file, key);
  MonotonicTime& next_count_time = read_failures_[key].next_count_time;
  if (tiers_.get_monotonic_time() < next_count_time) return;
  next_count_time = tiers_.get_monotonic_time() + kFailureCountInterval;
  // A failure counts only if the archive answers another request.
  tiers_.archive.run_read_job<std::vector<ObjectInfo>>(
      [story = id_file->slice.story](ObjectStore& store) {
        return store.list_range(make_id_object_prefix(story), "", 1);
      },
      [=, this](const Result<std::vector<ObjectInfo>>& objects) {
        if (objects && ++read_failures_[key].count >= kMaxReadFailureCount) discard_copy(id_file, key);
      });
}

void IdArchive::discard_copy(const IdFilePointer& id_file, const std::string& key) {
  read_failures_.erase(key);
  id_file->is_damaged = true;
  index_.remove_damaged_files(id_file->slice);
  if (!discarded_nonces_.insert(id_file->nonce).second) return;
  tiers_.archive.run_maintenance_job<void>([key](ObjectStore& store) { return store.delete_object(key); },
                                           [](const Result<void>& /*deleted*/) {});
}

void IdArchive::find_keys(const std::vector<IdFilePointer>& id_files, std::vector<IdKey> keys, MonotonicTime deadline,
                          const Callback<Matches>& callback) {
  struct Search {
    std::vector<IdKey> keys;
    std::vector<std::pair<size_t, IdBlockRange>> reads;  // With the index of the file.
    std::vector<std::vector<IdLocation>> matches;        // By the index of the file.
  };
  const auto search = std::make_shared<Search>(Search{std::move(keys)});
  search->matches.resize(id_files.size());
  for (size_t index = 0; index < id_files.size(); ++index) {
    for (const IdBlockRange range : plan_id_block_reads(*id_files[index], search->keys))
      search->reads.emplace_back(index, range);
  }
  const auto run_read = [=, this](size_t index, const Callback<void>& on_done) {
    if (tiers_.get_monotonic_time() >= deadline)
      return post_result(tiers_.runtime, on_done, Error{ErrorCode::kUnavailable, "the archived id index is too slow"});
    const auto& [file_index, range] = search->reads[index];
    search_blocks(id_files[file_index], range, search->keys, search->matches[file_index],
                  [search, on_done](const Result<void>& searched) { on_done(searched); });
  };
  run_operations(tiers_.runtime, search->reads.size(), kMaxReadsPerSearch, run_read, [=](const Result<void>& searched) {
    if (!searched) return callback(searched.error());
    STORYLOG_COVER("ids.archived_file_searched");
    Matches matches;
    for (size_t index = 0; index < id_files.size(); ++index) {
      std::vector<IdLocation>& locations = search->matches[index];
      std::ranges::sort(locations);
      locations.erase(std::unique(locations.begin(), locations.end()), locations.end());
      const auto section = std::make_shared<const std::vector<IdLocation>>(std::move(locations));
      matches[id_files[index]] = IdFileDirectory::buffer_file(
          {.slice = id_files[index]->slice, .range = id_files[index]->range, .sections = {section}});
    }
    callback(std::move(matches));
  });
}

void IdArchive::search_blocks(const IdFilePointer& id_file, IdBlockRange range, std::span<const IdKey> keys,
                              std::vector<IdLocation>& matches, const Callback<void>& callback) {
  read_blocks(id_file, range, [=, this, &matches](const Result<Blocks>& blocks) {
    if (!blocks) return callback(blocks.error());
    for (const IdLocation& location : blocks->locations) {
      if (std::ranges::binary_search(keys, location.key)) matches.push_back(location);
    }
    const uint64_t next_index = range.first_index + range.block_count;
    if (!blocks->overflow_key || next_index == id_file->block_count) return callback({});
    const auto key = std::ranges::lower_bound(keys, *blocks->overflow_key);
    if (key == keys.end() || get_home_block_index(*id_file, *key) >= next_index) return callback({});
    search_blocks(id_file, make_id_block_range(*id_file, next_index, kOverflowBlockCount), keys, matches, callback);
  });
}

void IdArchive::download_file(const IdFilePointer& id_file, const Callback<void>& callback) {
  const auto file = std::make_shared<PendingIdFile>(index_.get_directory(), id_file->slice, id_file->range,
                                                    tiers_.runtime.generate_random());
  const auto finish_file = [this, file, callback](const Result<void>& downloaded) {
    write_pool_->compute_result([file, downloaded] { return file->finish_file(downloaded); },
                                [this, callback](const Result<IdFilePointer>& local_file) {
                                  if (!local_file) return callback(local_file.error());
                                  STORYLOG_COVER("ids.id_file_downloaded");
                                  index_.add_file(*local_file);
                                  callback({});
                                });
  };
  write_pool_->compute_result(
      [file, id_count = id_file->id_count, reserve_bytes = tiers_.options.disk_reserve_bytes] {
        return file->create_file(id_count, reserve_bytes);
      },
      [=, this](const Result<void>& created) {
        created ? download_blocks(id_file, file, 0, finish_file) : finish_file(created);
      });
}

void IdArchive::download_blocks(const IdFilePointer& id_file, const std::shared_ptr<PendingIdFile>& file,
                                uint64_t first_index, const Callback<void>& callback) {
  std::vector<IdBlockRange> ranges;
  uint64_t next_index = first_index;
  while (next_index < id_file->block_count && ranges.size() < kMaxReadsPerDownload)
    next_index += ranges.emplace_back(make_id_block_range(*id_file, next_index, kBlocksPerDownloadRead)).block_count;
  if (ranges.empty()) return callback({});
  const auto pages = std::make_shared<std::vector<Blocks>>(ranges.size());
  const auto read_page = [=, this](size_t index, const Callback<void>& on_done) {
    read_blocks(id_file, ranges[index], [pages, index, on_done](Result<Blocks> blocks) {
      if (blocks) (*pages)[index] = std::move(*blocks);
      on_done(blocks ? Result<void>() : blocks.error());
    });
  };
  const auto write_pages = [file, pages]() -> Result<void> {
    for (const Blocks& page : std::exchange(*pages, {})) {
      if (auto added = file->add_page(view_array<IdLocation>(page.locations)); !added) return added;
    }
    return {};
  };
  run_operations(tiers_.runtime, ranges.size(), SIZE_MAX, read_page, [=, this](const Result<void>& read) {
    if (!read) return callback(read);
    write_pool_->compute_result(write_pages, [=, this](const Result<void>& written) {
      written ? download_blocks(id_file, file, next_index, callback) : callback(written);
    });
  });
}

}  // namespace storylog
