# The Python client missed a former desk's reply, and never made a lost tip good

- **Found by** a model that read it beside the fixes to the phone.
- **How it showed.** (1) After a second take-over, `read` could exit 0 without the first desk's reply. (2) If a desk told of lost disks only after `send` had said `stored`, the tip never came.
- **Cause.** (1) A tag picks one of the former tables blindly. (2) [The earlier fix](the-python-client-called-a-lost-tip-stored.md) compared cards once, at the end of `send`, and a locked desk signs no card.
- **Fix.** (1) It sends the new desk an empty tip, as a phone does, and `read` fails until that desk has had time to file the old letters. (2) The conversation's file keeps each stored tip until its receipt comes or it expires. Any later command that finds another card sends it again.
- **Test.** The two in `tests/python_client/test_changes.py`.
- **Cost.** An unread tip's text is in the unencrypted file, beside the key and the replies.
- **Not chosen.** Keeping no text, and telling the source to write again. Every monthly card would then ask for a duplicate.
