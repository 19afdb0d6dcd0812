// Encodes Python values as the json module does with ensure_ascii=False and without spaces. The bytes must never
// change, because a retry with other bytes is a conflict. _payloads.py converts the types that are not JSON's own.
#include "payload_encoder.h"

#include <fmt/compile.h>

#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <optional>
#include <span>

#include "core/bytes.h"
#include "interpreter_lock.h"
#include "json/json_normalizer.h"
#include "json/json_string.h"

namespace storylog::python {
namespace {

namespace py = pybind11;

// Python functions of one argument.
struct Converters {
  py::object convert_value;    // Converts one level of an unknown value.
  py::object convert_mapping;  // Returns a dict whose keys are valid text, or a list.
  py::object list_items;       // Of a subclass of dict.
  py::object encode_text;      // Replaces surrogates.
};

[[gnu::noinline]] std::optional<std::string_view> try_encode_utf8(PyObject* text) {
  Py_ssize_t size_bytes = 0;
  if (const char* bytes = PyUnicode_AsUTF8AndSize(text, &size_bytes)) return std::string_view(bytes, size_bytes);
  if (PyErr_ExceptionMatches(PyExc_UnicodeEncodeError) == 0) throw py::error_already_set();
  PyErr_Clear();
  return std::nullopt;
}

// Returns nullopt if `text` has a surrogate. The result lives as long as `text`.
inline std::optional<std::string_view> try_view_text(PyObject* text) {
  if (!PyUnicode_IS_COMPACT_ASCII(text)) return try_encode_utf8(text);
  return std::string_view(static_cast<const char*>(PyUnicode_DATA(text)), PyUnicode_GET_LENGTH(text));
}

// Most pieces of a payload have a few bytes, for which std::string's calls cost more than the copy.
class TextBuffer {
 public:
  std::string_view get_text() const { return {bytes_.data(), size_bytes_}; }
  void operator+=(char character) {
    write_bytes(1, [=](char* output) {
      *output = character;
      return output + 1;
    });
  }
  void operator+=(std::string_view text) {
    write_bytes(text.size(), [=](char* output) { return std::ranges::copy(text, output).out; });
  }

  // `write` gets space for `max_bytes`, and returns the end of what it has written.
  template <typename Function>
  void write_bytes(size_t max_bytes, const Function& write) {
    if (bytes_.size() - size_bytes_ < max_bytes) [[unlikely]]
      grow_buffer(max_bytes);
    size_bytes_ = write(bytes_.data() + size_bytes_) - bytes_.data();
  }

 private:
  static constexpr size_t kInlineBytes = 4096;

  [[gnu::noinline]] void grow_buffer(size_t added_bytes) {
    bytes_.resize(2 * bytes_.size() + added_bytes, boost::container::default_init);
  }

  boost::container::small_vector<char, kInlineBytes> bytes_{kInlineBytes, boost::container::default_init};
  size_t size_bytes_ = 0;
};

// Copies `text`, and returns whether none of its characters needs an escape. Most texts are keys of a few words, for
// which a loop over bytes and a call of memcpy would cost several times as much.
bool copy_plain_text(std::string_view text, char* output) {
  using Word [[gnu::vector_size(8)]] = uint8_t;
  const auto mark_escapes = [](auto bytes) { return (bytes < ' ') | (bytes == '"') | (bytes == '\\'); };
  uint64_t marks = 0;
  if (text.size() < sizeof(Word)) {
    for (const char character : text) marks |= mark_escapes(static_cast<uint8_t>(*output++ = character));
    return marks == 0;
  }
  for (size_t end_offset = 0; end_offset < text.size();) {
    end_offset = std::min(end_offset + sizeof(Word), text.size());
    const auto word = load_value<Word>(text.data() + end_offset - sizeof(Word));
    std::memcpy(output + end_offset - sizeof(Word), &word, sizeof(Word));
    marks |= std::bit_cast<uint64_t>(mark_escapes(word));
  }
  return marks == 0;
}

class JsonEncoder {
 public:
  explicit JsonEncoder(const Converters& converters) : converters_(converters) {}

  std::string_view get_text() const { return text_.get_text(); }
  bool has_non_finite_number() const { return has_non_finite_number_; }

  void append_value(PyObject* value) {
    if (PyUnicode_Check(value)) return append_text(value);
    if (value == Py_None || PyBool_Check(value)) {
      text_ += value == Py_None ? "null" : value == Py_True ? "true" : "false";
    } else if (PyLong_Check(value)) {
      append_integer(value);
    } else if (PyFloat_Check(value)) {
      append_float(PyFloat_AS_DOUBLE(value));
    } else {
      append_nested_value(value);
    }
  }

 private:
  struct Member {
    Member(py::handle member_key, py::handle member_value)
        : key(py::reinterpret_borrow<py::object>(member_key)),
          value(py::reinterpret_borrow<py::object>(member_value)) {}

    py::object key;
    py::object value;
  };

  struct RecursionGuard {
    RecursionGuard() {
      if (Py_EnterRecursiveCall(" while encoding a JSON object") != 0) throw py::error_already_set();
    }
    ~RecursionGuard() { Py_LeaveRecursiveCall(); }
  };

  void append_text(PyObject* text) {
    if (const std::optional<std::string_view> view = try_view_text(text)) return append_string(*view);
    append_string(call_function(converters_.encode_text, text).cast<std::string_view>());
  }

  void append_string(std::string_view text) {
    bool is_plain = false;
    text_.write_bytes(text.size() + 2, [&](char* output) {
      output[0] = output[text.size() + 1] = '"';
      is_plain = copy_plain_text(text, output + 1);
      return is_plain ? output + text.size() + 2 : output;
    });
    if (is_plain) return;
    escaped_text_.clear();
    append_json_string(escaped_text_, text);
    text_ += escaped_text_;
  }

  template <typename Number>
  void append_number(Number value) {
    constexpr size_t kMaxNumberBytes = 32;
    text_.write_bytes(kMaxNumberBytes, [=](char* output) { return fmt::format_to(output, FMT_COMPILE("{}"), value); });
  }

  void append_integer(PyObject* integer) {
    int overflow = 0;
    const auto value = PyLong_AsLongLongAndOverflow(integer, &overflow);
    if (overflow == 0) {
      return append_number(value);
    }
    const auto digits = py::reinterpret_steal<py::object>(PyLong_Type.tp_repr(integer));
    if (!digits) throw py::error_already_set();
    text_ += digits.cast<std::string_view>();
  }

  // Like float.__repr__, fmt writes the shortest digits, with an exponent if that is below -4 or above 15.
  void append_float(double value) {
    if (!std::isfinite(value)) {
      has_non_finite_number_ = true;
      text_ += std::isnan(value) ? "NaN" : value > 0 ? "Infinity" : "-Infinity";
      return;
    }
    append_number(value);
    if (std::abs(value) < 1e16 && value == std::trunc(value)) text_ += ".0";
  }

  [[gnu::noinline]] void append_nested_value(PyObject* value) {
    if (std::ranges::find(ancestors_, value) != ancestors_.end()) throw py::value_error("Circular reference detected");
    const RecursionGuard guard;
    ancestors_.push_back(value);
    if (PyDict_Check(value)) {
      append_dict(value);
    } else if (PyList_CheckExact(value) || PyTuple_CheckExact(value)) {
      append_array(value);
    } else if (PyList_Check(value) || PyTuple_Check(value)) {
      append_array(call_function(reinterpret_cast<PyObject*>(&PyList_Type), value).ptr());
    } else {
      append_value(call_function(converters_.convert_value, value).ptr());
    }
    ancestors_.pop_back();
  }

  // A converter or another thread may change a container meanwhile, so this and the next function own its elements.
  void append_array(PyObject* array) {
    text_ += '[';
    for (Py_ssize_t index = 0; index < PySequence_Fast_GET_SIZE(array); ++index) {
      if (index > 0) text_ += ',';
      append_value(py::reinterpret_borrow<py::object>(PySequence_Fast_GET_ITEM(array, index)).ptr());
    }
    text_ += ']';
  }

  void append_dict(PyObject* dict) {
    const size_t first_index = members_.size();
    add_members(dict);
    const std::span members = std::span(members_.data(), members_.size()).subspan(first_index);
    const auto has_text_key = [](const Member& member) {
      return PyUnicode_Check(member.key.ptr()) && try_view_text(member.key.ptr());
    };
    const auto has_integer_key = [](const Member& member) { return PyLong_CheckExact(member.key.ptr()); };
    // Other keys may have equal texts.
    if (std::ranges::all_of(members, has_text_key) || std::ranges::all_of(members, has_integer_key)) {
      append_members(first_index, members_.size());
    } else {
      append_value(call_function(converters_.convert_mapping, dict).ptr());
    }
    while (members_.size() > first_index) members_.pop_back();
  }

  void add_members(PyObject* dict) {
    if (PyDict_CheckExact(dict) || PyDict_GET_SIZE(dict) == 0) {
      PyObject* key = nullptr;
      PyObject* value = nullptr;
      for (Py_ssize_t position = 0; PyDict_Next(dict, &position, &key, &value) != 0;) members_.emplace_back(key, value);
      return;
    }
    for (const py::handle item : call_function(converters_.list_items, dict)) {
      if (!PyTuple_Check(item.ptr()) || PyTuple_GET_SIZE(item.ptr()) != 2)
        throw py::value_error("items must return 2-tuples");
      members_.emplace_back(PyTuple_GET_ITEM(item.ptr(), 0), PyTuple_GET_ITEM(item.ptr(), 1));
    }
  }

  void append_members(size_t first_index, size_t end_index) {
    text_ += '{';
    for (size_t index = first_index; index < end_index; ++index) {
      if (index > first_index) text_ += ',';
      if (PyObject* key = members_[index].key.ptr(); PyUnicode_Check(key)) {
        append_text(key);
      } else {
        text_ += '"';
        append_integer(key);
        text_ += '"';
      }
      text_ += ':';
      append_value(members_[index].value.ptr());
    }
    text_ += '}';
  }

  const Converters& converters_;
  TextBuffer text_;
  std::string escaped_text_;
  bool has_non_finite_number_ = false;
  boost::container::small_vector<PyObject*, 8> ancestors_;
  boost::container::small_vector<Member, 64> members_;  // Of the dicts among `ancestors_`.
};

py::bytes encode_json(const Converters& converters, bool normalizes_numbers, py::handle value) {
  JsonEncoder encoder(converters);
  encoder.append_value(value.ptr());
  std::string_view text = encoder.get_text();
  if (normalizes_numbers && encoder.has_non_finite_number()) return {normalize_json(text)};
  return {text.data(), text.size()};
}

}  // namespace

void bind_payload_encoder(py::module_& module) {
  module.def("create_json_encoder", [](py::object convert_value, py::object convert_mapping, py::object list_items,
                                       py::object encode_text, bool normalizes_numbers) {
    const Converters converters{std::move(convert_value), std::move(convert_mapping), std::move(list_items),
                                std::move(encode_text)};
    return py::cpp_function([converters, normalizes_numbers](py::handle value) {
      return encode_json(converters, normalizes_numbers, value);
    });
  });
}

}  // namespace storylog::python
