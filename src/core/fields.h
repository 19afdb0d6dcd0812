// Gives the fields of a serialized struct their numbers. See core/serialization.h for the encoding.
#pragma once

#include <boost/preprocessor/seq/for_each.hpp>
#include <boost/preprocessor/stringize.hpp>
#include <boost/preprocessor/tuple/elem.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>

#include <cstdint>

#include "core/cluster_version.h"

// Lists every data member of the enclosing struct as (number, name), in ascending order of the numbers:
//
//   STORYLOG_FIELDS((1, path), (3, retention))
//
// The number identifies the field on disk and on the wire, so members may be inserted, reordered and renamed. A
// released number must keep its type and meaning, and must not be reused after its field is removed.
//
// (number, name, version) gates a field: it must stay empty until the cluster has that version. See
// core/serialization.h.
#define STORYLOG_FIELDS(...)                                                                                           \
  static auto list_field_types(auto& message)->::storylog::FieldList<void STORYLOG_FOR_EACH_FIELD(TYPE, __VA_ARGS__)>; \
  static constexpr uint32_t kFieldNumbers[] = {STORYLOG_FOR_EACH_FIELD(NUMBER, __VA_ARGS__)};                          \
  static void visit_fields(auto& message, const auto& visitor) { STORYLOG_FOR_EACH_FIELD(VISIT, __VA_ARGS__) }

#define STORYLOG_FOR_EACH_FIELD(action, ...) \
  BOOST_PP_SEQ_FOR_EACH(STORYLOG_FIELD_##action, _, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__))
#define STORYLOG_FIELD_NUMBER(depth, data, field) BOOST_PP_TUPLE_ELEM(0, field),
#define STORYLOG_FIELD_TYPE(depth, data, field) STORYLOG_DESCRIBE_FIELD field
#define STORYLOG_DESCRIBE_FIELD(number, name, ...) \
  , ::storylog::FieldType<decltype(message.name) __VA_OPT__(, ) __VA_ARGS__>
#define STORYLOG_FIELD_VISIT(depth, data, field)                                            \
  visitor(BOOST_PP_TUPLE_ELEM(0, field), BOOST_PP_STRINGIZE(BOOST_PP_TUPLE_ELEM(1, field)), \
                                                            message.BOOST_PP_TUPLE_ELEM(1, field));

namespace storylog {

template <typename T, ClusterVersion kGate = kBaseClusterVersion>
struct FieldType {};

template <typename Void, typename... FieldTypes>
struct FieldList {};

// A specialization holds the STORYLOG_FIELDS of a public struct, whose header cannot include this one.
template <typename Struct>
struct FieldTable : Struct {};

}  // namespace storylog
