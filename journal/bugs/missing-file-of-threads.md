# A missing file of threads went unnoticed, and an unreadable one shut the desk

**Found by** a model tester who tried faults that other programs have had.

**How it showed.** After the file was moved away its threads were gone with no warning. With a bad sector the desk didn't open.

**Cause.** The folder's listing was the only record of the pages, and only a wrong checksum counted as damage.

**Fix.** Each page has a second file beside it, and a bad sector counts as damage. A list in the settings was rejected: it needs room to forget a page, and erasing is how a full disk gets room.

**Test.** `a_missing_page_is_reported_and_fetched_again_but_an_emptied_one_is_not` and `a_page_on_a_bad_sector_keeps_nobody_out_and_is_fetched_again`.
