#include "http/routes.h"
#include "page_files.h"

namespace storylog::http {
namespace {

std::string_view get_content_type(std::string_view path) {
  if (path.ends_with(".html")) return "text/html; charset=utf-8";
  return path.ends_with(".css") ? "text/css; charset=utf-8" : "text/javascript; charset=utf-8";
}

RouteResult send_file(std::string_view path, Call& call) {
  for (const auto& [file_path, content] : kPageFiles) {
    if (file_path != path) continue;
    call.response.add_header(
        "Content-Security-Policy",
        "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'");
    call.response.send_response(Status::kOk, get_content_type(path), std::string(content));
    return nullptr;
  }
  return make_error(ErrorCode::kNotFound, "the pages have no file {:?}", path);
}

// The page's URLs are relative, so that it works below a proxy's prefix. They would change with a trailing slash.
RouteResult send_run_page(Call& call) {
  if (!call.request.target.ends_with('/')) return send_file("ui/index.html", call);
  call.response.add_header("Location", "../ui");
  call.response.send_response(Status::kPermanentRedirect, "text/plain", {});
  return nullptr;
}

Route make_public_route(std::string_view path, std::function<RouteResult(Call&)> handle_call) {
  return {.method = "GET", .path = path, .handle_call = std::move(handle_call), .is_public = true};
}

}  // namespace

std::vector<Route> list_page_routes() {
  return {make_public_route("/", std::bind_front(send_file, "status.html")),
          make_public_route("/status.js", std::bind_front(send_file, "status.js")),
          make_public_route("/status.css", std::bind_front(send_file, "status.css")),
          make_public_route("/ui", send_run_page),
          make_public_route("/ui/{file}", [](Call& call) { return send_file("ui/" + call.source, call); })};
}

}  // namespace storylog::http
