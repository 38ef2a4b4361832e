# One flipped bit was called a newer release

**Found by** a model tester of the operator's tools.

**How it showed.** An authority would not start, and said to upgrade, after a bit flipped in the fifth byte of a stored document.

**Cause.** A snapshot's release was read before its checksum, which covers that byte.

**Fix.** The checksum comes first. So no later release may move it.

A journal's opening bytes have no checksum, and [were mended apart](damaged-journal-called-newer.md).

**Test.** `a_file_names_its_release_and_a_later_ones_asks_for_an_upgrade`. It used to make its later file by changing that byte alone; it now expects damage for that, and mends the checksum to get the upgrade.
