# A tip that no desk could open stayed stored

**Found by** a model developer, while making phones seal tips afresh.

**How it showed.** A desk was lost and another took over. A tip that had been cleared, was past its sending time or came from an earlier release said *stored* until it expired. A cleared one said nothing even then.

**Cause.** Such a tip can't be sealed again, and a phone couldn't tell a take-over from a routine change of key.

**Fix.** A take-over raises the upper half of the card's serial, so no format changes. A new root key counts as one too, which only a unit test shows. The phone then fails those tips and says why. A cleared one comes back into the list without its text.

**What is left.** It isn't delivered. A cleared text exists only under the lost key, and keeping another copy would undo the clearing: `such_a_tip_arrives_even_if_its_text_has_been_cleared` is expected to fail.
A tip of an earlier release is known by its ciphertext, so a second sealing could be shown twice. Its source has the text, and is asked to send it again.

**Cost.** The old desk may have had the tip, or may come back, and a phone can't tell. A tester showed that with a folder that was put back, so the words now say *may*. A receipt turns *failed* into *read*.
Only a receipt for fetching would tell, and that would show a source when a desk is open: `a_cleared_tip_that_a_desk_fetched_before_a_take_over_is_not_called_failed` is expected to fail.

**Test.** `a_source_is_told_of_a_stranded_tip_that_was_cleared_or_is_too_old_to_be_sent_again`.
