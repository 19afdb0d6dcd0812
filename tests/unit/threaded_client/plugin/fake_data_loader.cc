// Handles SIGTERM like a worker of PyTorch's DataLoader: it exits at once, with a status that depends on the sender.
#include <unistd.h>

#include <csignal>

extern "C" [[gnu::visibility("default")]] void run_plugin() {
  struct sigaction action {};
  action.sa_sigaction = [](int, siginfo_t* information, void*) { ::_exit(information->si_pid == ::getpid() ? 5 : 6); };
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGTERM, &action, nullptr);
}
