#include "runtime/linux/machine_cpu_time.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <limits>

namespace storylog::io {

MachineCpuTime read_machine_cpu_time() {
  cpu_set_t allowed_cpus{};
  ::sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus);
  const Duration unit = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  MachineCpuTime time;
  std::ifstream file("/proc/stat");
  // The sum over all CPUs comes first, and then one line for each: "cpu0 user nice system idle ...".
  while (file.ignore(std::numeric_limits<std::streamsize>::max(), '\n') && file.peek() == 'c') {
    size_t cpu = 0;
    std::array<int64_t, 8> columns{};
    file.ignore(3) >> cpu;
    for (int64_t& column : columns) file >> column;
    if (!file || !CPU_ISSET(cpu, &allowed_cpus)) continue;
    const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen] = columns;
    time.busy += (user + nice + system + interrupt + soft_interrupt) * unit;
    time.stolen += stolen * unit;
    time.idle += (idle + io_wait) * unit;
  }
  return time;
}

}  // namespace storylog::io
