# A lock dropped a picture in silence

- **Found by** a model tester of the source's page.
- **How it showed.** The page locked itself while a picture was attached. The draft came back without it, and could be sent so.
- **Cause.** A picture is held only in memory, which every lock must clear. The editor said so beforehand, and nothing did afterwards.
- **Fix.** The first screen after the unlock says that the picture must be added again. The lock screen doesn't, since anyone can open it.
- **Also weighed.** Keeping pictures with their drafts would let three of them fill the vault. The source still has the file.
- **Test.** `test_only_the_picture_on_the_screen_is_sent_and_a_lock_forgets_it`.
