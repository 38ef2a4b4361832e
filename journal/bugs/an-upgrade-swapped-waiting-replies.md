# After an upgrade, a long reply that had been waiting stood below later ones

- **Found by** a model tester of stored formats.
- **How it showed.** A desk of 0.1.0 to 0.3.0 wrote a long reply and two short ones. The upgraded phone showed the long one last.
- **Cause.** Those releases ordered replies by their places at the mailbox. The upgraded desk posted them again with no `earlier`, and a phone fetches long ones last.
- **Fix.** Each now names those in the places before it.
- **Test.** `a_reply_that_waited_across_an_upgrade_names_the_one_before_it`.
- **Cost.** Four bytes for each name.
