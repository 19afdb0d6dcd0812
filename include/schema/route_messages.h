// Forwards the former path until no branch uses it.
#include "schema/protocol/route_messages.h"
