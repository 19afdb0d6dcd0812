#pragma once

#include <functional>
#include <memory>

#include "http/route.h"

namespace storylog::http {

// Creates the call's handler only once its token is known to have the write right for Call::source, and pauses the
// body until then. Otherwise it sends the error, which is kUnavailable after `timeout`.
std::unique_ptr<RequestHandler> require_write_right(Call& call, Duration timeout,
                                                    std::function<std::unique_ptr<RequestHandler>()> create_handler);

}  // namespace storylog::http
