// Throwaway switches in a shared file, which bench/run_variants.py changes during a run.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdlib>
namespace storylog {
struct Experiment { volatile int entry, writer, poll, nofactor, jump, page, a, b, c, d; };
inline double slow_counts[5];
inline const Experiment& get_experiment() {
  static const Experiment* const experiment = [] {
    const char* path = std::getenv("EXPERIMENT_FILE");
    return path == nullptr ? new Experiment{} : static_cast<Experiment*>(::mmap(nullptr, 4096, PROT_READ, MAP_SHARED, ::open(path, O_RDONLY), 0));
  }();
  return *experiment;
}
}
