# Running the lab on many machines without a channel for commands

## The problem

A run spans up to a hundred hosts, some of which lose power. The usual answer is a controller that tells agents
what to start and kill. That is a remote shell by another name, and we don't want one listening on any host.

## The design

Every host gets the same command line and derives the same plan from the seed: keys, places, hostile nodes and
the time of each fault. Three things can't come from the seed: the genesis's time, time 0 (the start of a real
epoch) and the moment at which the run has settled.

| Option for those | Why not, or why |
| --- | --- |
| Put them on the command line, and stop at a fixed time | Not built. The settling took 14 s in one run and over 120 s in another, so any fixed time is wasteful or cuts a run short |
| Each host works them out from the public ports | Not built. That gives time 0, but whether every confirmed tip was shown needs the merged record |
| Host 0 answers each upload of records with what it has found | Chosen. The answer is two times, a flag and a phase |

A run on one machine is a run with one host, through the same uploads, so the common case tests the rare one.

Each process appends its records to a file, and its host sends them on with their offsets. A host that comes back
sends everything again, and host 0 drops what it has. A desk writes before it marks a tip as shown, so killing
it loses no line.

## Faults inside the process

Partitions, full disks and wrong clocks are wrappers around the machine, which read the plan. They need no
root, no firewall and no message, and the simulator uses the same ones. The cost is that a partition drops
messages and leaves TCP connections up, so the driver's reconnection is tested only by kills and by real
partitions from outside.

For `restart`, a disk wrapper keeps unsynced writes in memory, where SIGKILL takes them. It loses all of them. Torn
and reordered writes are left to the simulator's disk.

Ports are fixed and below the kernel's range for outgoing connections, on a loopback address drawn for the run.
A port that the kernel had picked could go to a phone's connection while its node was down.

## Power cuts in three sites

`three-sites.toml` twice named sound links just after a host had lost power. We guessed that a batch had been written
into a connection whose other end was gone. `235a9c0` sends again what a dead connection took, and two tests through a
proxy fail without it. The next run (`0368bab`), with six power cuts and two partitions, named no sound link. That is one
run, and many other things had changed, so the cause is likely and not proved.

## With gateways, wakes and regions

Cut-down copies of `push-fifth` and `siege-world-fifth`, with 20 relays, ran to full reports on four hosts that were one machine's loopback addresses.
Placement, lines, phones' delay and loss, and the blackout needed no change. Four busy cores carried only some tens of wakes a second, so
the three changes below come from reading and from counting packets. None has a measured gain.

| Change | Why |
| --- | --- |
| One turn's IP packets for a host share a datagram | A wake is a few hundred small packets, and a network between virtual machines pays for each datagram |
| A host with few devices shares their writes among threads, by address, and reads its tunnel on another | A write does the receiver's half of TCP. We estimate 130,000 IP packets a second for a gateway of `push-fifth`, at about 7 µs each |
| The tunnel binds to loopback only if every host is there | A host's own name often leads to loopback, where no other could reach it |
