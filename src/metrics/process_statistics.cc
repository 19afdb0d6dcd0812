#include "metrics/process_statistics.h"

#include <sys/resource.h>

#include "schema/protocol/process_messages.h"

namespace storylog {
namespace {

Duration convert_to_duration(timeval time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

void register_process_statistics_handler(RpcServer& server, Runtime& runtime) {
  server.register_handler<GetProcessStatisticsRequest>(
      [&runtime, instance_id = runtime.generate_random()](GetProcessStatisticsRequest,
                                                          const Responder<ProcessStatistics>& responder) {
        rusage usage{};
        getrusage(RUSAGE_SELF, &usage);
        responder.send_reply({instance_id, convert_to_duration(usage.ru_utime) + convert_to_duration(usage.ru_stime),
                              static_cast<uint64_t>(usage.ru_maxrss) * kKiB,
                              runtime.get_monotonic_time().time_since_epoch()});
      });
}

}  // namespace storylog
