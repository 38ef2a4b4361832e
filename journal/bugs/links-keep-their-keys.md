# Links between servers kept their first keys

**Found by** a model tester, as a lead.

**Cause.** The TLS library changes a key only after millions of records. So whoever read a server's memory could open days of a quiet link's recorded traffic.

**Fix.** A link replaces its sending key 64 rounds after first using it. A plain timer would have broken idle links, since the library ends one after 32 changes with no data between.

**Cost.** Two records of 27 bytes for each change. A new key is derived from the old, so a thief who keeps listening can still follow that connection.

**Test.** `a_link_replaces_a_key_that_it_has_used_and_goes_on`.
