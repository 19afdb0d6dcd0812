// Boost.JSON, as storylog::json. Its implementation is compiled once, into the library storylog_json.
#pragma once

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

namespace storylog {

namespace json = boost::json;

}  // namespace storylog
