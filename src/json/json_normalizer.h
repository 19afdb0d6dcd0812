// Converts what Python and JavaScript programs write as JSON to a form that every JSON parser accepts.
#pragma once

#include <string>
#include <string_view>

namespace storylog {

// Removes the first value from `text`, and returns it in that form.
//
// Replaces each NaN, Infinity and -Infinity by the string of that name, followed by a tab. Parsers ignore the tab, and
// it lets a reader tell the number from a string with the same content. Replaces each escape of an unpaired surrogate
// by that of U+FFFD. Everything else is unchanged, and `text` need not be valid.
std::string normalize_json(std::string_view& text);

}  // namespace storylog
