#pragma once

#include "merger/catalog/segment_locator.h"
#include "merger/files/file_replicator.h"
#include "merger/files/mirror_barrier.h"
#include "merger/files/segment_fetcher.h"
#include "merger/files/upload_waiter.h"
#include "merger/read/chronicle_directory.h"
#include "merger/read/fair_worker_pool.h"
#include "merger/read/memory_budget.h"
#include "merger/read/run_table_loader.h"

namespace storylog {

// A merger's access to the merged tier and the archive. The components that merge, read, index and maintain use it.
struct Tiers : MergerContext {
  ObjectStore* const archive_store;  // Null if no archive is configured.
  Archive archive{runtime, metadata, archive_store, self.disk, options.archive_grace};
  MergerDirectory directory{*this};
  LocalFileStore local_files{*this, directory};
  GraceTimer grace_timer{runtime, archive, options.archive_grace};
  MirrorBarrier mirror_barrier{*this, archive, grace_timer};
  UploadConfirmer uploads{*this, archive, grace_timer};
  FileReplicator replicator{*this, directory, local_files, archive, uploads};
  UploadWaiter upload_waiter{*this, directory, archive};
  SegmentFetcher fetcher{*this, directory, local_files, archive};
  RunTableLoader run_tables{runtime, fetcher};
  MemoryBudget memory{options.memory_budget_bytes * std::max<size_t>(options.thread_count / 4, 1)};
  ChronicleDirectory chronicles{*this};
  FairWorkerPool decode_jobs{runtime, fetcher.get_decode_pool(), 2 * options.thread_count, chronicles.get_lookup()};
  FairWorkerPool plan_jobs{runtime, run_tables.get_worker_pool(), RunTableLoader::kThreadCount,
                           chronicles.get_lookup()};
  Catalog catalog{runtime, metadata};
  SegmentLocator locator{catalog, std::bind_front(&SegmentFetcher::fetch_manifest, &fetcher)};
};

}  // namespace storylog
