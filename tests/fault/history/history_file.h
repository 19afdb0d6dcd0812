// A history file is a version line, blocks, and an end marker. A block is a table number, a column count, and one
// length-prefixed, checksummed zstd frame per column. Functions here throw on I/O errors and malformed files.
#pragma once

#include <fstream>
#include <string>
#include <vector>

#include "fault/history/column.h"
#include "fault/history/history.h"

namespace storylog::fault {

// Streams records to a file in bounded memory. Not thread-safe.
class HistoryWriter {
 public:
  explicit HistoryWriter(const std::string& path);

  void write_record(AppendRecord append);
  void write_record(ReadRecord read);
  // Writes the end marker, without which load_history rejects the file.
  void finish_file();

 private:
  struct Block {
    std::vector<ColumnEncoder> columns;
    size_t row_count = 0;
  };

  template <typename Tuple>
  void write_row(size_t table, const Tuple& fields);
  void flush_block(size_t table);

  std::ofstream file_;
  std::vector<Block> blocks_;  // By table.
};

History load_history(const std::string& path);

}  // namespace storylog::fault
