# A closed newsroom's desk took replies that could never go

**Found by** a model developer, from reading how a desk ends.

**How it showed.** After the 30 days, with its replicas shut down, the desk still queued replies and said that sources could fetch them. It also named a whole last day, though the end may come at any hour.

**Cause.** It compared the end with the mailbox's time alone, and a mailbox that has ended tells none.

**Fix.** With no mailbox it goes by its own clock. It names the minute.

**Test.** `a_closed_newsrooms_desk_takes_replies_until_its_end_…`.

**Cost.** A closing newsroom's desk whose clock is far ahead refuses replies until its mailbox answers.
