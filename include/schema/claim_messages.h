// Forwards the former path until no branch uses it.
#include "schema/protocol/claim_messages.h"
