# A long Send opened its form again, and a reload hid that it had gone

- **Found by** a model tester of the pages, at the default timing. The tests and the demo have short rounds, which hid it.
- **How it showed.** Twenty seconds into a Send of a picture, the box took text again, with no sign of sending. That text was lost, and the sent one came back as a draft. A reload hung, and then showed an empty form.
- **Cause.** A timer opened the box. The press also held all editors until the disk had its message, so every other screen waited for it.
- **Fix.** The form stays shut, with a sign, until it is answered or the program is cut off. The press waits for the disk without the editors. Meanwhile each screen says only that a message is being saved, and the first form after that says that it went.
- **Rejected.** Showing the message as queued meanwhile, which would confirm what a power cut can undo.
- **Wrong guess.** The first tests had a running network whose newsrooms had no cards, and every Send was refused. A phone that is offline needs none.
- **Cost.** None.
- **Tests.** The first two in `tests/browser/test_source_pace.py`.
