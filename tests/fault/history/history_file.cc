#include "fault/history/history_file.h"

#include <zstd.h>

#include <iterator>
#include <memory>
#include <stdexcept>

namespace storylog::fault {
namespace {

constexpr std::string_view kVersionLine = "storylog history 2\n";
constexpr std::string_view kEndMarker = "end of history\n";
constexpr size_t kRowsPerBlock = 1 << 15;

enum Table : size_t { kAppends, kReads, kListedEvents, kTableCount };

size_t check_zstd_result(size_t result) {
  if (ZSTD_isError(result)) throw std::runtime_error(std::string("history column: ") + ZSTD_getErrorName(result));
  return result;
}

std::string compress_column(std::string_view bytes) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  frame.resize(
      check_zstd_result(ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size())));
  return frame;
}

std::string decompress_column(std::string_view frame) {
  std::string bytes(check_zstd_result(ZSTD_getFrameContentSize(frame.data(), frame.size())), '\0');
  check_zstd_result(ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()));
  return bytes;
}

class BlockDecoder {
 public:
  explicit BlockDecoder(std::string_view& input) : columns_(read_varint(input)) {
    for (auto& column : columns_) column = std::make_unique<ColumnDecoder>(decompress_column(read_bytes(input)));
  }

  bool has_rows() const { return columns_.at(0)->has_values(); }

  template <typename Tuple>
  void read_row(const Tuple& fields) {
    size_t index = 0;
    std::apply([&](auto&... field) { (columns_.at(index++)->read_value(field), ...); }, fields);
  }

 private:
  std::vector<std::unique_ptr<ColumnDecoder>> columns_;
};

History decode_blocks(std::string_view input) {
  History history;
  std::vector<ListedEvent> listed_events;
  while (!input.empty()) {
    const size_t table = read_varint(input);
    for (BlockDecoder block(input); block.has_rows();) {
      if (table == kAppends) {
        block.read_row(history.appends.emplace_back().tie_fields());
      } else if (table == kListedEvents) {
        block.read_row(listed_events.emplace_back().tie_fields());
      } else {
        ReadRecord& read = history.reads.emplace_back();
        size_t listed_count = 0;
        block.read_row(std::tuple_cat(read.tie_fields(), std::tie(listed_count)));
        read.listed_events.resize(listed_count);
      }
    }
  }
  size_t index = 0;
  for (ReadRecord& read : history.reads) {
    for (ListedEvent& event : read.listed_events) event = listed_events.at(index++);
  }
  return history;
}

}  // namespace

HistoryWriter::HistoryWriter(const std::string& path) : file_(path, std::ios::binary), blocks_(kTableCount) {
  if (!file_) throw std::runtime_error("cannot create " + path);
  file_.exceptions(std::ios::failbit | std::ios::badbit);
  file_ << kVersionLine;
}

template <typename Tuple>
void HistoryWriter::write_row(size_t table, const Tuple& fields) {
  Block& block = blocks_[table];
  block.columns.resize(std::tuple_size_v<Tuple>);
  size_t index = 0;
  std::apply([&](const auto&... field) { (block.columns[index++].write_value(field), ...); }, fields);
  if (++block.row_count == kRowsPerBlock) flush_block(table);
}

void HistoryWriter::write_record(AppendRecord append) { write_row(kAppends, append.tie_fields()); }

void HistoryWriter::write_record(ReadRecord read) {
  write_row(kReads, std::tuple_cat(read.tie_fields(), std::tuple(read.listed_events.size())));
  for (ListedEvent& event : read.listed_events) write_row(kListedEvents, event.tie_fields());
}

void HistoryWriter::flush_block(size_t table) {
  Block& block = blocks_[table];
  if (block.row_count == 0) return;
  std::string bytes;
  write_varint(bytes, table);
  write_varint(bytes, block.columns.size());
  for (const ColumnEncoder& column : block.columns) write_bytes(bytes, compress_column(column.get_bytes()));
  file_ << bytes;
  block = {};
}

void HistoryWriter::finish_file() {
  for (size_t table = 0; table < kTableCount; ++table) flush_block(table);
  file_ << kEndMarker;
  file_.close();
}

History load_history(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::runtime_error("cannot open " + path);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  std::string_view input = bytes;
  if (!input.starts_with(kVersionLine) || !input.ends_with(kEndMarker)) {
    throw std::runtime_error(path + " is not a version 2 history, or its recorder did not finish");
  }
  input.remove_prefix(kVersionLine.size());
  input.remove_suffix(kEndMarker.size());
  return decode_blocks(input);
}

}  // namespace storylog::fault
