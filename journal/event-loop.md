# Event loop: epoll instead of Boost.Asio

## Problem

A keeper has tens of thousands of connections that each send about 1 KB at a time. The loop should need no receive
buffer per connection, and no system call per request beyond one read and one write. The first plan was Boost.Asio.

## Options

- **Asio `async_read_some`.** Every connection owns a buffer while it waits, and each new read is first tried at once,
  which usually fails with `EAGAIN`.
- **Asio `async_wait`, then a read into a shared buffer.** Each wait calls `epoll_ctl`.
- **Level-triggered epoll.** A socket is registered once, and is read once per readiness event into a shared buffer.

Measured with an echo server for 20,000 messages of 1 KiB on loopback, Boost 1.81, three alternating runs, on a 32-core
virtual machine that was busy with other work. The calls counted are `recv`, `recvmsg`, `send`, `sendmsg`, `epoll_wait`
and `epoll_ctl`.

| Loop | Calls per request, 1 connection | 100 connections | CPU µs per request, 1 connection | 100 connections |
|---|---|---|---|---|
| `async_read_some` | 3.59-3.65 | 3.09-3.15 | 11.6-13.9 | 9.4-12.2 |
| `async_wait` | 4.00 | 3.10-3.12 | 10.7-14.2 | 9.0-10.8 |
| epoll | 3.00 | 2.12-2.14 | 11.5-13.0 | 8.9-11.6 |

## Decision

epoll, chosen before the measurement because no Asio form meets both requirements. The measurement confirms about one
system call fewer per request. It does not confirm the expected CPU gain: the ranges overlap.

What remains in its favour is the fixed order within an iteration: I/O, timers, posted tasks, then one gathered write
per connection. Group commit relies on posted tasks running after the ready input, and a process that resumes from a
pause reads waiting replies before it evaluates timeouts. The cost is that the project maintains its own timer queue,
connect and accept code.
