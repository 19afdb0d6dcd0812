// Forwards the former path until no branch uses it.
#include "schema/protocol/append_messages.h"
