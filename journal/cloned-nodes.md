# Cloned nodes and permanent refusals

A starting node probed its name's previous address only if that differed from its own. A cloned disk has the original's
configuration too, so the clone advertised the same address, skipped the probe, and registered an incarnation that nobody
could reach. A clone was also accepted while the original was paused, and both then ran on.

| Option | Result |
|---|---|
| An etcd lease per name | Not built: a restart after a crash would wait for the lease to expire |
| Compare boot ids | Not built: a reboot and a clone look the same |
| Require that a node reaches itself at its address | Not built: a service address that routes only to ready nodes would never start one |
| Probe the previous address unless the node listens on exactly that | Chosen. After a restart, the node's own listener answers, so it waits for no timeout |
| Read the own registration every 5 s | Chosen, for a clone that starts while the original is silent. It costs etcd 24 reads/s at 120 nodes, and no commit |

A node that finds a later registration at another address exits, because a replacement machine looks the same. The clone's
disk then counts as a rolled-back one. With the same address, the node repeats its start-up, and so does the clone 5 s later;
the probe then admits only the process that answers there. Two machines that both listen on that address would keep
displacing each other. Only their network can tell which one is right.

Every fatal error used to exit with 1, although the manual promised 2 for a removed node. `INVALID_ARGUMENT` and `DATA_LOSS` now
give 2. An empty or rolled-back etcd still gives 1, so that systemd restarts the node until it can join the recovery.
