# Flushing writers when the process ends

## Problem

Writers in `with multiprocessing.Pool()` stored 22-98 of 100 events, with exit status 0 and no message: leaving the block
sends `SIGTERM` to the workers, and an unhandled signal dropped the buffer. Schedulers preempt jobs in the same way. The
client also closed too early, in the finalizers of `multiprocessing`, which run before the exit handlers that were
registered earlier (`logging.shutdown` among them) and, in a child, before its threads are joined. A `forkserver` child
discarded the finalizer of a client that its main module had opened on import.

## Signals

| Option | Verdict |
|---|---|
| `signal.signal` with a Python handler | Rejected without building it. It can be installed only on the main thread, does not run while that thread is in native code, so the process would outlive its `SIGTERM`, and shows in `signal.getsignal`, by which frameworks decide whether to install their own |
| A native handler that flushes | Rejected: the interrupted thread may hold the buffer's lock or the allocator's |
| A native handler that wakes a thread | Chosen. It serves C++ programs too |

A program that keeps running during the flush would see its client closed, print tracebacks, or exit with status 0. So
the handler holds the interrupted thread for 100 ms, and another thread takes the GIL and never releases it. The exit
path waits for a pending signal. A second `SIGTERM` does not shorten the flush, since `timeout` and many schedulers signal
both a process and its group.

## Second version: three signals, one meaning

The first handler covered eight signals, did nothing when a later handler called it, and was installed again by appends
every 10 ms. It took signals from `sigwait`, discarded a chained `SIGTERM`, and crashed after `dlclose`. It also lost events:
21 of 101 were stored after a Python handler had restored `SIG_DFL`, and 52-55 of 100 in a `DataLoader` worker.

The handler now means "the default action, after a flush", whoever calls it. A writer's first append installs it, because a
spawned worker imports its modules before PyTorch sets its handler. The client's threads block all signals.

| Case | Rejected | Chosen |
|---|---|---|
| Python restores `SIG_DFL`, which `signal.signal` had reported in place of the native handler | A visible Python handler: frameworks call the previous handler before they save a checkpoint, which would end them. Checking at each append: the usual handler restores and raises with no append in between | Wrap `signal.signal`, and install again after it |
| PyTorch's native handler calls `_exit` | Flushing before every foreign handler: closing the clients would break a program that continues | Replace only a handler in `libtorch_python.so`, and call it after the flush |

## Exit

The final flush waits for the appends that are pending, and leaves the clients open, so no order of exit handlers matters.
Python runs it from `Py_AtExit`, after the last finalizer. A forked `multiprocessing` child never gets there, since it ends
with `os._exit`; its last `multiprocessing` finalizer joins the threads and then flushes.

`tests/integration/python/test_termination.py` has 19 cases. 13 of them failed in one run of version 0.1.0; whether a
terminated pool loses events there is a race.
