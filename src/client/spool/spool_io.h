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

size_t get_descriptor_limit();

// Creates `directory` for its owner alone, unless it exists, and checks that it is writable.
Result<void> create_spool_directory(const std::string& directory);

}  // namespace storylog::client
