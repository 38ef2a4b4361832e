# A test mended the desk's disk before it killed the desk

- **Found by** a run of CI on a busy machine.
- **How it showed.** `test_so_is_an_act_in_an_open_thread[draft]` found a draft on the disk that the page had called unsaved.
- **Cause.** The test was wrong. A desk keeps a refused draft in memory and tries it again at each poll, since typed text is never dropped.
  The test ended its failing writes first and the desk second, and a poll came in between. With 1.5 seconds there it failed at the first write.
- **Fix.** The desk is killed while its disk still fails. The same 1.5 seconds then change nothing.
  That a refused act stays undone once the disk is well is checked on simulated time, by `Fault::ReadOnly` in the desk's `acts` tests.
- **Cost.** None.
