#pragma once

#include <map>
#include <memory>

#include "merger/ids/id_index.h"
#include "schema/id_transfer_messages.h"

namespace storylog {

// Serves this merger's id files to the mergers that copy them.
class IdFileServer {
 public:
  IdFileServer(const MergerContext& context, IdIndex& index);

 private:
  // Keeps a file on the disk after the index has removed it.
  struct PinnedFile {
    IdFilePointer id_file;
    MonotonicTime expiry_time;
  };

  void list_files(const ListIdFilesRequest& request, const Responder<ListIdFilesReply>& responder);
  void read_file(const ReadIdFileRequest& request, const Responder<ReadIdFileReply>& responder);
  void pin_file(const IdFilePointer& id_file);
  // Returns null if the file is neither pinned nor in the index.
  IdFilePointer find_file(const ListedIdFile& listed) const;

  const MergerContext& context_;
  IdIndex& index_;
  std::map<uint64_t, PinnedFile> pinned_files_;  // By nonce.
  PeriodicTimer expiry_timer_;
  std::unique_ptr<WorkerPool> read_pool_;
};

}  // namespace storylog
