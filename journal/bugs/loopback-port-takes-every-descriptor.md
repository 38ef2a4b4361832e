# Idle connections to a loopback port took all of a server's descriptors

**Found by** a model tester of the public port.

**How it showed.** A local user's idle connections to the metrics port left a relay unable to open a file, and it lost a link.

**Cause.** Only the status page bounded its connections.

**Fix.** All pages share that loop. A loopback port serves 256 connections, and closes one that has asked nothing for 30 s.

**Test.** `idle_connections_take_a_bounded_number_of_descriptors`.
