#include "metadata/mirror/local_mirror.h"

#include "metadata/keys.h"
#include "schema/mirror_messages.h"
#include "schema/topology.h"
#include "storage/object_store/directory_object_store.h"

namespace storylog {
namespace {

bool has_registration(const MetadataMirror& mirror, const std::string& node_name, IncarnationId incarnation) {
  const std::string key = make_node_key(node_name);
  const Result<MirrorObject> listing = mirror.list_written_keys(key);
  if (!listing || !listing->values.contains(key)) return false;
  const Result<NodeRecord> node = deserialize_versioned<NodeRecord>(listing->values.at(key));
  return node && node->incarnation == incarnation;
}

}  // namespace

std::unique_ptr<ObjectStore> open_local_mirror(Runtime& runtime, const std::string& data_directory) {
  return create_directory_object_store(runtime.get_file_system(), data_directory, runtime.generate_random());
}

LocalMirror::LocalMirror(Runtime& runtime, RpcServer& server, MetadataStore& store, const std::string& data_directory,
                         IncarnationId incarnation, ValueObserver on_value)
    : runtime_(runtime),
      store_(store),
      on_value_(std::move(on_value)),
      destination_(open_local_mirror(runtime, data_directory)) {
  server.register_handler<WaitForMirrorRequest>(
      [this, incarnation](const WaitForMirrorRequest& request, const Responder<EmptyReply>& responder) {
        if (request.incarnation != incarnation)
          return responder.send_error({ErrorCode::kUnavailable, "the node has restarted"});
        start_mirror();
        mirror_.value().wait_for_revision(request.revision, request.is_urgent, [responder](const Result<void>& result) {
          result ? responder.send_reply({}) : responder.send_error(result.error());
        });
      });
  server.register_handler<ReadMirroredCatalogRequest>(
      [this](const ReadMirroredCatalogRequest& request, const Responder<ReadMirroredCatalogReply>& responder) {
        if (!mirror_) return responder.send_error({ErrorCode::kUnavailable, "the node has no metadata mirror"});
        Result<MirrorObject> listing = mirror_->list_written_keys(make_catalog_key(request.story));
        if (!listing) return responder.send_error(listing.error());
        if (listing->position.generation != request.metadata_generation) {
          return responder.send_error(make_error(ErrorCode::kUnavailable,
                                                 "metadata_generation={} differs from the mirror's, which is {}",
                                                 request.metadata_generation, listing->position.generation));
        }
        if (request.incarnation && !has_registration(*mirror_, request.node_name, request.incarnation)) {
          return responder.send_error(
              make_error(ErrorCode::kUnavailable, "the mirror predates the start of node={:?}", request.node_name));
        }
        responder.send_reply({listing->position.revision, std::move(listing->values)});
      });
  // An outdated mirror lacks the newer nodes, so a recovery that found it first would not wait for their mirrors.
  if (runtime.get_file_system().list_directory(data_directory + "/metadata")) start_mirror();
}

void LocalMirror::start_mirror() {
  constexpr MirrorTiming kTiming{.urgent_delay = 0s, .deferred_delay = 250ms, .grace_period = 0s};
  if (!mirror_) mirror_.emplace(runtime_, store_, *destination_, kTiming, on_value_);
}

}  // namespace storylog
