// Throwaway switches in a shared file, which bench/run_variants.py changes during a run.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdlib>
namespace storylog {
struct Experiment { volatile int tick, aligned, slot, gap, gather, nowake, sticky, page, reg, lead, poll; };
inline const Experiment& get_experiment() {
  static const Experiment* const experiment = [] {
    const char* path = std::getenv("EXPERIMENT_FILE");
    return path == nullptr ? new Experiment{-1} : static_cast<Experiment*>(::mmap(nullptr, 4096, PROT_READ, MAP_SHARED, ::open(path, O_RDONLY), 0));
  }();
  return *experiment;
}
}
