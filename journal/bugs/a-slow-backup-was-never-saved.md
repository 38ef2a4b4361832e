# A slow download of a backup ended in silence, and counted

**Found by** a model tester of the clients, in a browser on a throttled line.

**How it showed.** A backup that took over two minutes to download left no file and no error. Settings then said that the last backup was of today.

**Cause.** One time limit covered the request and its whole body, and the script took every failure for one that the session had already shown. The desk dated the backup when it began to send it.

**Fix.** The limit applies to each wait, so only two silent minutes end a download. The page says that one is under way, and if it is cut short. The date moves only when the script has the whole file. Without scripts it moves at once, and the browser shows a failure itself.

**Wrong guess.** Dating it when the server has sent the last byte looks simpler. But a tunnel's buffers hold a few megabytes, which is all of most backups.

**What the fix broke.** A model tester of it cut the backups off during a download, and the script's word then dated a backup that opened no later tip. The word now says how many cut-offs the download had seen. `test_nor_does_a_backup_count_that_is_cut_off_…` shows that.

**Tests.** `test_a_backup_that_takes_minutes_to_come_is_saved` and `test_a_backup_that_is_cut_short_says_so_and_does_not_count`.
