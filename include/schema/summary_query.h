// Forwards the former path until no branch uses it.
#include "schema/protocol/summary_query.h"
