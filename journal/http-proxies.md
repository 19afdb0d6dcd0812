# Coordinators behind a load balancer

Four reports had one kind of cause: the HTTP port was built for direct clients.

**Readiness.** A coordinator that reached no other node answered `/readyz` with 200, so half of the appends behind a balancer failed.

| Option | Result |
|---|---|
| Ready only while etcd answers | Rejected. Appends and reads work without etcd, and all coordinators would leave the balancer together |
| Ready only while most keepers answer | Rejected. No coordinator would be ready in a cold start, or could show the status page while the keepers are down |
| Not ready if most keepers are absent, unless etcd's running time stands still | **Chosen.** Another coordinator advances that time exactly if the cluster works without this one |

**Stops.** SIGTERM cut running requests after 0.2 s. They now get 6 s of the shutdown's 8. Follows end at once, because they would always use the whole time, and their clients resume by themselves.

**Silent follows.** A follow sends a comment after 15 s of silence. A shorter interval would start the response before the default timeout of 10 s, whose error would then lose its status. A replay
sends none, because JSON Lines has no comment.

**`http.allowed_hosts`.** Entries with a port or a wildcard were accepted and never matched. The port is now ignored, since DNS rebinding concerns names, and `*.DOMAIN` matches. Anything else is refused.
