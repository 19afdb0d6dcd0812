#pragma once

#include <functional>
#include <memory>

#include "http/route.h"

namespace storylog::http {

// Creates the call's handler only once its token is known to have the write right for Call::source, and pauses the
// body until then. Otherwise it sends the error, which is kUnavailable after `timeout`.
// If the source is empty, because the body names the stories, any valid token passes.
std::unique_ptr<RequestHandler> require_write_right(Call& call, Duration timeout,
                                                    std::function<std::unique_ptr<RequestHandler>()> create_handler);

}  // namespace storylog::http
