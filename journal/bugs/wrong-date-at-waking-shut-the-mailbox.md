# A wrong date at waking shut the mailbox

**Found by** a model tester of the clients.

**How it showed.** A newsroom's replicas woke from a suspension with the hardware clock five minutes or more ahead. They took no tip until they were restarted, and a stored reply was out of reach afterwards. A desk that woke so published a reading key that lasted for months.

**Cause.** An earlier fix, meant for phones, made every node's steady clock count suspensions. Linux measures those by the hardware's date. A server's round clock never steps back, and what it reads counts as confirmed. A desk adds steady time to what its replicas last told it.

**Fix.** Servers and desks use the clock that stands still in a suspension, as in every earlier release. They wake behind, and step forward when they are told the time. Unlocking the round clock after a jump was considered and dropped: every deadline and cache would have had to bear time going backwards.

**Test.** `only_a_phones_steady_clock_counts_the_time_that_the_device_was_suspended`.

**Cost.** A server that wakes works by its old time until most witnesses have answered, about a round.
