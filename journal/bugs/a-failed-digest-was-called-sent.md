# The digest could be empty or wrong while the desk called it sent

- **How it showed.** With the manual's own command and a freshly imported key, `gpg` refused the key, `mail` sent an empty letter, and the desk said nothing. A desk that had not fetched its tips gave its counts as if it had.
- **Cause.** `sh -c` reports only a pipeline's last command. The counts came from the store, whatever waited at the mailbox. A failure was never tried again.
- **Fix.** The command runs under `bash -o pipefail`, and is tried again until it succeeds. A count says "or more" unless the desk had every pool within two periods and knows of no missing tips. The manual's command mails nothing if `gpg` fails.
- **Rejected.** Asking the mailbox for everything just before the digest, as a command does. The desk would then send any changed table at once, so its links would show whether someone had just replied.
- **Tests.** `the_digest_gives_no_count_as_whole_while_tips_may_be_missing`, `a_digest_is_sent_only_if_every_command_of_its_pipeline_succeeds` and `a_digest_that_fails_is_tried_again_…`.
