#include "merger/ids/id_file_server.h"

namespace storylog {
namespace {

constexpr Duration kPinDuration = 30s;
constexpr size_t kReadThreadCount = 4;
constexpr size_t kBlocksPerPage = 256;

std::vector<IdFilePointer> select_consecutive_files(const IdSliceState& state, Timestamp start) {
  std::vector<IdFilePointer> selected;
  for (const IdFilePointer& id_file : state.id_files) {
    if (id_file->is_damaged || id_file->is_evicted || !id_file->range.contains(start)) continue;
    selected.push_back(id_file);
    start = id_file->range.end;
  }
  return selected;
}

}  // namespace

IdFileServer::IdFileServer(const MergerContext& context, IdIndex& index)
    : context_(context),
      index_(index),
      expiry_timer_(context.runtime, 5s,
                    [this] {
                      const MonotonicTime now = context_.get_monotonic_time();
                      std::erase_if(pinned_files_, [now](const auto& entry) { return entry.second.expiry_time < now; });
                    }),
      read_pool_(context.runtime.create_worker_pool("id-serve", kReadThreadCount)) {
  context.server.register_handler<ListIdFilesRequest>(std::bind_front(&IdFileServer::list_files, this));
  context.server.register_handler<ReadIdFileRequest>(std::bind_front(&IdFileServer::read_file, this));
}

void IdFileServer::list_files(const ListIdFilesRequest& request, const Responder<ListIdFilesReply>& responder) {
  if (!request.slice.is_valid()) return responder.send_error({ErrorCode::kInvalidArgument, "invalid id slice"});
  ListIdFilesReply reply;
  for (int bit_count = request.slice.bit_count; bit_count >= 0 && reply.id_files.empty(); --bit_count) {
    const IdSlice slice = request.slice.get_parent(static_cast<uint8_t>(bit_count));
    for (const IdFilePointer& id_file : select_consecutive_files(index_.get_state(slice), request.start)) {
      reply.id_files.push_back({slice, id_file->range, id_file->nonce, id_file->id_count, id_file->block_count});
      pin_file(id_file);
    }
  }
  responder.send_reply(reply);
}

void IdFileServer::read_file(const ReadIdFileRequest& request, const Responder<ReadIdFileReply>& responder) {
  const IdSlice slice = request.slice;
  const IdFilePointer id_file = find_file(request.id_file);
  if (!id_file)
    return responder.send_error(make_error(ErrorCode::kNotFound, "no id file has nonce={:x}", request.id_file.nonce));
  if (!slice.is_valid() || slice.bit_count < id_file->slice.bit_count ||
      slice.get_parent(id_file->slice.bit_count) != id_file->slice || request.block_index > id_file->block_count)
    return responder.send_error({ErrorCode::kInvalidArgument, "the id file does not contain the slice or block_index"});
  pin_file(id_file);
  read_pool_->compute_result(
      [this, id_file, slice, block_index = request.block_index] {
        return index_.get_directory().read_page(*id_file, slice, block_index, kBlocksPerPage);
      },
      [this, id_file, responder](Result<IdFilePage> page) {
        if (page) return responder.send_reply({page->next_block_index}, SharedBytes(std::move(page->location_bytes)));
        index_.remove_damaged_files(id_file->slice);
        responder.send_error(id_file->is_damaged ? Error{ErrorCode::kDataLoss, page.error().message} : page.error());
      });
}

void IdFileServer::pin_file(const IdFilePointer& id_file) {
  pinned_files_[id_file->nonce] = {id_file, context_.get_monotonic_time() + kPinDuration};
}

IdFilePointer IdFileServer::find_file(const ListedIdFile& listed) const {
  if (const auto pinned = pinned_files_.find(listed.nonce); pinned != pinned_files_.end())
    return pinned->second.id_file;
  for (const IdFilePointer& id_file : index_.get_state(listed.slice).id_files) {
    if (id_file->nonce == listed.nonce && !id_file->is_evicted) return id_file;
  }
  return nullptr;
}

}  // namespace storylog
