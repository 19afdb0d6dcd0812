#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "runtime/file_system.h"
#include "storage/object_store.h"

namespace storylog {

// Stores each object as the file `root`/key. `instance_id` must differ between all stores that ever use `root`.
// It cannot distinguish an unmounted root from an empty one; create_partitioned_object_store adds that check.
// A put that a crash interrupts leaves an unreferenced object, whose key ends in ".tmp".
std::unique_ptr<ObjectStore> create_directory_object_store(FileSystem& file_system, std::string root,
                                                           uint64_t instance_id);

}  // namespace storylog
