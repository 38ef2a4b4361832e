# Requiring a second factor, or saving a card, dropped typed text

**Found by** a model tester of the desk. A reply that was being written when `second-factor require` ran was neither
sent nor kept. Saving one card of Settings emptied the others.

**Cause.** Keeping a draft went through the gate that shuts out a member with no factor. Each save drew all of Settings
afresh.

**Fix.** Whoever is still signed in may hand in a draft, which shows them nothing, and is told that it was kept and not
sent. An edited card goes over to the new page whole. Copying only its values would pair them with newer hidden fields,
and so undo a colleague's change.

At first that notice could go missing: the page's periodic question about its draft was redirected to the page of second
factors, and took it. That question is now refused without a redirect.

**Tests.** `test_a_reply_that_is_being_written_when_a_factor_is_required_is_kept` and
`test_saving_one_card_leaves_what_is_typed_in_the_others`.

**Without scripts** the browser sent only the card that was saved. Every control now belongs to one form, whose fields come in the page's
order, so the desk parts them into cards and acts on the one that has the pressed button. It fills in the others again, but only
the fields that were changed, so no colleague's change is undone. The script parts the forms again.

**Cost.** Without scripts, Enter in Settings does nothing, since the browser wouldn't say in which card it was pressed. Guessing from
the edited fields could publish half an address. Passphrases in other cards must be typed again, since no page holds one.
