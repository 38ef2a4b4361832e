# Servers dialled a moved name's old address for five minutes

- **Found by** a model tester of the path, following the volunteer's guide.
- **How it showed.** An entry was moved to a new server under its host name. Most other relays couldn't reach it, and it was made to rest.
- **Cause.** A failed public call marked the name's answer as doubted. A failed call between servers only went on to the next address.
- **Fix.** Both go through one function, so the name is looked up again within 5 s. A new answer keeps failed addresses last, or a third address would never have its turn.
- **Test.** `a_server_that_has_moved_under_its_name_is_looked_up_again_when_its_old_address_refuses`.
- **Cost.** One lookup in 5 s for each named peer that is down.
