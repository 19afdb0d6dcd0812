#pragma once

#include <string_view>

namespace storylog {

// Returns whether storylog writes `key` into an archive, also as the temporary object of a put. Other tools' objects
// must not be copied, replaced or deleted.
bool is_archive_key(std::string_view key);

}  // namespace storylog
