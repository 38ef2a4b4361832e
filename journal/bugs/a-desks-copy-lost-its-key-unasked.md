# A desk that was put back from a plain copy opened no later tip, and `list` exited 0

- **How it showed.** After one `set --hand-over`, or one refilled disk and a short stop of another replica, a copy of the folder lacked the public reading key. Phones showed later tips as stored.
- **Cause.** Every new card had a new key, even if it only had new words or asked phones for lost tips. Nobody knew that the copy was out of date. `list` warned that the desk was displaced, and still called its listing complete.
- **Fix.** Such a card keeps the key, so a key changes only monthly, at a rotation or with the work setting. One method of the desk now says why a listing may lack tips, and `list`, `read` and `export` exit 1 for any of its reasons. A take-over has phones send their unread tips again, as before.
- **Rejected.** Letting a copy open later keys, which a thief's copy could then do too. Taking over unasked, since the copy can't tell a lost desk from a locked one. Having every desk adopt the words on a card with its own key, since a thief could then change them in silence.
- **Tests.** `a_copy_of_the_folder_opens_later_tips_though_a_card_has_followed_for_words_or_for_a_loss`, `a_desks_plain_copy_opens_new_tips_though_a_recall_has_followed_it`, and each test of a displaced desk.
