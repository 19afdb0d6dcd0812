// The words from which benchmark events are assembled.
#pragma once

#include <array>
#include <cstdint>

namespace storylog::bench {

// Text padded to a fixed size, so that copying it takes no branch.
struct Word {
  std::array<char, 31> characters{};
  uint8_t size = 0;

  constexpr Word(const char* text) {
    for (; text[size] != 0; ++size) characters[size] = text[size];
  }
};

template <typename... Texts>
constexpr std::array<Word, sizeof...(Texts)> make_words(Texts... texts) {
  return {texts...};
}

inline constexpr auto kModelNames =
    make_words("decoder-350m", "decoder-1b", "decoder-7b", "decoder-34b", "mixture-8x3b", "reward-model-3b",
               "vision-encoder-large", "speech-conformer");

inline constexpr auto kOptimizerNames = make_words("adamw", "adafactor", "lion", "shampoo", "sgd_momentum");

inline constexpr auto kPhaseNames = make_words("forward", "backward", "optimizer_step", "evaluation", "data_loading");

inline constexpr auto kMetricScopes = make_words(
    "train", "validation", "holdout", "optimizer", "gradients", "activations", "attention", "embedding", "router",
    "policy", "reward_model", "value_head", "sampler", "tokenizer", "dataloader", "accelerator", "interconnect",
    "host_memory", "storage", "scheduler", "eval/arithmetic", "eval/code_repair", "eval/long_context", "eval/honesty",
    "eval/translation", "eval/tool_use", "eval/summarization", "eval/retrieval", "probe/linear", "probe/sparse");

inline constexpr auto kMetricNames = make_words(
    "loss", "cross_entropy", "perplexity", "accuracy", "exact_match", "precision", "recall", "calibration_error",
    "kl_divergence", "entropy", "advantage", "clip_fraction", "explained_variance", "gradient_norm", "update_ratio",
    "weight_norm", "noise_scale", "logit_magnitude", "dead_fraction", "sparsity", "load_imbalance", "utilization",
    "tokens_per_second", "samples_per_second", "step_seconds", "wait_seconds", "all_reduce_seconds", "queue_depth",
    "allocated_gigabytes", "reserved_gigabytes", "power_watts", "temperature", "cache_hit_rate", "sequence_length",
    "padding_fraction", "refusal_rate", "pass_rate", "win_rate", "cosine_similarity", "effective_rank");

inline constexpr auto kMetricStatistics =
    make_words("", "", "", "_mean", "_median", "_max", "_min", "_stddev", "_p95", "_moving_average", "_per_device");

inline constexpr auto kMessageSubjects =
    make_words("collective operation", "checkpoint upload", "data shard prefetch", "gradient synchronization",
               "loss scale update", "device health check", "evaluation worker", "memory allocation");

inline constexpr auto kMessageOutcomes =
    make_words(" completed on rank ", " timed out on rank ", " was retried by rank ", " is waiting for rank ",
               " failed on rank ", " was rescheduled to rank ");

}  // namespace storylog::bench
