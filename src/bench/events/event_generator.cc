#include "bench/events/event_generator.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <span>
#include <utility>

#include "bench/events/split_mix.h"
#include "bench/events/vocabulary.h"
#include "core/bytes.h"

namespace storylog::bench {
namespace {

// Exceeds what one step of generation writes beyond the target size, padding included.
constexpr size_t kSlackBytes = 512;
// Payloads below this size omit the fields that describe the run.
constexpr size_t kMinBytesForRunFields = 704;
constexpr size_t kMeanMetricBytes = 48;

// Appends to a buffer without bounds checks, and may overwrite up to 32 bytes after the appended text.
class PayloadBuilder {
 public:
  explicit PayloadBuilder(char* buffer) : buffer_(buffer) {}

  size_t get_size() const { return size_; }

  PayloadBuilder& add_text(std::string_view text) { return add_prefix(text, text.size()); }

  PayloadBuilder& add_word(const Word& word) { return add_prefix(view_bytes(word), word.size); }

  PayloadBuilder& add_word(std::span<const Word> words, SplitMix& random) {
    return add_word(words[random.generate_index(words.size())]);
  }

  PayloadBuilder& add_integer(uint64_t value) {
    constexpr size_t kMaxDigitCount = 20;
    size_ = std::to_chars(buffer_ + size_, buffer_ + size_ + kMaxDigitCount, value).ptr - buffer_;
    return *this;
  }

  // Requires digit_count <= 8.
  PayloadBuilder& add_digits(size_t digit_count, SplitMix& random) {
    // Scales the low four bits of every byte from [0, 16) to [0, 10) with one multiplication.
    constexpr uint64_t kLowBits = kEveryByte * 15;
    const uint64_t digits = (((random.generate_bits() & kLowBits) * 10 >> 4) & kLowBits) + kEveryByte * '0';
    return add_prefix(view_bytes(digits), digit_count);
  }

  // Requires that digit_count is a multiple of 8.
  PayloadBuilder& add_hex_digits(size_t digit_count, SplitMix& random) {
    for (size_t index = 0; index < digit_count; index += 8) {
      const uint64_t values = random.generate_bits() & (kEveryByte * 15);
      const uint64_t is_letter = ((values + kEveryByte * 6) >> 4) & kEveryByte;
      add_text(view_bytes(values + kEveryByte * '0' + is_letter * ('a' - '0' - 10)));
    }
    return *this;
  }

 private:
  static constexpr uint64_t kEveryByte = 0x0101010101010101;

  PayloadBuilder& add_prefix(std::string_view bytes, size_t prefix_size) {
    std::memcpy(buffer_ + size_, bytes.data(), bytes.size());
    size_ += prefix_size;
    return *this;
  }

  char* buffer_;
  size_t size_ = kPayloadHeaderBytes;
};

// Each generator repeats its values in all events that share the named property.
struct RandomSources {
  SplitMix story;
  SplitMix story_and_kind;
  SplitMix run;
  SplitMix event;
};

struct KindShare {
  std::string_view name;
  uint64_t cumulative_percent;
};

constexpr std::array<KindShare, 6> kKindShares{
    {{"metrics", 68}, {"probe", 88}, {"checkpoint", 95}, {"launch", 97}, {"retry", 99}, {kRareKind, 100}}};

const KindShare& choose_kind(SplitMix& random) {
  const uint64_t percent = random.generate_index(100);
  return *std::find_if(kKindShares.begin(), kKindShares.end(),
                       [percent](const KindShare& share) { return percent < share.cumulative_percent; });
}

void add_run_fields(PayloadBuilder& builder, RandomSources& random, uint64_t sequence) {
  builder.add_text(R"("host":"gpu-node-)").add_integer(random.run.generate_index(2400));
  builder.add_text(R"(.compute.internal","config":{"model":")").add_word(kModelNames, random.story);
  builder.add_text(R"(","dataset":"datasets/pretraining/mixture-)").add_digits(8, random.story);
  builder.add_text(R"(","optimizer":")").add_word(kOptimizerNames, random.story);
  builder.add_text(R"(","precision":"bfloat16","batch_size":)").add_integer(64U << random.story.generate_index(6));
  builder.add_text(R"(,"learning_rate":0.000)").add_digits(2, random.run);
  builder.add_text(R"(},"step":)").add_integer(random.run.generate_index(50'000) + sequence);
  builder.add_text(R"(,"trace_id":")").add_hex_digits(32, random.event);
  builder.add_text(R"(","span_id":")").add_hex_digits(16, random.event);
  builder.add_text(R"(","container":")").add_hex_digits(16, random.run);
  builder.add_text(R"(","batch_sha256":")").add_hex_digits(64, random.event);
  builder.add_text(R"(","phase":")").add_word(kPhaseNames, random.event);
  builder.add_text(R"(","message":")").add_word(kMessageSubjects, random.event);
  builder.add_word(kMessageOutcomes, random.event).add_integer(random.event.generate_index(64)).add_text(R"(",)");
}

// A metric's name, magnitude and precision belong to the schema; its digits belong to the event.
void add_metric(PayloadBuilder& builder, RandomSources& random, uint64_t metric_index) {
  SplitMix schema(metric_index);
  builder.add_text("\"")
      .add_word(kMetricScopes, schema)
      .add_text("/")
      .add_word(kMetricNames[metric_index % kMetricNames.size()]);
  builder.add_word(kMetricStatistics, schema).add_text("\":").add_digits(1, schema).add_text(".");
  builder.add_digits(4 + schema.generate_index(4) + random.event.generate_index(2), random.event);
  const bool is_double_precision = schema.generate_index(8) != 0;
  builder.add_digits(is_double_precision ? 8 : 0, random.event);
}

size_t write_json(char* buffer, size_t target_bytes, RandomSources random, uint64_t sequence) {
  PayloadBuilder builder(buffer);
  if (target_bytes >= kMinBytesForRunFields) add_run_fields(builder, random, sequence);
  builder.add_text(R"("values":{)");
  for (uint64_t metric_index = random.story_and_kind.generate_bits();; ++metric_index) {
    metric_index += random.event.generate_index(3) == 0 ? 1 : 0;  // Not every metric is logged at every step.
    add_metric(builder, random, metric_index);
    if (builder.get_size() + kMeanMetricBytes / 2 >= target_bytes) return builder.add_text("}}").get_size();
    builder.add_text(",");
  }
}

size_t write_random_bytes(char* buffer, size_t target_bytes, SplitMix random) {
  PayloadBuilder builder(buffer);
  while (builder.get_size() < target_bytes) builder.add_text(view_bytes(random.generate_bits()));
  return target_bytes;
}

}  // namespace

EventGenerator::EventGenerator(const EventGeneratorOptions& options)
    : options_(options), buffer_(options.payload_bytes * 5 / 4 + kSlackBytes, '\0') {}

GeneratedEvent EventGenerator::generate_event(uint32_t story_index, const PayloadHeader& header) {
  const uint64_t story_seed = mix_values(options_.seed, story_index);
  const uint64_t run_seed = mix_values(story_seed, header.writer_index);
  SplitMix random(mix_values(run_seed, header.sequence));
  const KindShare& kind = choose_kind(random);
  const size_t target_bytes =
      std::min(options_.payload_bytes * 3 / 4 + random.generate_index(options_.payload_bytes / 2),
               kMaxPayloadBytes - kSlackBytes);
  const RandomSources sources{SplitMix(story_seed), SplitMix(mix_values(kind.cumulative_percent, story_seed)),
                              SplitMix(run_seed), random};
  const size_t size_bytes = options_.is_incompressible
                                ? write_random_bytes(buffer_.data(), target_bytes, random)
                                : write_json(buffer_.data(), target_bytes, sources, header.sequence);
  run_id_.assign("run-").append(std::to_string(header.writer_index));
  const uint32_t checksum = write_payload_header(header, kind.name, run_id_, {buffer_.data(), size_bytes});
  return {{.payload = {buffer_.data(), size_bytes}, .kind = kind.name, .run_id = run_id_}, checksum};
}

}  // namespace storylog::bench
