# Name resolution

## Problem

A connection tried a name's next address only after an error, so a first address that dropped packets blocked it. A silent name
server occupied the four resolver threads, for which the process waited at exit, and libcurl waited for its own resolver
thread after its timeout. The errors said only "cannot connect".

## Options

| Option | Result |
|---|---|
| c-ares | Rejected. It ignores `nsswitch.conf`, so names would resolve differently than in other programs |
| `getaddrinfo_a` | Rejected. It cannot cancel a running lookup either |
| One detached thread per host, with the last answer as a fallback | Chosen, as `HostResolver`. It also orders the addresses by their last failure |
| Give libcurl all addresses | Rejected. It forgets which one failed, and an address that accepts connections but drops requests would get every retry |
| `CURLOPT_CONNECT_TO` with one address | Rejected. A store whose name server rotates its answers would lose its idle connections |
| `CURLOPT_RESOLVE` with one address | Chosen |

libcurl had resolved `*.localhost` by itself, which glibc does not, so `resolve_address` now does.
