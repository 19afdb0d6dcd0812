#include "simulator/simulated_disk.h"

#include <algorithm>

namespace storylog {
namespace {

void overwrite_bytes(std::string& content, uint64_t offset, std::string_view bytes) {
  if (content.size() < offset) content.resize(offset);
  content.replace(offset, bytes.size(), bytes);
}

std::string get_parent_path(const std::string& path) { return path.substr(0, std::max<size_t>(path.rfind('/'), 1)); }

}  // namespace

void SimulatedInode::write(uint64_t offset, std::string bytes) {
  overwrite_bytes(content_, offset, bytes);
  unsynced_changes_.push_back({offset, std::move(bytes)});
}

void SimulatedInode::truncate() {
  content_.clear();
  unsynced_changes_.emplace_back();
}

void SimulatedInode::sync() {
  for (const Change& change : std::exchange(unsynced_changes_, {})) {
    change.bytes ? overwrite_bytes(durable_content_, change.offset, *change.bytes) : durable_content_.clear();
    last_synced_offset_ = change.offset;
  }
}

void SimulatedInode::fail_sync() {
  std::erase_if(unsynced_changes_, [](const Change& change) { return change.bytes.has_value(); });
}

void SimulatedInode::evict_cached_pages() {
  if (unsynced_changes_.empty()) content_ = durable_content_;
}

void SimulatedInode::damage_end(uint64_t offset, bool keeps_size) {
  sync();
  const size_t size_bytes = durable_content_.size();
  durable_content_.resize(std::min(offset, size_bytes));
  if (keeps_size) durable_content_.resize(size_bytes);
  content_ = durable_content_;
}

void SimulatedInode::flip_bit(uint64_t bit_index) {
  for (std::string* content : {&content_, &durable_content_}) {
    if (bit_index / 8 >= content->size()) continue;
    char& byte = (*content)[bit_index / 8];
    byte = static_cast<char>(byte ^ (1 << (bit_index % 8)));
  }
}

void SimulatedInode::lose_power(SeededRandom& random) {
  const double keep_probability = random.draw_choice({0.0, 0.5, 0.5, 0.9, 1.0});
  for (const Change& change : std::exchange(unsynced_changes_, {})) {
    if (!change.bytes) {
      if (random.draw_bool(keep_probability)) durable_content_.clear();
      continue;
    }
    const std::string_view bytes = *change.bytes;
    for (size_t start = 0; start < bytes.size();) {
      const std::string_view fragment = bytes.substr(start, random.draw_integer(1, bytes.size()));
      if (random.draw_bool(keep_probability)) overwrite_bytes(durable_content_, change.offset + start, fragment);
      start += fragment.size();
    }
  }
  content_ = durable_content_;
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [path, inode] : files_) used_bytes += inode->get_content().size();
  return used_bytes;
}

DiskSpace SimulatedDisk::get_space() const {
  const uint64_t unused_bytes = faults_.capacity_bytes - std::min(faults_.capacity_bytes, get_used_bytes());
  return {faults_.capacity_bytes, std::min(unused_bytes, faults_.max_available_bytes)};
}

uint64_t SimulatedDisk::get_max_size_bytes(const SimulatedInode& file) const {
  // Files in memory cannot fill the default capacity, so no write has to add up their sizes.
  if (faults_.capacity_bytes == DiskFaults().capacity_bytes) return faults_.capacity_bytes;
  return file.get_content().size() + get_space().available_bytes;
}

DiskImage SimulatedDisk::take_snapshot() const {
  DiskImage image{.directories = directories_};
  for (const auto& [path, inode] : files_) {
    image.files[path] = inode->get_content();
    image.birth_times[path] = inode->get_birth_time();
  }
  return image;
}

void SimulatedDisk::restore_snapshot(const DiskImage& image) {
  directories_ = image.directories;
  files_.clear();
  for (const auto& [path, content] : image.files) {
    const auto birth_time = image.birth_times.find(path);
    const auto& inode = files_[path] =
        birth_time == image.birth_times.end() ? create_inode() : std::make_shared<SimulatedInode>(birth_time->second);
    inode->write(0, content);
    inode->sync();
  }
  durable_files_ = files_;
  unsynced_changes_.clear();
}

bool SimulatedDisk::flip_random_bit(std::string_view path_prefix, std::optional<std::string_view> log_prefix) {
  std::vector<std::pair<SimulatedInode*, uint64_t>> candidates;
  for (const auto& [path, inode] : files_) {
    const bool is_log = log_prefix && path.starts_with(*log_prefix);
    const uint64_t end_offset = is_log ? inode->get_last_synced_offset() : inode->get_content().size();
    if (path.starts_with(path_prefix) && end_offset > 0) candidates.emplace_back(inode.get(), end_offset);
  }
  if (candidates.empty()) return false;
  const auto [inode, end_offset] = random_.draw_element(candidates);
  inode->flip_bit(random_.draw_integer(0, end_offset * 8 - 1));
  return true;
}

void SimulatedDisk::lose_power() {
  for (const LinkChange& change : std::exchange(unsynced_changes_, {})) {
    if (random_.draw_bool()) change.apply_to(durable_files_);
  }
  files_ = durable_files_;
  for (const auto& [path, inode] : files_) inode->lose_power(random_);
}

std::shared_ptr<SimulatedInode> SimulatedDisk::find_file(const std::string& path) const {
  const auto entry = files_.find(path);
  return entry == files_.end() ? nullptr : entry->second;
}

void SimulatedDisk::relink_file(const std::string& old_path, const std::string& new_path,
                                std::shared_ptr<SimulatedInode> inode) {
  unsynced_changes_.push_back({old_path, new_path, std::move(inode)});
  unsynced_changes_.back().apply_to(files_);
}

bool SimulatedDisk::has_parent_directory(const std::string& path) const { return has_directory(get_parent_path(path)); }

void SimulatedDisk::create_directories(const std::string& path) {
  for (std::string ancestor = path; ancestor != "/"; ancestor = get_parent_path(ancestor))
    directories_.insert(ancestor);
}

std::vector<std::string> SimulatedDisk::list_directory(const std::string& path) const {
  std::vector<std::string> names;
  const auto add_if_child = [&](const std::string& candidate) {
    if (get_parent_path(candidate) == path) names.push_back(candidate.substr(candidate.rfind('/') + 1));
  };
  for (const auto& [file_path, inode] : files_) add_if_child(file_path);
  for (const std::string& directory : directories_) add_if_child(directory);
  std::sort(names.begin(), names.end());
  return names;
}

void SimulatedDisk::sync_directory(const std::string& path) {
  // A directory that is rarely synced accumulates many changes, so skipping one must be cheap.
  std::erase_if(unsynced_changes_, [&](const LinkChange& change) {
    const std::string& file_path = change.new_path.empty() ? change.old_path : change.new_path;
    if (!file_path.starts_with(path) || get_parent_path(file_path) != path) return false;
    change.apply_to(durable_files_);
    return true;
  });
}

void SimulatedDisk::LinkChange::apply_to(FileTable& files) const {
  files.erase(old_path);
  if (!new_path.empty()) files[new_path] = inode;
}

}  // namespace storylog
