# Printing a desk's warnings at once lost a backup, and a warning

**Found by** a model tester of [that fix](a-command-swallowed-the-damage-warning.md), which caused both.

**How it showed.** With its log on the full disk, `desk backup` panicked before it wrote its file. And of several damaged files, a command named only the first.

**Cause.** A failed write to standard error panics. A warning was dropped if it equalled an earlier one but for its digits, and the files' names differ in nothing else.

**Fix.** A warning that can't be written is passed over. Only a backup's second step leaves out what its first has said.

**Tests.** `a_backup_is_written_though_its_warning_cannot_be` and `a_command_names_every_damaged_file`.
