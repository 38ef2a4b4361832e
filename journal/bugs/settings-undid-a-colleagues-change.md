# Saving a card of Settings undid a colleague's change

**Found by** a model reviewer of the desk's pages. With Settings open in two browsers, withdrawing one right gave back
another. The hand-over words were overwritten unseen.

**Cause.** Those forms sent every field as the new truth. Only the card of limits said what it had shown, and even that
one wrote the bits of work back after its question.

**Fix.** Each form says what it showed, and a field that was left alone changes nothing. Hand-over words are refused
once if others have been published since, which the page then shows. That check and the change are one step.

**Tests.** `test_saving_one_right_does_not_give_back_another` and
`test_a_colleagues_hand_over_words_are_replaced_only_once_they_have_been_shown`.
