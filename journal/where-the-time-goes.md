# Where the time goes at full size

**Problem.** All speed work of 0.5.0 so far was measured on one machine, where a packet is nearly free and no machine is slower than another.

## Questions that only separate machines can answer

1. Does the faster failure detector cause false failovers on slow, shared machines? 30 machines, alternating with 0.4.0.
2. Which is better for the same cores: machines of two, four or eight? The same cluster with larger keepers, and the roofline program on them.
3. At full size, 1.2 million events/s on 250 server cores, where does an event's time go, and what sets the tail? 256 machines.
