// Forwards the former path until no branch uses it.
#include "schema/protocol/follow_messages.h"
