#include "cli/command.h"
#include "cli/commands/read_output.h"
#include "cli/connection.h"
#include "cli/read_options.h"
#include "json/summary_json.h"
#include "storylog/client.h"
#include "summary/summary_rows.h"

namespace storylog::cli {
namespace {

struct SummarizeArguments {
  ConnectionArguments connection;
  std::vector<std::string> sources;
  std::optional<std::string> start;
  std::string end = "now";
  std::optional<std::string> silent_since;
  std::optional<std::string> tier;
  SummaryOptions options;
};

Result<SummaryOptions> parse_summary_options(const SummarizeArguments& arguments) {
  SummaryOptions options = arguments.options;
  for (const Result<void>& parsed : {parse_time_option("--start", arguments.start, options.start),
                                     parse_time_option("--end", arguments.end, options.end),
                                     parse_time_option("--silent-since", arguments.silent_since, options.silent_since),
                                     parse_tier_option(arguments.tier, options.tier)}) {
    if (!parsed) return parsed.error();
  }
  if (const Result<SummaryTable> table = create_summary_table(options); !table) return table.error();
  return options;
}

// Returns the titles and the values of the row's cells.
std::vector<std::pair<std::string, std::string>> list_cells(const SummaryRow& row,
                                                            const std::vector<std::string>& fields) {
  std::vector<std::pair<std::string, std::string>> cells;
  if (row.story) cells.emplace_back("STORY", *row.story);
  if (row.run_id) cells.emplace_back("RUN", *row.run_id);
  if (row.kind) cells.emplace_back("KIND", *row.kind);
  if (row.bucket_start) cells.emplace_back("BUCKET", format_timestamp(*row.bucket_start));
  cells.emplace_back("COUNT", std::to_string(row.count));
  cells.emplace_back("LAST EVENT", format_timestamp(row.last_timestamp));
  for (size_t index = 0; index < fields.size(); ++index) {
    const FieldSummary& field = row.fields[index];
    const auto add_cell = [&](std::string_view statistic, const std::optional<double>& value) {
      cells.emplace_back(fmt::format("{}.{}", fields[index], statistic), value ? fmt::format("{:.6g}", *value) : "-");
    };
    cells.emplace_back(fields[index] + ".count", std::to_string(field.count));
    add_cell("first", field.first);
    add_cell("last", field.last);
    add_cell("min", field.min);
    add_cell("max", field.max);
    add_cell("sum", field.sum);
  }
  return cells;
}

void write_rows(const Summary& summary, Output& output) {
  if (output.is_json()) {
    std::string line;
    for (const SummaryRow& row : summary.rows) {
      line.clear();
      append_summary_row_json(line, row, summary.fields);
      output.write_line(line);
    }
    return;
  }
  Table table(1 + summary.rows.size());
  for (size_t index = 0; index < summary.rows.size(); ++index) {
    for (auto& [title, value] : list_cells(summary.rows[index], summary.fields)) {
      if (index == 0) table.front().push_back(std::move(title));
      table[1 + index].push_back(std::move(value));
    }
  }
  if (!summary.rows.empty()) output.write_table(std::move(table));
}

ExitStatus run_summarize(const SummarizeArguments& arguments, Output& output) {
  const Result<SummaryOptions> options = parse_summary_options(arguments);
  if (!options) return output.report_usage_error(options.error().message);
  const Result<Client> client = connect_client(arguments.connection, std::min(options->timeout, kDefaultTimeout));
  if (!client) return output.report_error(client.error());
  const Result<Summary> summary = client->stories(arguments.sources).summarize(*options);
  if (!summary) return output.report_error(summary.error());
  write_rows(*summary, output);
  output.write_result(
      encode_summary_verdict(*summary),
      fmt::format("{}; rows: {} of {}", describe_verdict(summary->verdict), summary->rows.size(), summary->row_count));
  return summary->verdict.complete ? ExitStatus::kSuccess : ExitStatus::kIncomplete;
}

void declare_summarize_command(Command& root) {
  Command& command =
      root.add_subcommand("summarize", "Print counts and statistics by group, and whether they are final");
  auto& arguments = command.set_action(run_summarize);
  SummaryOptions& options = arguments.options;
  add_source_options(command, arguments.sources, arguments.start, options);
  command.add_option("--field", options.fields, "A numeric member of JSON payloads, such as eval.loss; repeatable");
  command.add_option("--group-by", options.group_by, "story, run_id or kind; repeatable");
  command.add_option("--bucket", options.bucket, "Also group by time intervals of this length");
  command.add_option("--silent-since", arguments.silent_since, "Only groups whose last event precedes this time");
  command.add_option("--order-by", options.order_by,
                     "Such as count, last_timestamp or score.max; --order-by=-score.max descends");
  command.add_option("--limit", options.limit, "Only the first this many rows");
  add_range_options(command, arguments.end, arguments.tier, options);
  add_timeout_option(command, options.timeout);
  command.add_connection_options(arguments.connection);
}

const CommandRegistration kRegistration(declare_summarize_command);

}  // namespace
}  // namespace storylog::cli
