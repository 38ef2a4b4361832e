# After a roll-back, a desk took a stranger's listing

- **Found by** a model tester of the clients, twice in two runs on real programs.
- **How it shows.** The network is put back to before a newsroom joined, another gets its number, and it is admitted again under the next. Its desk shows the other's name, and says that its root key has been replaced. It gets no tips, and nor does a new desk until the replicas' data is deleted.
- **Cause.** A desk takes whatever is listed under its mailbox's number. Why the old replicas fail a new desk is untraced. Their data probably bears the old number.
- **Still open,** with no attempt. Cards, tips and letters all name the number, so a fix must move a desk and its replicas to another.
- **Related, seen once.** After a roll-back to before a closure, the desk went on warning of it until the new history had passed the lost epoch.
- **Test.** `a_desk_knows_its_newsroom_under_the_number_…` is expected to fail. It shows the false warning, and not the outage.
