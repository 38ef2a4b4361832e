# Containers, and a drain in 8 s

## The static program

| Option | Why, or why not |
| --- | --- |
| musl | A second C toolchain and a second allocator, under servers whose speed and memory were measured with glibc's. Not built |
| **glibc, linked statically** | The same code as the package's, from the one toolchain. 44 MB |

A static glibc still loads the modules that `/etc/nsswitch.conf` names, and those fit only the system's own. Since 2.34 it has `files` and `dns` built in,
so the program chooses those two at its start. The image is that program and two lines of `/etc`, which `tar` and `sha256sum` can pack.

## The drain

Docker kills a container 10 s after SIGTERM. A relay's drain named the round after next, so with rounds of 4 s its last batch closed up to 8 s after
the signal, and had yet to travel. Each of five hops was stopped at eight moments of a round, and killed 8 s later, with 250 ms on every link:

| Drain | Stops that cost a link, of 40 |
| --- | --- |
| From the round after next | 26 |
| **From the next round, with its grant taken back** | 0 |

Taking a grant back was already how a restart closes a cascade, so no other server needed a change. It closes the cascade a round sooner, with less notice to phones, so
a relay does it only when `stop_seconds` leaves it under six rounds. Two things remain of a stop at 8 s. A batch that takes over a round is cut off, as by a crash.
And a relay should stay 10 s to decline a place that a repair gives it meanwhile, so a spare can be placed just as it goes.

The first process of a container gets no signal that it has no handler for. So a server that waits for its founding, or is opening its store, has one that exits.

## Metrics

The loopback port asks the node at each request, and shows its whole status. An open one would let strangers give the node work, and read a mailbox's
counters as often as they liked. So `listen_metrics` is another port, which serves a text that is made once a round.

Each dashboard's queries are asked of a real Prometheus. Grafana itself was not at hand, so nobody has seen the panels drawn. Nor was Docker: the test unpacks the image
with `umoci`, runs it in namespaces, and has Compose check its files.
