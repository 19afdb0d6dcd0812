#pragma once

#include "cli/command.h"
#include "storylog/client.h"

namespace storylog::cli {

// Connects with the options that Command::add_connection_options declares.
inline Result<Client> connect_client(const ConnectionArguments& arguments, Duration timeout) {
  return connect(arguments.endpoint, {.connect_timeout = timeout, .credentials = arguments.credentials});
}

}  // namespace storylog::cli
