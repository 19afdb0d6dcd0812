#pragma once

#include "cli/command.h"
#include "client/threaded/open_client.h"

namespace storylog::cli {

// Connects with the options that Command::add_connection_options declares.
inline Result<Client> connect_client(const ConnectionArguments& arguments, Duration timeout,
                                     bool requires_reply = true) {
  return client::open_client(arguments.endpoint, {.connect_timeout = timeout, .credentials = arguments.credentials},
                             requires_reply);
}

}  // namespace storylog::cli
