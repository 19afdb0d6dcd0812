#pragma once

#include <string>

#include "metadata/mirror/mirror_objects.h"

namespace storylog {

// Like seal_record, but compresses the values in parts, so that the result is the only copy of a large snapshot.
std::string seal_mirror_object(const MirrorObject& object);

}  // namespace storylog
