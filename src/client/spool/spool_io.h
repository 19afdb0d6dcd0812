// The blocking file operations that the parts of a spool share.
#pragma once

#include <string>
#include <string_view>

#include "client/spool/spool_format.h"

namespace storylog::client {

// These return false, and set errno, on failure. read_bytes shortens `bytes` at the end of the file.
bool write_bytes(int descriptor, std::string_view bytes, uint64_t offset);
bool read_bytes(int descriptor, std::string& bytes, uint64_t offset);

// Returns whether the errno of a read means that the medium or the file system is damaged.
bool is_damage_errno(int error_number);
// Like read_bytes, but leaves the pages of `bytes` that cannot be read unchanged.
void read_intact_pages(int descriptor, std::string& bytes, uint64_t offset);
// Returns up to `max_bytes` from the start of the file at `path`.
Result<std::string> read_file_start(const std::string& path, size_t max_bytes);

// Fails with kDataLoss if the header is damaged or unreadable. `path` is for error messages.
Result<SpoolHeader> read_spool_header(int descriptor, const std::string& path);

// Fails unless this process's user owns the open file. Otherwise any user of a shared directory could append with this
// process's token.
Result<void> check_file_owner(int descriptor, const std::string& path);

// Returns a hash that outlasts a reboot and a rename, and that a copy of the file does not share. Zero on failure.
uint64_t compute_file_id(int descriptor);
// Returns a hash of this host's boot, the attachment of the file's disk and its inode. While it stays the same, a read
// of the file returns the last write, whether or not that was synced. Returns nothing without /proc.
std::optional<uint64_t> find_cache_id(int descriptor);

size_t get_descriptor_limit();

// Creates `directory` for its owner alone, unless it exists, and checks that it is writable.
Result<void> create_spool_directory(const std::string& directory);
// Syncs each ancestor of `directory` in which a writer of this user may have created an entry, so that a power loss
// leaves the path. Returns false, and sets errno, on failure.
bool sync_ancestor_directories(const std::string& directory);

}  // namespace storylog::client
