// Forwards the former path until no branch uses it.
#include "schema/protocol/story_state_messages.h"
