# Bugs that the simulator found

One bullet for each: the seed or test, the symptom, the cause and the fix. A seed draws the same scenario only at
the commit that found it, since any change to a machine moves the run.

- Seeds 13, 19, 22: a relay with a wiped disk never answered for batches of two epochs back. It fetched only the
  newest two directories, so it couldn't tell who its neighbours had been. Servers now fetch every directory whose
  lists are still kept, and admit those relays.
- Seed 30: two of four witnesses restarted with wall clocks an hour slow. Others locked to the median of the first
  three answers, dropped their keys, and named sound links. A clock now steps only when a majority of all seats
  agree, servers remember their wall clock's error, and a witness that is a round out rejoins the network's time.
